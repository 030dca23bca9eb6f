# The loop of a saturated site

## The problem

[The corner's](the-corner.md) surge was about a fifth short of CPU, and an ordinary site spent half of its time outside the engine. The aim was to cut that half by a third.
**That is missed: the loop got a tenth cheaper.** After [two earlier](fixed-cost.md) [attempts](a-sites-budget.md) and this one, the fixed cost is 1.5 to 1.7 times cheaper than at 3acf31bf. **The goal of 2 is missed too.**

## Where the time goes

This is the mean of the slow machine's sites, without the flooded one, in one surge of 71595edc. The host was noisy, and the sites made 1.4 contributions for each answer.
The profile's samples add up to 10.5 ms, while the scheduler charged 19, so rely only on the proportions.

| ms for an answer | | of which |
| --- | --- | --- |
| 5.1 | engine | |
| 3.0 | loop | decoding the plan, checking it and the policy 0.8; sending 0.45; receiving 0.25; signatures and hashes 0.25 |
| 0.5 | planning | |
| 0.5 | ingest | DuckDB's commits 0.3 |
| 0.4 | disks | copies of answers 0.2; notes and marks 0.1 |
| 0.25 each | audit, collector | |
| 0.15 each | compilers, sampling the logs | |

In ten seconds such a site sent about 200 replies, 170 replies to probes, 125 notices that it has stepped down or is starved, 30 probes and 20 notes.

## Method

The pact of [the last attempt](a-sites-budget.md#method) had 200 analysts, and each site made 13 to 15 contributions a second. Its four full-size sites differed in build or options, and shared one core with a busy process.
In the first two runs, which tried Netty's compiling and the longer rests, they shared five cores with the small sites. The loops of equal sites agreed within 3%. Figures are ms for a contribution, from one site and one run, unless said.

## What was kept

| change | its own gain |
| --- | --- |
| **A site that has stepped down polls as seldom as every 60 ms**, once the pact's queries take 3 s. A query passes such a site only once | loop 2.97 to 2.79; audit 0.43 to 0.38 |
| `PlanParts` marks numbers in an array, where it hashed a name for each field | 0.18 to 0.06 |
| A result's urgency comes from its request, and not from another walk over the plan | 0.15 to 0.08 |
| `PactLoad` looks for expired reports only when one can have expired | 0.15 to 0.12, which is within the sampling error |
| Long SQL is shortened once for the audit log, and not three times | 0.08 to 0.06, which is too |

The last four are from profiles of two sites each. Timed together they took the loop from 3.10 to 2.97. All five took it from 4.75 and 4.80 to 4.30 and 4.28, under the profiler.

The longer rest can add 30 ms to a look-up at such a site, or 60 on emulated links, and a few times that if the site is its asker. That was not measured by itself.

## What failed

| guess | the loop, before and after |
| --- | --- |
| **The optimising compiler** for Netty and the transport, compiled ahead | 4.00 and 3.84, but the compilers took 0.2 more |
| The same for protobuf's decoder, the plan's classes and the policy | 3.37 and 3.39, and the compiler was still taking 3 ms after a minute |
| The same for `equals` and `hashCode`, which records reach through method handles | 2.97 and 3.08 |
| Denser code, without the JVM's counters | 3.37 and 3.29 |
| Full object headers, since compact ones align classes on the same sets of the cache | 3.82 and 3.95, two sites each. The engine lost 9% |
| Polls every 80 ms | 3.95 and 3.46, then 3.42 and 3.16. That gains little over 60, and a timer that is 100 ms late counts as a stall |
| Trains every 400 ms, which do not leave early for a look-up | 3.42 and 3.33, and audit 0.43 and 0.30. Look-ups would pay for it |
| Promoting survivors after one collection, or at once | the collector took 0.22 before, and then 0.22 or 0.44 |
| Compiling a method after 200 calls | the quick compiler took 0.18 and 0.19 |

So better code does not help. That fits [the earlier finding](fixed-cost.md) that the loop waits for memory.

## Against 3acf31bf

Whole pacts of each build ran in turn, on five cores of a busy machine, with the options that each ships. Each had 45 tiny sites, and two of the median size without roles, whose means these are.
The hunt came at 5 questions a second, since the old build's process of small sites had seemed saturated at 7. Times are from seconds 40 to 85. This is no surge, so the longer rest should have no part in them.

| ms for a contribution | 3acf31bf | 99a772cb | times cheaper |
| --- | --- | --- | --- |
| **all but the engine's and the compilers' threads** | 15.5, 14.5, 15.0 | 9.3, 9.2, 9.9 | **1.67, 1.57, 1.52** |
| of which the loop | 8.8, 8.6, 8.8 | 5.4, 5.4, 5.3 | 1.6 |
| of which the audit log | 1.6, 1.6, 1.6 | 1.1, 1.2, 1.2 | 1.4 |
| the compilers | 2.6, 2.6, 2.7 | 0.7, 0.7, 0.7 | |
| the engine | 16.1, 15.3, 16.2 | 4.6, 4.7, 5.0 | 3.5, 3.2, 3.2 |
| the whole peer | 34.2, 32.4, 33.8 | 14.5, 14.7, 15.5 | 2.4, 2.2, 2.2 |

In the first pair the old sites drew a new sample of their logs, which is 0.75 of their cost. A peer's anonymous memory went from 882 to 920 MB.
An earlier pair is left out, because we had started the old build without its `AlwaysPreTouch`. Its collector then took 8 ms, which would have flattered us.

## What is left

- Nothing that can be left out costs more than a few hundredths of the loop. Half the probes would save about 0.1 ms, and delay the notice of a stall.
- Every site decodes and checks every plan, and verifies and makes a signature. It cannot take another's word for those.
- **The witnesses' traffic grows when most of a pact is starved.** A note that has no quorum within 400 ms goes to 24 more members. In this pact's surge a site then got 7 or 8 notes a second, where it had got 2, and passed on as many.
  We estimate that at a tenth of its CPU. In the corner it got 2, and profiles of 3,000 sites show few that are passed on, so this was left alone. A note that nobody waits for could be given longer.
