# Sites with all their batches stay `recovering` after five neighbours lose their disks

**A limit.** Owed answer. It was found by the simulator, with a seed that the test suite did not run.

**How it showed.** `./muster simulate mixed --seed 578` fails its check of progress. After every fault is repaired, the pact of 43 sites refuses a question over all its live members, and names site-0017 and site-0024 as `recovering`. No wrong answer is given.

**Cause.** This much was traced, with `--narrate` and temporary prints. Sites 24, 17, 6, 28 and 9 lose their disks within eleven seconds, and none ends its check until the storm is over. The simulator leaves their batches and marks whole.
Sites 17 and 24 each have the other four among their eight witnesses, and those four say that they may have lost the note. Four witnesses are enough to write a note, so `WitnessInquiry.mayHaveBeenForgotten` holds, and `Recovery.mayHaveLostEveryTrace` makes the site `recovering`.
That is so although every member replied, a sound member had a current note, and no note showed a lost batch. Sites 6, 9 and 28 had at most three such witnesses, and were cleared.
The rule comes from [an earlier fix](notes-died-one-disk-at-a-time.md), whose account, like `docs/ingest.md`, names only a site that nobody remembers. The simulator's operator accepts a loss only for a site that waits for destroyed witnesses (at that time), so nobody ends this state.

The rule is the same in 3c3d73b1. It is a guess that later changes only shifted the simulator's draws onto this case: the seed was not traced on that commit.

**Options.** Two were tried in scratch edits, on this seed alone, and the seed passed with each.

- The simulator's operator also accepts a loss for a `recovering` site whose disk was harmed, if the disks of four of its possible witnesses were harmed too. This leaves the protocol alone, and shows that `accept-loss` is all that the pact needs. But it makes the check more lenient, and the sites still need their operators.
- `mayHaveLostEveryTrace` ignores `mayHaveBeenForgotten` if a sound member has a current note and the site has a mark that is not known to have gone back. By reasoning, this is not safe as it stands. An acknowledgement does not wait for the mark to be synced, and an image of the file system takes the mark back without a sign.
  A batch that only the four lost witnesses had noted could then be missing in silence. This edit also shifts the draws.

**The two histories.** In one, the five disks are lost and no batch is. In the other, the five were cut off first, the four noted a batch, and the site's logs and unsynced mark went back to before it. The other witnesses hold the same current-looking note in both. So an independent reader found the wait right, and the check wrong.

**Test.** `RecoveryTest.aSiteWithAllItsBatchesWaitsForItsOperatorAfterItAndFourWitnessesLostTheirState` demands the wait, which is [a limit](../../docs/fault-model.md#when-a-site-must-wait), and that one acceptance ends it.
The simulator's operator now accepts just there: `LostNotes` sees from the delivered notes and the struck disks that the site and half of the witnesses that its note names were lost with no note in between. That is narrower than four of 16 possible witnesses harmed at any time.
With this operator on the protocol of 3acf31bf, seed 578 is the same up to the first acceptance, only sites 17 and 24 get one, and every promise holds. `./muster simulate lost-witnesses` replaces the seed: it allows an operator with four witnesses, and none with three. `RecoveryTest.aLossThatOnlyThoseFourKnewOfIsNotOverlooked` demands the wait where a batch is really lost.
`DeliberateBugsTest` plants a site that gives up after one lost witness, and `Progress` catches it.
An independent tester found that the excuse never lapsed, so that it also covered any later, needless wait of that site. It now ends with the site's next note as an intact one (`LostNotesTest`).

**What is left.** If a site loses the disk with its state, and half of its witnesses lose theirs before it is back, it is `recovering` even if it has all its logs and its other witnesses have its latest note. Answers name it as missing, and questions that need it are refused,
until its operator runs `muster site accept-loss`.
