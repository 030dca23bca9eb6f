# Replacing no holder for lateness alone

## The problem

At [752 real sites](a-quarter-of-the-pact.md) a surge had 954 backups and 626 failovers for 38 faults. At 3,000, about 2,000 passes had 22,500 extra aggregators, each of which has 47 sites send again.
The guard against that was an estimate of whether the pact is busy. It was often false in a pact that was late, and it went with the old admission.

## The causes, and a rule for each

| cause | how we knew | rule |
| --- | --- | --- |
| An aggregator that lags is nearly always waiting for its sites, as a backup would | 63 of 66 backups in a simulated burst were of one that had sealed nothing, and said that its engine worked | It gets none. If it lies, it could as well call its sites missing |
| Other lags are queues | The other 3 | A holder or checker that says that it is working has half of the remaining time |
| An aggregator was replaced though the reducers had all its rows | In a surge most cells are done early, and then wait for the slowest | It is replaced only once its seals are needed again |
| Every aggregator that became starved got a backup, with no budget | About 17,000 of the 22,500. One root backed up 30 cells in a millisecond | Only one that was starved when it was chosen, for want of a better, gets one |
| A freeze of half a second looks like a stall | 409 of the 626. In the corner, most of 100 in a run, roots among them | A holder whose machine acknowledges keeps its role for half its age less 1 s: 3 s at most, and a quarter of the time that is left |
| The spool forced a full collection after each 30 s without a spill, to give back its files | Of 18,400 full collections of half a second at 3,000 sites, explicit ones took 63% of the time. Only the spool asks for any | It does so only when the peer is idle, or the disk is getting short |
| A holder that had turned its role down kept its checkers, and went on seeking more | A third of `RestartsTest`'s processor, growing with each offer to a starting peer | They are let go |

No rule needs a frame. What a peer says of its engine rides on replies and probes already, and a member that only answers probes says nothing, so it gets a backup as soon as before.

## What they gain

The simulated hunt at 376 sites, on one seed, with the command and admission of [sampling](sampling-checks.md#what-it-gains-and-costs). Each cell has the backups, and the failovers of aggregators and of reducers.

| | steady | its p50 and p99, s | surge | its aggregators |
| --- | --- | --- | --- | --- |
| before | 0, 34, 15 | 1.87, 4.35 | 0, 38, 18 | 9,149 |
| the first three rules, and sampling | 0, 25, 9 | 2.03, 4.44 | 1, 246, 34 | 10,590 |
| and the rules for the starved and the stalled | 0, 23, 8 | 2.03, 4.44 | 21, 85, 25 | 9,493 |

The first surge is not comparable, since most questions were turned away and the median answer took 5 s, not 10. Between the other two, the patience with stalls removed two thirds of the failovers, and the steady tail did not move.
With the later admission in place, a surge of 9,973 aggregators had 15 backups, and 97 and 45 failovers. Those backups were not traced. The simulator has no collector, and few starved peers, so **the rules for those two were not measured**.

`RestartsTest` took 228 s on a busy machine, where it had been recorded at 670. In `mixed`, reviewing checks was only 5% of the processor, so `ScenariosTest` is slow for other reasons.

## At 3,000 sites

The next real run had these rules, among many other changes. There were about 250 backups for 120,000 aggregators. The steady phase had 471 failovers of aggregators for 484 faults.

**The surge still had 2,580, for 146 faults.** Nine in ten came in three waves of about 3 s: as it began, 17 s later, and 42 s later. They struck 1,200 different holders, so they are no machine's freezes.
The first wave is the burst of 200 questions, and the others are presumably analysts who ask again together. Every site's loop is then behind by more than a timeout, and the roles are too young to be waited for.
A stand-in is let go if the first holder is back before it has sealed, but by then it has asked its sites. What is left to try is to let a burst in gradually, or to answer probes ahead of the requests that wait.

## What they cost

- A silent liar that says that it is working delays a question by up to half of its remaining time, and not by a tenth of its deadline. No bound at all would let it stop the question.
- A real stall of an old role costs up to 3 s more.
- If an aggregator is lost together with blocks that it took for delivered, its successor starts only when a reducer misses them (`lost-blocks-and-aggregator.txt`).
- Spilled rows stay on a busy peer's disk until the next ordinary full collection. Freeing them one by one would need a count of references through every message that shares them.

## Wrong guesses

- **Half of the time is too long for a short question.** With a deadline of 3 s the backup came too late, and `OwedAnswersTest` lost a cell. A second is now set aside first.
- **A starved peer's last word was that it is working.** `TwoStarvedPeersTest` missed up to 27 questions of 60. Its word no longer counts.
- **We thought that checkers were drawn from sites that had stepped down.** `CheckerPool` already passes over them. In a profile of 12 real sites, the five that had stepped down checked nothing.
