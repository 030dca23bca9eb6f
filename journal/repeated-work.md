# The work that a surge repeats

## The problem

[At 3,000 sites](where-the-time-goes.md#what-stands-in-the-way-now), 258 of a surge's 564 slow wide passes were reduced more than once. Roots replaced 1,659 stalled aggregators, and gave backups to 1,258 aggregators and 929 reducers.

The simulator had no collector, and showed none of it. `--paused-share` now stops each process at random, for 1.2 s at the median. The figures here are of

`simulate hunt --sites 376 --seconds 9 --surge-seconds 36 --flooded-sites 2 --cost-factor 0.8 --cold-factor 2.5 --paused-share 0.1`

Real peers were paused for 4% of the time. With a quarter of the cells, a pass meets as many pauses only at a higher share. This misses 45% of the surge, against 34%, and repeats rounds about as often. Counters that were not kept gave the causes, over the whole run.

## The causes

| why a backup was sought | aggregators | reducers |
| --- | --- | --- |
| Its engine had finished nothing for 2 s or more, and **the role was already done** | 94 | 4 |
| The same, with work left | 110 | 24 |
| It lagged, and **its peer called itself starved** | 124 | 53 |
| It lagged, and had sent no load report for 4.5 s | 31 | 8 |
| It lagged, and had sent one | 13 | 17 |

- **A role that is done can get no further**, so its backup made it *stuck* for good. That put the round in doubt, and every reducer and checker began again for seals that they already had.
- **A peer is starved after three timers that are 150 ms late.** In a surge many are. Its word that it is working then did not count, so it had a third of the time left, which is least when a backup can no longer finish.
- **The guard against this covered only aggregators**, and only while the median peer said that its processors were full. Most of these backups began while it did not.

Of the 34 wide passes that ended after several rounds, the first round won 28. So the repeats were seldom even a hedge.

## What changed

One rule, `Context.isCrowded`, says whether load explains a delay: the processors are full, or the pass is in a long queue and had already taken a fifth of its deadline. It replaces `Role.isOnlyCrowded`, and holds for aggregators, reducers, checkers and the root.

Each change was turned off alone, at 188 sites (`--cell-size 23`) with seed 1. One run's misses vary by about three points, so only the counts show a gain.

| change | without it: backups, further rounds, missed % |
| --- | --- |
| all are on | 62, 35, 37.7 |
| In a crowded pact an engine that stands still is no reason for a backup, unless it hangs | 109, 56, 34.3 |
| There a starved peer's word that it is working counts | 96, 50, 37.7 |
| A role that is done gets no backup | 64, 37, 34.3. The first change hides most such cases |
| A stalled holder has the longer patience wherever the pact is crowded | No figure. That run ended on a reply that was over a second late, which was not traced. Stalled aggregators at 376 sites were 401 before and 390 after |

| sites, seed | backups | further rounds of wide passes | answers a second | missed, % |
| --- | --- | --- | --- | --- |
| 376, 1: before | 463 | 207 for 267 | 6.9 | 45.1 |
| **after** | 173 | 121 for 288 | 6.9 | 41.7 |
| with no speculation at all, as a bound | 0 | | 7.1 | 38.8 |
| 188, 1: before, and after | 183, 62 | 69 for 278, 35 for 296 | 8.3, 7.9 | 37.0, 37.7 |
| 188, 2: before, and after | 158, 48 | 72 for 276, 41 for 274 | 7.7, 8.1 | 40.2, 38.1 |

**The repeated work has nearly halved, and the misses have hardly moved.** Even with no backup at all, 39% miss. Nothing here has run on real machines.

## What is left

- **Failovers.** 85 of the 121 further rounds follow a reducer's loss. Most of those are cheap, since the other reducers keep their first stage. About two in five of such losses are of an unreachable peer, and the rest of one that stalled for longer than its timeout and its patience together.
- **The misses are the processors' and the line's.** 172 of the 275 are 429s. The other 103 were refused at their deadlines, and were not traced.

## What it costs

In a crowded pact a holder that is truly starved is awaited like any other, for half of the time that is left. One whose engine hangs is backed up only when it says so, after 15 s, or when it lags with its seals made.

## Wrong guesses

- I expected the pauses to cause the backups. They cause the failovers. The backups came from engines and timers that were merely late.
- I expected fewer repeats to mean fewer misses, as the entry on the full-size run does. Reducing again is a small part of a surge's processor time.

## An attempt to break it

A model tester put about 2,200 questions to seven real peers that were starved, paused or on thin links, beside e8344253d. No row was wrong, no step unchecked, and about as many were refused. With a starved peer, the slowest tenth took longer in two of five phases, and less in one.
It showed that [honest roots got backups](bugs/stalling-root-cost-the-answer.md), which was undone. Two older faults stay, and have no test:

- A join that takes 15.5 s was refused at a deadline of 20 s, after 7 to 15 backups. One long step looks like an engine that stands still, and such backups have no budget. The peers shared four cores, so this may not show on separate machines.
- A scope of two outdated sites and a paused one, with a minimum coverage of 1, was once refused only at its deadline.
