# An older or empty disk was counted without its acknowledged batches

**Partly fixed.** Lost data. It was P1 and S7 in the review of f9e5d496.

**How it showed.** A site came back with an older disk and was counted, if its witnesses were away, if two of them had lost their notes, or if the lost batch came from a source.

**Cause.** One reply made a batch noted, two witnesses wrote it to disk, and a starting site gave up on the silent ones after five seconds.

**Fix.** A note is written when half of the witnesses have synced it, and a starting site needs more than half, however long that takes. Each note names the witnesses, and they change only
through a quorum of the old ones, or to a full new set. A witness that has lost its own disk vouches for nothing until it is told again. Witnesses pass a note on to those that the site cannot reach, and
to nearer members that join in its absence. A contribution waits for the note of its snapshot. Batches that come during the check are noted beside the old note. A batch that misses its quorum is noted beside the site's key.

**Test.** `RecoveryTest.anOlderDiskWaitsWhileThoseWhoNotedItsBatchesAreAway` and the tests after it, and `BecomingReadyTest.aSnapshotIsNotedBeforeAnAnswerCountsIt`.

**Cost.** In two simulated half hours of 120 sites under 5% churn a minute, 268 starts took 2.4 s at the median and 5.8 s at most, as before. Running sites waited for witnesses for 0.005% of the time, before and after.
A site that has lost half of its witnesses for good while it was away needs `muster site accept-loss`, and the simulator's check of progress now gives it in just that case.
Eight witnesses sync each acknowledged batch, where two did, and a query makes them do so for a source's newest batch too. In a simulated pact of 150 that added about 0.15 s to answers of 1.4 s.
A site that reaches too few witnesses takes a second for each batch. Notes gained fields, and there is a new call, `note.pass`; older notes are still read.

**Still open.** If a site is cut off together with fewer than half of its witnesses, its whole machine then goes back in time, and those witnesses are away when it starts, it is counted until one of them returns.
From inside, that is an ordinary restart with one witness down, so the only cure is to wait for every witness at every start (`RecoveryTest.aWitnessThatWasCutOffWithTheSiteIsWaitedFor`).
