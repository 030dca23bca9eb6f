# Room for the last steps

## The problem

In [the surge at 3,000 sites](where-the-time-goes.md#what-stands-in-the-way), 238 of 616 questions were refused at their deadlines, though most sites had delivered within 8 s. All their work was thrown away.
Aggregators waited for their last sites until 16.1 s, and roots for their last cells until 16.85, whatever the question. Those times came from small pacts, and from before steps were checked.

That run's traces were read again, by the number of reducers. *Wide* passes had 16 or more.

| from the manifest to the client, s, in the steady phase | passes | median | 90% | 95% |
| --- | --- | --- | --- | --- |
| narrow | 441 | 1.0 | 2.0 | 2.6 |
| wide | 386 | 3.2 | 5.1 | 5.8 |

| the surge: answered, by when the manifest was chosen | 12 to 14 s | 14 to 16 s | 16 to 17 s | later |
| --- | --- | --- | --- | --- |
| narrow | 40 of 41 | 27 of 27 | 106 of 123 | 19 of 45 |
| wide | 37 of 37 | 36 of 44 | **27 of 133** | **0 of 77** |

A wide pass waits for the slowest of 64 reducers, and then for their checkers. One crowded run of the corner showed the same at a small size: after the manifest, nine passes in ten took the root under 0.5 s with one reducer, and under 1.8 s with two.

## The options

| option | verdict |
| --- | --- |
| An earlier ceiling for every pass of a large pact | Narrow passes would lose their last sites for nothing |
| Go on once under a hundredth of the sites are late | A second rule beside the ceiling, and it gives up coverage while there is time |
| Reduce early, and again if more sites come | Reasoned: it doubles the reducers' work just when processors are short |
| Stop waiting for a site that comes back from a stall | Such a site was the last to arrive in 231 of 616 passes, which misled me. Without it, and without all other sites that were not yet owed, the median last arrival moves only from 15.9 to 14.9 s |
| Let scouts go on without the tail | Most refusals were of flagships and rankings, so I took them for questions in two passes. Only 13 of 238 were |
| **A ceiling that depends on the number of reducers** | Built. A shuffle brings it forward by 1.2 s, and each doubling of the reducers by 0.3 more, but never before the ceiling of a pact with no queue. With 2 reducers it is at 15.35 s, and with 64 at 13.1 |
| The same, with 0.5 s for each doubling and nothing for the shuffle itself | Tried first. The corner's surge had 68, 44 and 1 refusals, against 6, 13 and 30 without it, in [runs that also compiled later](optimising-later.md). Its refused passes had two reducers, and had needed 3.5 to 4 s after the manifest |

The root tells the aggregators with their assignment, so there is no new frame. In the traces, at least 12 sites of 3,000 arrived after 13 s in the mean pass, against 3 after 16 s. So **a wide pass in such a surge covers about 0.3% less, and is answered.**
That was too hopeful: [at 1,410 real sites](where-the-time-goes.md#what-still-stands-in-the-way), half of them were.

## What the same traces say of restarted sites

I had taken them to be evenly slow. They are not. Their median scan took 35 to 110 ms, but single ones took 2 to 12 s, and everything else waited behind those. One such site then served 100 questions in 3 s.

## A test that judged the line before it had settled

`ScenariosTest` floods 12 simulated sites, and demands that the most state at a peer in the flood's second half is at most 1.5 times that in the first. With the earlier ceiling it failed. These are thousands of entries and bytes, in seed 1:

| s into the flood | 20 | 30 | 40 | 50 | 60 | 70 | 79 | the halves' peaks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 78 | 51 | 39 | 44 | 63 | 95 | 113 | 79, 115: passed |
| after | 57 | 43 | 55 | 69 | 103 | 87 | 91 | 67, 104: **failed** |

The line first holds questions back, and then lengthens for a minute until 256 are open. So the test passed a run whose state was still rising, thanks to its first sample, and failed one with less that had levelled off.
The case now floods for the scenario's own default of 120 s, not 60, with the same seed and bounds. Its peaks are 104 and 112. A leak at a constant rate from the flood's start would give a ratio of 1.75, where it gave 1.6.
An independent model reader agreed that the old case was wrong, but found the new one weaker in two ways, which are mended. The rate and the refusals are judged for each minute, and the peak is capped at 118, which is what the old case had allowed the old code.
