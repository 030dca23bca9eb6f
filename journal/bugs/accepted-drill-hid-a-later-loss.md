# A loss that was accepted out of the pact's hearing hid the batches that came later

**Fixed.** Lost data. It was found by an independent tester of the core.

**How it showed.** An operator held a restore drill on a machine that could not reach the pact, and ended it with `muster site accept-loss`. The real site took five more batches, and died.
The machine from the drill took its place, and was counted without those batches, though every witness had their note. A site that had once been accepted without its data disk was counted empty in the same way.

**Cause.** An acceptance raises the site's incarnation, and notes of earlier incarnations were thrown away unread. That holds only if the witnesses have heard of the rise, so that no other disk goes on under the old number.

**Fix.** Until a witness has written a note of the new incarnation, the disk keeps the last note whose loss it has allowed for. After a restart, a later note of the old incarnation is compared with the disk like any other.

**Test.** `RecoveryTest.anAcceptanceInADrillDoesNotCoverTheBatchesThatFollow`, which fails without the fix. `anAcceptanceThatNobodyHasHeardStillCoversTheLossThatWasKnown` holds that a known loss is not reported twice.

**Cost.** Reasoned: a site that accepts while it is cut off, restarts before it is heard, and only then learns of a loss, needs a second acceptance. The file of its incarnation has a new field.
An acceptance still covers all that is heard until the peer stops, so the peer of a drill must be stopped before its machine is connected.
