# Checking beside the reducer

## The problem

At 3,000 real sites a wide pass took 3.0 s from its manifest to the client, and a narrow one 0.9. A reducer's stage takes about 80 ms of processor, and its checker's as much.
But there [the engine waits for a core](where-the-time-goes.md) three or four times as long as it runs, and about one peer in a hundred is paused. A pass waited for the slowest of 64 reducers, and then for the slowest of their checkers.

Rows were also spilled in a surge of 48 real sites, which took 1.6% of all CPU, and blocks were three fifths of what filled the old generation.

## Previews, again

A reducer now shows its checker the inputs of a stage of 100,000 rows or more as it begins. [That was tried once, and removed](a-cheaper-shuffle.md#a-checker-that-works-beside-its-holder), because the simulated waits did not fall.
That trial judged whole waits at 376 sites, which vary more than the gain. This one took each root's trace, from the choice of the manifest until every step was checked.

`simulate hunt --sites 752 --seconds 15 --surge-seconds 0 --cost-factor 0.7`, with about 143 passes in each run. Seeds 2 and 3 ran on a later tree, which has the last call, and their checkers share work between rounds in both lines.

| ms | mean | median | 90% | 97% | the steady p99 of whole waits |
| --- | --- | --- | --- | --- | --- |
| seed 1, without | 657 | 470 | 1,528 | 2,451 | 4,880 |
| with | 555 | 479 | 1,192 | 1,596 | 4,230 |
| seed 2, without | 534 | 433 | 1,057 | 2,043 | 4,400 |
| with | 519 | 449 | 1,157 | 1,592 | 4,250 |
| seed 3, without | 715 | 447 | 1,795 | 2,905 | 7,720 |
| with | 694 | 450 | 1,611 | 3,082 | 8,610 |

**So the gain is small: 15%, 3% and 3% of the mean**, and the tails are mixed. I had expected a third, and handed it in after the first seed. The median pass is narrow, and gains nothing. A preview costs two frames for each reducer.
In one earlier pair of runs, at a factor of 0.8, the first phase's median wait was 4.5 s with previews and 4.0 without, and its p99 7.4 and 8.8.

It was kept because the simulator has no collector, and overlapping two waits should count for most where peers are paused. That is not proved: no real pact ran without it.
At 768 real sites with it, a typical steady pass was checked 0.2 s after its last partition was reduced, which is about one round trip.

It is smaller than the first form. Seals have no previews, since their checks overlap the reducers' work. And the checker uses the reducer's own `SharedStages`, with its digests of the inputs as the key.
So a false preview can only waste work. That also removed a waste: when a reducer was replaced, all other reducers used their results again, but all their checkers started afresh.

## Rounds that are computed again

In that run's surge, reducing took 11% of all CPU and merging 8, though a reducer has fewer rows. Its slow passes with several reducers had 1.5 rounds on average.
By the traces, most reducers of a pass started afresh about 230 times in 1,061 wide passes. That happens whenever a round's seals differ from the last one's in any cell, and about half of these followed a backup for an aggregator.

| between the two choices | times |
| --- | --- |
| a successor had sealed | 105 |
| only the first aggregators had, for their late sites | 53 |
| nobody had, so a cell was dropped or its aggregator changed, or the count mistakes a slow stage for a new one | 70 |

A root now keeps its earlier choice whenever the new one only adds later seals, which saves the second line. Those sites stay `late`, as they would have been without the fault.
The gain is counted from these traces: a twentieth of the reducing. No simulated hunt showed the case, since its peers hardly pause, but `RoleScriptsTest` has it.
With 64 cells, rounds will be in doubt about four times as often.

## Holding rows for less long

For a mean wide pass, a cell's peers held these MB until the pass ended. They are counted. With both changes the machines of that surge still wrote 23 MB a second, and spilling and reading back took about 1% of their CPU.

| | before | now |
| --- | --- | --- |
| the aggregator: contributions, and the seal | 4.3, 3.6 | the same |
| the seal again, as blocks | 3.6 | 0 |
| its checker | 4.3 | until its verdict |
| the reducer, and its checker | 3.6, 3.6 | the same |

- **The blocks are the seal's own buckets.** They were counted twice, and without room for the second count they were spilled while the first copy stayed on the heap.
- **A contribution is now sent to a checker for one step alone**, so it can drop a parcel once it has checked all of it. If the layout changes after a seal was signed, the contributions are sent again.

The aggregator must keep its contributions, since the root may name another checker until the end.

| not built | why |
| --- | --- |
| Received blocks outside the heap | Their space would come back only with a full collection, or else by hand, while the engine, the links and the hashing may each still read them |
| A higher priority for these steps | They have one already: one thread of the engine is kept for them, at the priority of the process |
| Reducers that merge the first seals while the last are awaited | Each row would be merged once more, just when processors are short |

## An attempt to break it

A model tester had seven peers answer 522 questions, most of two passes, with wide shuffles, new batches, 40 pauses and four kills. All matched DuckDB over their manifests, and no step was disputed.
28 aggregators and five reducers failed over, with no refusal. The tester did not confirm that previews ran, or that a round kept its seals.
