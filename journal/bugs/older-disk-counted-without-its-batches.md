# An older or empty disk was counted without its acknowledged batches

**Fixed.** Lost data. It was P1 and S7 in the review of f9e5d496.

**How it showed.** A site came back with an older disk and was counted, if its witnesses were away, if two of them had lost their notes, or if the lost batch came from a source.

**Cause.** One reply made a batch noted, two witnesses wrote it to disk, and a starting site gave up on the silent ones after five seconds.

**Fix.** A note is written when half of the witnesses have synced it, and a starting site needs more than half, however long that takes. Each note names the witnesses, and they change only through a quorum of the old ones, or eight of those and their reserves. A witness that has lost its disk vouches for nothing until it is told again. Witnesses pass a note on to those that the site cannot reach, and in its absence to the members that are nearest to it then. A contribution waits for the note of its snapshot. Batches that come during the check are noted beside the old note.
A note that misses its quorum goes beside the site's key, and to all of its 32 nearest members. A starting site asks those, and asks the silent ones whenever they return. Notes carry an `Edition`, so a witness notices that its own disk went back though it lost no batch. A site whose marks show a lost disk, and of which no note is left, is `recovering`.
A site also keeps an `Anchor` among its marks: a link whose inode's time of birth it records in its state. No copy of the file has that time, and a new machine has no such file.
A site that finds its anchor changed or gone knows that its machine was put back. It vouches for no other site, and waits for every one of its 32 nearest members, since any of them may have noted a batch alone.
A [tripwire](sites-restored-together-were-counted.md) changes the anchor after `rsync -a`, which skips it. Only an image of the whole file system, or a tool that acts like one, keeps the anchor, and for that no design closes the rest and stays available. Let the site and one witness fall silent together, and the site alone return. Either both crashed, or both were cut off, the witness noted a batch, and the site's machine went back to the moment of the cut. Every running member has the same state in both cases, so the site must wait for each member that may note a batch alone. Witnesses that go back before they have told anybody leave the same picture.
That wait was built, and it passed both open tests. But under the churn below one start in ten then took over 10 s, and up to 236 s, and 0.6% of the running sites were missing, where answers must cover 99.9%. One destroyed witness would hold a site until its operator came.

**Test.** `RecoveryTest.anOlderDiskWaitsWhileThoseWhoNotedItsBatchesAreAway` and the tests after it, and `BecomingReadyTest.aSnapshotIsNotedBeforeAnAnswerCountsIt`.
`RecoveryTest.aMachineThatKnowsThatItWasPutBackWaitsForThatWitness`, `witnessesWhoseFilesWereCopiedBackAreNotBelieved` and `FileDiskTest.noCopyOfAFileHasItsStamp` test the anchor.
The older tests used to restore a machine without its marks, which the anchor would now give away, so they restore an image of it.
An independent reader found that this also drops a demand of `randomLossesAmongRestartingWitnesses` and of the test of a founder with a disk from when it was alone, which were not wrong: a site that is restored on a new machine,
and has lost nothing, used to be ready while a witness was away. That is a cost of the anchor. `randomLossesOfWholeMachinesAmongRestartingWitnesses` keeps the old faults, and demands the exact standing once that witness is back.
`RecoveryTest.anImageIsFoundOnceTheWitnessThatWasCutOffWithItReturns` and `imagesOfIdleWitnessesAreFoundOnceOneThatRemembersReturns` demand that the loss is found once such a member is back.

**Cost.** In two simulated half hours of 120 sites under 5% churn a minute, 268 starts took 2.4 s at the median and 5.8 s at most, as before. Running sites waited for witnesses for 0.005% of the time, before and after.
A site that has lost half of its witnesses for good while it was away needs `muster site accept-loss`, and the simulator's check of progress now gives it in just that case.
Eight witnesses sync each acknowledged batch, where two did, and a query makes them do so for a source's newest batch too. In a simulated pact of 150 that added about 0.15 s to answers of 1.4 s.
A site that reaches too few witnesses takes a second for each batch. Notes gained fields, and there is a new call, `note.pass`; older notes are still read.
Asking 32 members, and the edition, were measured in two runs of 20 minutes under that churn: the median check grew from 1.6 to 1.9 s, the longest stayed at 4 s, and there were 5% more frames about notes. A site that stores things for others also writes one small file every 5 s at most. A site whose disk is whole waits while half of its witnesses are down and were not replaced, as the contract says it must.
Reasoned: a site whose marks were copied, deleted, or given another owner or mode waits once for all its 32 nearest members, or for its operator. If that is done to half of a site's witnesses while it is stopped, and to the site too, as when a whole pact is copied, it needs `muster site accept-loss`.

**What was left then.** [Without a reboot, a site notices a rollback](sites-restored-together-were-counted.md). But if its whole machine is set back to an image of its file system and rebooted, and the few members that noted its last batches are all away when it starts, it can be counted until one of them returns. That takes a site that was cut off with fewer than half of its witnesses, or most of its witnesses going back in the same way within 15 s of a batch.

**The two histories.** In one, a site and a witness lose power, and only the site returns. In the other, both are cut off at that moment, the witness notes a batch and stops, and the site is set back to an image of that moment.
Every running machine has the same bytes and has heard the same frames. With 5% of members away, one of a site's 32 nearest is away at four starts in five, so the first must not wait. Likewise a site and five witnesses that return from a loss of power
look like images of the six, and no note of a note helps, since whoever holds it can be among the images.

**A narrower wait was built**, in e5c3a194, on an independent model auditor's advice: wait only for a witness that the others saw fall silent within 3 s of the site.
It first caught nothing, since idle members do not notice a cut. With a probe of each neighbour every half second, `anImageIsNotCountedWhileItsOnlyWitnessIsAway` passed.
But a whole site then waits for good after it lost power with one witness that stays down, so a majority cannot restart. Seven cases of `RecoveryTest` failed, among them `aSiteThatLostItsPowerWithAWitnessDoesNotWaitForIt`.
Even without the probes, `RestartsTest` was still waiting for its sites when it was stopped, after eight minutes. Waiting only after a reboot would spare killed peers, but not that power cut. So it was removed.

**Attempt to break it.** No noted batch was lost unnoticed in 1,500 simulated runs of 2 to 18 sites with two-way and one-way cuts, and real peers came through a rolling upgrade, an upgrade all at once with one older disk, and a restart of all.
Two attacks worked and are fixed: a note was lost when its witnesses departed one by one in its site's absence, and witnesses that went back in time together cleared each other with their stale notes
(`RecoveryTest.aNoteOutlastsWitnessesThatDepartInItsSitesAbsence` and `witnessesThatWentBackTogetherDoNotClearEachOther`; each witness of an absent site now makes up to eight calls more).
The simulator's old demand was wrong, since the contract has such a site wait for its operator, but the new one counted harmed disks anywhere in the pact, and now counts only those near the site.
A second attack broke it in five ways, which the second paragraph of the fix mends: nobody noted the first batch after a cut from the witnesses; a note that only three witnesses had was not given to others in reach; a substitute that returned after a minute was never asked; idle witnesses did not notice their own rollback; and a pact whose disks were all wiped cleared itself.

A third reader checked the argument that the rest cannot be closed, and agrees. In both open tests every running member holds what it would hold had the batch never come, so only waiting for each member that may have noted it alone would help.
That wait would also keep a running majority from restarting whenever one of a site's 32 nearest members is down. A tester did find [notes that died one disk at a time](notes-died-one-disk-at-a-time.md), which is fixed.

**Another attempt**, by an independent tester of the core, on cb597307. On real peers, three attacks worked. An absent site's notes died when its four witnesses
lost their disks one at a time, and its older disk was counted; so was its empty one, if its answers caught up before its check ended; and three sites that were
all restored from backups cleared each other.

**Another attempt**, by an independent tester, on 57565583. An upgrade from f9e5d496 with one member down, kills of all sites, a join, resignations and
expulsions raised no false alarm on real peers. Moving the folders of three sites in turn raised none with five seconds between the moves, but left a healthy
site recovering when each move began as soon as the last site was ready. A moved site in a pact of three with one dead member stayed unready after accept-loss,
until that member was expelled.

**Verdict of an independent model reader.** The proof holds. The one other place to wait is the acknowledgement, which could be held until a quorum has the note. That would close the first open test, but a batch must be acknowledged after a second, and a site that is cut off must take logs.
It would not close the second, in which a quorum goes back. A copy of the note among the witness's marks does not help, since that witness is away, or is an image itself.

**The last fix** is [the rule for reboots](../a-reboot-may-be-an-image.md): the site is counted, and its manifest has a gap for what it may lack. `RecoveryTest.anImageHasAGapForItsUnnotedBatchWhileItsOnlyWitnessIsAway` and `imagesOfIdleWitnessesAreNotBelieved` demand that.
