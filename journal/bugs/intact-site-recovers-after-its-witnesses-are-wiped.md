# A site that has lost nothing can stay `recovering` after its witnesses are wiped

**A limit.** Owed answer. `simulate mixed` found it, with seeds 652, 723 and 766. One cause is mended. No peer can mend the other.

**How it shows.** In pacts of 3, 15 and 8, some sites lose their disks in the first seconds. Another site, whose disk is whole, is then `recovering` for good, and questions that need every site are refused. Nothing is lost or wrong.

**Cause,** traced in all three seeds. The site takes a batch whose note reaches no sound member. Half of its witnesses lose their disks, and it restarts. Its own mark then shows that every note that is left is out of date
(batch 10 for 11, 9 for 10, and 12 for 41), so those notes cannot show that it took no later batch. `Recovery.mayHaveLostEveryTrace` holds, as it did at 3acf31bf.

**Fix, where only a link is cut.** A witness passed a note on only if the quorum needed that. So in a pact of three, one witness alone held it until the site found a way round the cut link. Now one holder always passes it to the witnesses that have not replied in 400 ms.
That also exposes a loss which went unnoticed: an image was counted without a batch that the wiped witness alone had noted. It costs one notice, and one call for each silent witness, for a batch.

**The two histories,** for the rest. Take a pact of S, A and B. S is cut off from both, and takes batch 11. In one history S then crashes, and A loses its disk. In the other, an image of S is made at that moment. S then reaches A, but neither reaches B.
A notes batch 12, which is acknowledged with a full quorum. A loses its disk, and S is set back to the image. All three machines hold the same in both, so S waits in both or is counted in both.
In the second it would be counted without a batch that a quorum had noted. Seed 652 is this history: the last note left one millisecond before its only receiver lost its disk.

**Options that were rejected.**

- Believe an old note if the anchor is sound, or if the mark says that its batch reached nobody. An image keeps both, so either counts S in the second history.
- Compare the time of the wipe with that of the mark. Safety may not rest on clocks.
- The guess that the simulator's stricter operator was the cause is wrong: all three seeds fail with its excuse never lapsing, too.

**Test.** `RecoveryTest.aWitnessBehindACutLinkIsPassedEachNote`, both of whose cases fail without the fix. `aWholeSiteWaitsForItsOperatorAfterACutAndAWipedWitness` is the first history, and demands the wait, which is [a limit](../../docs/fault-model.md#when-a-site-must-wait). `aLossThatOnlyAWipedWitnessKnewOfIsNotOverlooked` is the second.
`ScenariosTest.aSiteThatCannotTellWhatItLacksIsCountedOnceItsOperatorAccepts` runs seed 652.

**The simulator's check was changed**, since it demanded what no peer can do. Its operator accepted a loss only at a site that had lost its own disk. It now does so too at one that restarted
while half of its witnesses had lost theirs since its last note, and nobody has a note of its last batch (`LostNotes`). That covers seed 652, and seed 5 at 14 sites.
Seeds 723 and 766 now pass under either check, since their draws have shifted.

Seed 29 then failed with only three such witnesses. A fourth had been wiped, had taken new notes, and crashed before it had ended its own check. Nobody had heard from that run, so it could not tell its disk from a copy that was
made early in it, and vouched for nothing. The check now counts such a restart as a further loss of that witness's notes.

An independent reader found that the first form of both rules excused too much, and tightened them. That reader holds the first wait to be unavoidable, but the second only cautious, since images of idle witnesses are believed elsewhere.

**Without a reboot** the disk is no image, so such a site is now counted, with the gap `lost_logs`. Three whole sites had waited because their witnesses' notebooks had [rotted](rotten-notes-hid-a-loss.md).
Doing the same after a reboot was tried, and turned twelve tests of true losses from `recovering` into a gap. There the operator may have a newer disk to put back, so the wait stays.

**What is left.** Run `muster site accept-loss` at the site that waits.

**Verdict of an independent model reader.** The proof holds, and the wait is what is promised of a site that cannot tell. The open test and `aLossThatOnlyAWipedWitnessKnewOfIsNotOverlooked` cannot both pass.
A witness's [copy among its marks](notes-died-one-disk-at-a-time.md) must not clear the site: no acknowledgement waits for that copy, and the marks may have gone back.
