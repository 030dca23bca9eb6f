# The old machine of a moved site can put the real site out of answers, just before it stops

**Fixed.** Owed answer. It was found by an independent tester of the store, as a gap in the fix of [two-peers-with-one-key](two-peers-with-one-key.md). Before that fix, the old peer did the same harm and did not stop.

**How it showed.** A site that follows a firewall's log moved by backup, restore and `muster site move`. The old machine rebooted, and its peer stored a few new lines at once. It then found the real site and exited, as it should.
But the real site reported that its disk had lost a batch, and every answer named it as `recovering`.

**Cause.** `Peer` starts its sources and its protocol without waiting for `OwnAddress`. The old peer's first dial reaches itself, because its roster has the old address. Until it learns of the move, `Recovery` leaves signed notes of its own batches at the witnesses.
The real site finds a note of a batch that it does not hold, and takes that for a loss.

**First fix**, since removed. A starting peer sends no note of its own accord until its roster has caught up and its first dial of the address listed there has ended. The old machine finds the real site in that time, and stops.
A batch that a client waits for is noted all the same, since its loss must show. So are a source's batches after ten seconds, which is as long as they may wait in a running site.

**Fix.** That left an old machine that could not dial the real site, or had a client. Now [the members fence it](../twins.md), so none of its notes is taken, and no start has to hold its notes back.

**Test.** `TwinPeersIT.anOldMachineWithBatchesOfItsOwnDoesNotDiscreditTheSite` and `FenceTest.aSecondPeerWithASitesKeyYieldsAndNoFrameOfItIsTaken`. `RecoveryTest.aSiteFindsOutThatATwinHasTakenABatchInItsPlace` has a twin without a move.

**What remained.** An old machine that started while the real site was down became the site. That was called impossible to fix, and [was not](machine-left-behind-confirmed-a-batch.md).

**Attempt to break the first fix**, by an independent tester of the witnesses. The old machine of a site that had moved by `cp -a` was started five times with its old
roster and a growing firewall log, also while one member, both members or the real site were paused for a few seconds. It stopped each time, and the real site
stayed in answers, also after a restart.
