# A loss that was accepted before any witness replied left no gap

**Fixed.** Lost data, with no gap. An independent model tester found it at 4152a8b68.

**How it showed.** All three machines of a pact were lost, and one was restored. Its operator accepted the loss, and the others were expelled. An answer counted 0 of 500 noted flows, with no gap.

**Cause.** Only a witness's note dated a loss, and none ever came. The acceptance also shortened the gap `rebooted`.

**Fix.** An acceptance dates the loss itself if the disk is known to be older, or is empty and has heard from no member, and the witnesses have not settled what that cost.

**Test.** `RecoveryTest.anAcceptanceBeforeAnyWitnessRepliesLeavesAGapJustIfTheDiskWentBack`.

**Cost.** A new site that accepts a loss before it has reached any member has the gap `lost_logs`.
