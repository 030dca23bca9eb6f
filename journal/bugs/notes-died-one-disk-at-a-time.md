# An absent site's notes died with disks that were lost one at a time

**Fixed.** Lost data. It was found by an independent tester of the copies.

**How it showed.** One of five sites was down while the other four lost their disks in turn, each being ready again before the next. It came back with an older disk, and was counted without an acknowledged batch. So it was with an empty disk, if a member was slow to return.

**Cause.** A witness remembered for ever that a member had taken a note from it. A site was cleared once all its witnesses had replied, though all had lost their disks. And the record that its own disk was lost ended when its answers were back, which can be before the witnesses are heard.

**Fix.** A witness passes its notes again to a member that has just started, and those of absent members again every minute. A witness says whether it has lost its disk, and a site of which no note is left is `recovering` if half of its witnesses have.
A note at such a witness may be from its backup, so it can show a loss, but does not count as a note that is left.
The record of a lost disk lasts until the check is over.
A witness records which sites it knew once it had caught up after its loss, and doubts only its notes of those. So a site with an empty disk and no marks is `recovering` if most of its witnesses may have lost its note,
while a newcomer is not. The same holds for a disk of f9e5d496, which does not record that it has been noted. A note that is passed on carries its witness's doubt, and newcomers do not dilute the witnesses that have forgotten.
A site records that it has been noted, and is `recovering` if every member replies and none has a note. An older note clears no site whose disk is known to have gone back, or whose mark shows that the note's witness has missed a batch.
A site whose [anchor](older-disk-counted-without-its-batches.md) shows that its machine was put back is `recovering` if even one witness has lost its disk.
A witness that is a quorum by itself, as in a pact of three, also keeps the note beside its key (`SoleNotes`). That copy can show a loss, and clears nobody.

**Test.** `RecoveryTest.aWitnessThatLosesItsDiskIsGivenTheNotesOfAbsentSitesAgain`, `aSiteIsNotClearedByWitnessesThatHaveAllLostItsNote` and `aSiteStillKnowsOfItsLostDiskWhenItsAnswersAreBackBeforeItsWitnesses`, which fail without the fix. So do `norWhenItHasLostItsWholeMachine`, `norWhenItWentBackToBeforeItsUpgrade`,
`butNotByThatNoteIfTheSiteHasReasonToDoubtIt`, `norByNewcomersThatJoinedAfterItsWitnessesLostTheirDisks`, `norByNewcomersWhenItHasLostItsWholeMachine` and `norByWitnessesThatDoNotKnowThatTheyHaveLostTheirDisks`.
`theOnlyHolderOfANoteStillHasItAfterLosingItsStateFolder` fails without the copy.

**Cost.** Reasoned: each holder of an absent site's note makes eight calls a minute. In a pact of two, a site that was down while the other lost its disk needs `muster site accept-loss` though its own disk is whole. So does a site of any pact if all that hold its note were wiped or restored in its absence, as when a whole pact is restored from backups and keeps its marks. A reply and a passed note each have a new field.
A founder that first starts after most of its witnesses have lost their disks needs that command too. A witness that has lost a disk keeps eight bytes for each site of the pact in its notebook.
Where a site has one or two witnesses, each makes one more small synced write for a batch. Nothing waits for it.

**What was left then.** [Without a reboot, a site notices a rollback](sites-restored-together-were-counted.md), and then doubts the old note. But if its whole machine is set back to an image of its file system and rebooted, every member that noted its later batches loses its disk at the same time, and another witness was away from the moment of that image, the site is counted without those batches.
If the site had one or two witnesses, the holder must have lost its marks too, or not yet have written the copy.
A site that loses its whole machine, while every member that holds its note loses its disk, takes itself for a new one if those members do not know of their loss either.

**Why no wait closes that.** Take a pact of S, A and B. In one history all three lose power, and A's disk dies. In the other B loses power, S takes a batch that A notes, A's disk dies, and S is set back to an image of the moment at which B stopped.
Every byte on the three machines is then the same. To hold S in the second history is to hold both healthy sites in the first, after a single lost disk, and a site that has lost nothing must not be held
(`RecoveryTest.oneDiskThatIsLostWhileAllAreDownHoldsUpNoOtherSite`). The second takes three faults, and a restore that leaves no sign. Likewise a site with no disk and no marks, of which no member knows that it ever ran, has exactly the state of one that starts for the first time.

**Attempt to break it.** An independent tester found two faults, which are mended. A site's own mark counted as a note that was left, though it had gone back with the machine (`norByItsOwnMarkWhenThatWentBackWithIt`).
And a newcomer was `recovering` because a member had once lost its disk (`aNewcomerIsNotBlamedForADiskThatAMemberLostEarlier`), so the rule now holds only for a disk that has been checked before.
Witnesses could instead record which sites they knew at their loss, which would close the rest, and has not been tried.

**Another attempt**, by an independent tester, on c2c25f2e. On real peers, a site whose whole machine went back was still counted when both its witnesses had
been wiped or restored, since its own old mark, or their old notes, passed for a trace. The fix also held a new site as `recovering` because one of two members
had once lost its disk.

**Another attempt**, by an independent tester, on 7e09e0ba. On real peers, a machine that went back with its marks was `recovering` when both witnesses had
empty disks, and a newcomer beside a member that had once lost its disk raised no false alarm. It was still counted without its batch when the witnesses were
restored from older backups, or when its own image dated from f9e5d496. The first of those is mended (`norByTheOldNotesOfWitnessesThatWereRestoredFromBackups`).

**Another attempt**, by a further independent tester. On a27610ec, a machine that went back was `recovering` when both its witnesses had been restored and had
kept their marks. It was still counted without its batch when they had been restored without their marks, or when a newcomer had joined in its absence and was
passed their old note.

**Another attempt**, by an independent tester, on 57565583. Only false alarms were tried on real peers. Neither an idle site that was upgraded, nor a newcomer
that was killed as soon as it was ready, nor the last sites of a pact that had shrunk from five to one were taken for having lost their notes.

**Verdict of an independent model reader.** The proof overlooked that A's marks usually outlive its state folder, and then the two histories need not leave the same bytes. That gave the copy above.
It holds if A loses its whole machine. Holding S is then possible, but the same rule holds every sound site of a pact of three that was down while one disk died, and each acceptance marks that site's whole history as a gap.
With more witnesses the copy was not made: it would double the syncs of the largest pacts, against a history of at least five faults.

**Another attempt**, by an independent model tester of that copy. A batch that the site took during its check had only a provisional note, which was not copied, so the site was again counted without it.
Such notes are now copied too, if the pact or the site's last note has at most two witnesses (`soDoesTheOnlyHolderOfAProvisionalNote`).

**The last fix** is [the rule for reboots](../a-reboot-may-be-an-image.md). The image has a gap without a start, since no read quorum has its note first-hand: `RecoveryTest.anImageIsNotClearedByTheOldNoteOfAWitnessThatMissedTheLastBatch`.
A site of which no machine has kept any trace is [a limit](../../docs/fault-model.md#what-it-cannot-notice).
