# One measure of load, and one admission rule

## The problem

The [old admission](admission.md) had two rules. Below 512 sites every root told every site of each query's end, so that the asking peer
could count the queue. Above that, only the root judged, by reports of backlog. Both leaned on a compiled-in crowd of 224 analysts.
The [ablation](ablation.md) showed that the root's rule alone fails the overload scenario, so the size that Muster is built for had no working defence.

All figures here are simulated unless said otherwise. A *surge* is 200 analysts who ask again with each answer.

## What to measure

| option | verdict |
| --- | --- |
| The delay that queries have met (CoDel) | Not built. In a threefold flood a new query waits three times as long as the one that has just ended, so the signal reads 6 s when it is too late. A healthy surge reads 8 to 15 s |
| Each site's own unsent contributions, over its rate | Not built. It is the old backlog by another name, and sees neither merging nor storing. The old backlog alone gave 85 to 182 slow misses in the ablation |
| **Open queries and ends, counted by the aggregators** | Kept. Every query has an aggregator in every cell, so a peer hears the whole queue from its cell-mates. The counts ride on requests and probes, and cost no frame at any size |

## When to call it a flood

**By the recent rate (844427b7).** The first rule took Little's estimate, believed it up to five times the measured wait, and called a flood if steady growth would carry
it past the deadline. It passed every case of the old unit test, whose pact is one first-in, first-out queue. In the simulator it gave 23 to 68 429s in three plain surges,
and 1,148 to analysts who arrived over 6 s. A real queue delivers its first answers late, so the rate is far too low just then. [The old design](needless-429s.md) had found the same, and had answered it with the 224.

**Against what the pact has carried (6e670626).** The crowd was learned: it was the longest queue that has stood, in the last 30 to 60 s, without queries running out of time.
Growth counts only beyond that, and a wait is extrapolated at most twofold from one that was measured. With 2.5 instead, and no demand that the growth be even, analysts who arrived over 10 and 20 s got 10 and 125 429s.

**The price.** A flood that meets an idle pact looks exactly like analysts who arrive one by one, until real waits are long. In the unit test's model it is seen
within 15 s, when up to 27 s of work are queued, so some of its questions are refused at their deadlines. The old rule held that case to 12 s, and gave 25 429s in a surge that this one admits whole.
We chose the surge, and loosened the unit test to match. That was against our own rule on fault tests, and [the next design](#two-limits) restored the test.

## Wrong turns

- **Backups were counted as queries.** A cell with one slow site saw 387 open queries in a surge of 200, and growing. The root now says which aggregator counts a query.
- **Look-ups hid the queue.** They end quickly, so they raised the rate and lowered the mean wait: a flood from idle got 219 slow misses. They now count only once they are overdue.
- **Some peers never saw the flood.** Those who saw it first stopped its growth, and the rest admitted everything. A peer with a full queue now joins when a third of those it hears say so.
- **Failures were counted as service.** A burst that expired together looked like a high rate, and let the next burst in (308 slow misses at 12 sites).
- **The root judged too.** On real peers 3 of 4,896 429s took over 2 s, and we put that down to the root's. Only the asking peer judges now. A hostile asker could always skip the root's check.
- **We blamed the rule for a low rate in the flood, and made its limit gradual.** That changed nothing that we could see, though it was kept to share the room among the peers. The cause was the backups, below.

## What else the load reports decide

At 12 sites, in 60 s of a flood, on two or three seeds:

| | answers | p99 |
| --- | --- | --- |
| a role that lags always gets a backup | 643, 651 | 19.1 s (one seed), and some refusals |
| no such backup while the pact is busy | 820, 825, 813 | 12.3 to 13.6 s |
| and no peer is spared roles | 807, 793, 807 | 13.9 to 15.3 s |
| **and a peer is spared unless a third of the neighbours, rather than a sixth, are half as far behind** | 988, 962, 941 | 11.6 to 12.2 s |

## Look-ups first

A query's place is its deadline, and a look-up counts as having one of 3 s. The root reads that from the plan: every scan of the logs must be tied to addresses, or to networks no larger than
a /24, that the plan names. Measured work was the other option. `Lanes` already uses it, but a job must run to be measured, and in a surge the wait is for that first turn.
All 37 spellings of the hunt's look-ups qualify, and none of its rankings or flagships.

In a surge on 100 sites with half a core each, the look-ups' p99 fell from 11.3 to 2.2 s, and the flagship's p50 stayed at 15.7 to 15.9 s. There the thin links
set the pace. Where processors do, the others lose what the look-ups gain. At 40 sites with 0.4 of a core, on two seeds, the look-ups' p99 fell from 15.1 and 15.9 s to 2.6 and 2.4 s.
The flagship's p50 rose from about 14.9 to 15.6 s, which is past the ceiling for sealing, so **coverage of the healthy sites fell from 99.6% to 97.7%**. That pact was at its limit.

## Results

- **Analysts who arrive over 6, 10 or 20 s**, at 24 sites, with large questions waiting 15 s: no 429 in eight runs. While growth of 6% a step counted as steady, rather than 10%, those who arrived over 20 s got 20 to 77.
- **`simulate overload --sites 12 --seconds 60`**: 15.5 answers a second of 15.9 at best, and every miss a prompt 429. A flood that met an idle pact of 24 sites got 39 refusals beside 536 429s.
- **3,000 sites** with 0.39 of a core each, on one seed and a slightly earlier build. The whole scenario would take hours, so 100 analysts set the rate, at 10.9 a second, and a threefold flood followed for 50 s.
  It got 590 answers, and all 1,038 misses were 429s within a second. From 10 s into the flood the rate was 10.1 a second, though it fell to 7.2 in the last 5 s. The look-ups' p99 was 2.7 s.

**`chaos overload` did not pass with that rule.** It ran three times, on 12 real peers and four cores of a shared machine. Every other check of the drill held each time.

| build | answers a second in the flood, of the best | misses that were no 429 within 2 s |
| --- | --- | --- |
| the root judges too; one pass for every question | 26.1 of 25.2 | 3 of 4,896, all slow 429s |
| only the asking peer judges; questions may take two passes | 23.9 of 23.6 | 48 of 2,565 |
| a scout does not count as an end, and its time counts in its question's wait | 23.9 of 21.6 | 5 of 2,351, all refusals at the deadline |

In the second run the flood was seen after 7.5 s, and admissions then came in bursts of about 60 a second, with waits of up to 20 s. A question is counted only once it reaches
its aggregators, so those that are still being planned are unseen.

## Two limits

One limit had two faults. Analysts who ran out of time once, as on cold peers, were taken for a flood, and stayed one. And the drill failed. The rule now compares the expected wait with one of two limits.
Lateness sets the higher one, which lets go as soon as the pact can carry its analysts. Steady growth sets the lower one. The growth is judged against the pact's *capacity*, which is the best rate at which it has lately carried a long queue.

These are all the runs of `chaos overload` with that design, on 12 real peers and four cores. In the third, each peer logged its view of the queue twice a second.

| build | floods | misses that were no 429 within 2 s | what we learned |
| --- | --- | --- | --- |
| de5fcab3 | 2 | 0 of 5,510 | It passed by luck: the slowest answer took 18.0 s |
| the same | 1 | **15** of 2,553 | All were asked in the first 8 s of the flood |
| the same, with logging and floods of 30 s | 2 | **27** of 2,680 | With 438 questions open, peers counted about 290. Leaving out one report in a cell of three left as few as 140 |
| questions count while they are planned, and the length is judged by all reports | 1, and then stopped | **2** | We had expected this to be enough. But the capacity read 27 to 33 a second where it was 18, because ends come in a rush while a queue drains |
| the capacity must agree with Little's law | 3 | 0 of 7,907 | Replayed on the logs, the capacity read 18.1 to 19.1 at every peer. The flood was seen after 5 s |
| look-ups share the limits | 1 | **1** of 2,363 | The median peer saw the flood only after 6.5 s, since one step's growth was often more than twice another's |
| steps may differ threefold | 2 | 0 of 4,840 | But 64 analysts on cold peers got two 429s, which the drill does not check |
| a queue is steep only if every step is | 2 | 0 of 4,433 | But 192 analysts got 30 429s from two peers. A burst takes up to 4.5 s to be counted |
| **the newest step must be at least half of the largest** | 1 | 0 of 2,468 | The analysts got no 429. In the logs, a burst looked steady in 1 review instead of 10, and the flood was seen as soon. The slowest answer took 18.7 s, so the margin is thin |
| the same | 2 | 0 of 4,870 | The analysts got no 429, and the slowest answer at the flood's start took 16.5 s |

Each part of the rule was then switched off in turn.

| part | without it | verdict |
| --- | --- | --- |
| A rate is believed only if it is level | No case of the unit test changed, and the same simulated surges were taken for floods | Removed, with its field in the load report |
| Look-ups pass the higher limit (de5fcab3) | `simulate overload` passes. With it, analysts who were turned away drew new questions until they got a look-up. That gave 28 answers a second where the usual mix gives 16, and the scenario failed | Removed, with the second check after planning |
| Separate thresholds for a long queue, a late one, and lasting lateness | The unit test and the simulated floods still pass when they are tied to the other constants | Merged |
| Twice the measured wait is believed | A threefold flood from idle gets 695 refusals, not 120 | Kept |
| The capacity | A pact that is known to be slow sees a flood late (`FloodRuleTest`) | Kept |
| The higher limit | Analysts who were late once get 3,854 429s in the next minute, not 0 (`FloodRuleTest`) | Kept |
| A steep queue's rate is believed | A flood from idle waits 25 s in `FloodRuleTest`, where 12 s are allowed | Kept, at the price below |

`simulate overload` gives 15.5 of 15.8 answers a second at 12 sites, and 12.7 of 14.5 at 24. Every miss is a prompt 429.
At 3,000 sites the whole scenario takes hours, so we ran it with only the 100 analysts to find the best rate, which a run with 25, 50 and 100 had put at 9.5 a second. With the fifth build above, the flood of 140 s got
9.3 of 10.2 answers a second, and all 2,893 misses were prompt 429s. The most state at a peer went from 1,564 entries to 2,035, so all three goals held.

## Known limits

- **Two of our goals contradict each other.** On a pact that serves 15 a second, 200 analysts who arrive over 6.7 s send exactly what a threefold flood sends, until 200 questions are open. The pact can carry them, in 13 s. But the unit test
  demands that such a flood waits at most 12 s. The rule obeys the test. So in a simulated pact of 12 that is near its limit, analysts who arrived over 9 to 11 s got about 2,000 429s in five runs of seven.
  Those who arrived at once, or over 4, 7, 8 or 20 s, got none. Without the clause of `STEEP_RATIO`, an earlier build gave none in any run, and failed only that test.
- A simulated flood that meets an idle pact is seen late: about 120 questions are refused at three times the best rate, and 300 at one and a half times.
- The capacity is learned only from waits of over 5 s. A pact that has never been that busy counts as idle.
- A member can still flood the pact with real queries, and all members' clients then share the 429s.
- Analysts who were once taken for a flood stay one for as long as their own queue is over 8 s long.
