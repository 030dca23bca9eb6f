# An older or empty disk was counted without its acknowledged batches

**Partly fixed.** Lost data. It was P1 and S7 in the review of f9e5d496.

**How it showed.** A site came back with an older disk and was counted, if its witnesses were away, if two of them had lost their notes, or if the lost batch came from a source.

**Cause.** One reply made a batch noted, two witnesses wrote it to disk, and a starting site gave up on the silent ones after five seconds.

**Fix.** A note is written when half of the witnesses have synced it, and a starting site needs more than half, however long that takes. Each note names the witnesses, and they change only
through a quorum of the old ones, or to a full new set. A witness that has lost its own disk vouches for nothing until it is told again. Witnesses pass a note on to those that the site cannot reach, and
in its absence to the members that are nearest to it then. A contribution waits for the note of its snapshot. Batches that come during the check are noted beside the old note. A batch that misses its quorum is noted beside the site's key.

**Test.** `RecoveryTest.anOlderDiskWaitsWhileThoseWhoNotedItsBatchesAreAway` and the tests after it, and `BecomingReadyTest.aSnapshotIsNotedBeforeAnAnswerCountsIt`.
`RecoveryTest.aWitnessThatWasCutOffWithTheSiteIsWaitedFor` and `idleWitnessesThatWentBackWithTheSiteAreNotBelieved` show what is still open.

**Cost.** In two simulated half hours of 120 sites under 5% churn a minute, 268 starts took 2.4 s at the median and 5.8 s at most, as before. Running sites waited for witnesses for 0.005% of the time, before and after.
A site that has lost half of its witnesses for good while it was away needs `muster site accept-loss`, and the simulator's check of progress now gives it in just that case.
Eight witnesses sync each acknowledged batch, where two did, and a query makes them do so for a source's newest batch too. In a simulated pact of 150 that added about 0.15 s to answers of 1.4 s.
A site that reaches too few witnesses takes a second for each batch. Notes gained fields, and there is a new call, `note.pass`; older notes are still read.

**Still open.** If a site's whole machine goes back in time, and every member that still has the note of its last batches is away when it starts, it can be counted until one of them returns. That takes a site that was cut off together with fewer
than half of its witnesses, or most of its witnesses going back in time with it and noticing nothing. From inside, either is an ordinary restart with a few witnesses down, so the only cure is to wait for every witness at every start.

**Attempt to break it.** No noted batch was lost unnoticed in 1,500 simulated runs of 2 to 18 sites with two-way and one-way cuts, and real peers came through a rolling upgrade, an upgrade all at once with one older disk, and a restart of all.
Two attacks worked and are fixed: a note was lost when its witnesses departed one by one in its site's absence, and witnesses that went back in time together cleared each other with their stale notes
(`RecoveryTest.aNoteOutlastsWitnessesThatDepartInItsSitesAbsence` and `witnessesThatWentBackTogetherDoNotClearEachOther`; each witness of an absent site now makes up to eight calls more).
The simulator's old demand was wrong, since the contract has such a site wait for its operator, but the new one counted harmed disks anywhere in the pact, and now counts only those near the site.
