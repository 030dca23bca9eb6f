# The corner again

The corner's surge had become [worse than the release's](the-corner.md#040-against-030), and checks and admission were suspected. Here is every run that was made on a quiet machine to find out, and to time what followed.

Two commits took turns, three times each, on 24 of 32 cores (AMD EPYC): `./muster bench --profile corner --warm-up 15 --seconds 20 --check-at-least 10 --check-seconds 5`.
Each comparison had a fresh machine, so **compare only within a table**. Steal is the share of the processors' time that the host took. CPU ms are for one site and answer. A miss counts as a wait of 20 s.
After every run 500 answers were fetched by their IDs, and none failed.

## What checks and the old admission cost

Both sides are 6b7b54058 with admission off: `Admission.admits` and `mayBeReached` return true, and `favoursLookUps` false. In the second, `CheckTracker.isWanted` is also false and `AnswerInspector.isConfirmed` true. Neither was kept.

| | every step checked | none checked |
| --- | --- | --- |
| steal, % | 0.9, 0.0, 2.6 | 0.1, 0.4, 0.0 |
| first 15 s: missed, of 105 | 0, 0, 0 | 0, 0, 0 |
| p50, s | 6.40, 4.55, 12.07 | 2.11, 1.22, 1.64 |
| p99, s | 11.80, 9.78, 18.77 | 6.22, 3.22, 4.45 |
| healthy rows, % | 100, 100, 99.97 | 100, 100, 100 |
| CPU ms, mean site | 38.6, 34.0, 48.8 | 26.7, 24.1, 26.6 |
| CPU ms, largest site | 38.1, 37.3, 48.0 | 32.2, 27.4, 35.6 |
| steady: missed, of 140 | 0, 0, 0 | 0, 0, 0 |
| p50, s | 1.45, 1.32, 2.53 | 1.21, 1.17, 1.13 |
| p99, s | 3.52, 2.88, 5.27 | 3.11, 2.91, 2.97 |
| healthy rows, % | 100, 100, 100 | 100, 100, 100 |
| CPU ms, mean site | 27.6, 26.1, 34.8 | 23.1, 21.3, 22.8 |
| **surge: answers a second** | 8.90, 10.61, 6.50 | 11.78, 13.30, 12.72 |
| missed, % | 24.4, 14.7, 37.4 | 8.6, 4.5, 5.0 |
| p50, s | 18.04, 17.71, 18.79 | 17.54, 17.31, 17.42 |
| look-ups' p99, s | 8.68, 10.81, 10.78 | 8.77, 6.95, 7.01 |
| healthy rows, % | 96.05, 97.33, 93.65 | 95.66, 97.35, 95.85 |
| MB an answer | 19.0, 18.5, 24.6 | 7.8, 7.5, 7.4 |
| CPU ms, mean site | 28.3, 24.4, 40.8 | 19.5, 17.3, 17.8 |
| CPU ms, largest site | 25.9, 26.4, 29.7 | 19.6, 19.0, 19.7 |
| CPU ms, flooded site | 31.9, 30.9, 37.1 | 27.5, 22.5, 23.7 |
| slow machine busy, % | 95, 96, 97 | 97, 97, 96 |
| the others, % | 79–93, 82–93, 85–96 | 68–83, 70–83, 72–85 |
| wrong, of those checked | 0 of 10, 0 of 10, 0 of 11 | 0 of 13, 0 of 11, 0 of 11 |

- Against the one calm run with checks, they cost 5 to 7 of 24 ms, 10 to 20% of the rate and three fifths of the bytes. The medians would say 30% of the rate, but steal fell on that side.
- **Admission does not seem to be what held the rate down.** Without it there were no 429s, and no more answers than it gave on other hosts, such as the next table's. Passes waited 16 s for a few late sites, and then went without 3 to 6% of the rows or were refused.
- The slow machine is not alone in being full. The others are 68 to 96% busy, so 25 answers a second need half the cost at every site, even with no checks.

## Sampled checks, ticks and fewer replacements

Between the two lie [sampled checks](sampling-checks.md), [ticks and trains](ticks.md) and the first rules on [replacing holders](replacing-holders.md).

| | 6b7b54058 | be95d7347 |
| --- | --- | --- |
| steal, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| first 15 s: missed, of 105 | 0, 0, 0 | 0, 0, 0 |
| p50, s | 2.59, 4.67, 2.84 | 2.39, 5.65, 3.05 |
| p99, s | 6.74, 10.17, 7.37 | 6.42, 10.70, 7.70 |
| healthy rows, % | 100, 100, 100 | 100, 100, 100 |
| CPU ms, mean site | 32.0, 35.0, 32.7 | 29.9, 34.6, 31.2 |
| CPU ms, largest site | 35.0, 36.2, 31.5 | 33.4, 39.1, 44.1 |
| steady: missed, of 140 | 0, 0, 0 | 0, 0, 0 |
| p50, s | 1.28, 1.30, 1.27 | 1.37, 1.37, 1.38 |
| p99, s | 2.79, 3.15, 3.68 | 3.44, 3.32, 3.23 |
| healthy rows, % | 100, 100, 100 | 100, 100, 100 |
| CPU ms, mean site | 23.8, 25.9, 26.0 | 22.9, 23.9, 23.7 |
| **surge: answers a second** | 12.34, 11.50, 11.14 | 12.80, 13.78, 13.38 |
| missed, % | 83.7, 86.1, 84.2 | 81.9, 81.3, 78.9 |
| p50, s | 20, 20, 20 | 20, 20, 20 |
| look-ups' p99, s | 20, 20, 20 | 20, 20, 20 |
| healthy rows, % | 99.72, 99.94, 99.98 | 99.25, 99.90, 99.92 |
| MB an answer | 14.4, 15.3, 16.9 | 10.2, 10.5, 9.0 |
| CPU ms, mean site | 20.1, 21.4, 22.7 | 18.2, 17.6, 17.7 |
| CPU ms, largest site | 22.1, 20.4, 22.2 | 20.3, 20.0, 18.1 |
| CPU ms, flooded site | 27.7, 29.4, 33.4 | 26.9, 26.5, 27.3 |
| slow machine busy, % | 97, 96, 96 | 94, 95, 96 |
| the others, % | 75–90, 78–87, 83–88 | 72–85, 79–86, 74–86 |
| wrong, of those checked | 0 of 16, 0 of 10, 0 of 14 | 0 of 14, 0 of 15, 0 of 15 |

The rate rose by 16% and the CPU fell by 17%, both beyond the old range. That is less than turning checks off had saved. Failovers were no fewer: 46, 51 and 60 before, and 30, 56 and 54 after.
The misses were 429s, but for nine refusals. One site, the first, was 44 to 72% of the late sites that slow passes named.

## One line, cheaper starts, floods and the batch log

Between the two lie [one line](one-line.md), [cheap starts](cheap-starts.md), [floods apart](floods-apart.md), [the batch log](batch-log.md) and [shared writes of notes](notes-share-a-write.md). This host was noisy.

| | be95d7347 | 6127b3894 |
| --- | --- | --- |
| steal, % | 5.1, 1.8, 2.4 | 1.8, 1.7, 0.8 |
| first 15 s: missed, of 105 | 2, 0, 1 | 49, 42, 47 |
| p50, s | 12.07, 6.51, 7.85 | 18.46, 11.27, 18.48 |
| p99, s | 20, 12.94, 15.71 | 20, 20, 20 |
| healthy rows, % | 100, 100, 100 | 95.01, 99.95, 96.00 |
| CPU ms, mean site | 46.0, 37.8, 39.2 | 107.0, 58.6, 87.1 |
| CPU ms, largest site | 53.2, 44.1, 41.5 | 159.8, 118.1, 168.3 |
| steady: missed, of 140 | 0, 0, 0 | 0, 0, 0 |
| p50, s | 1.76, 1.62, 1.82 | 2.51, 1.81, 2.13 |
| p99, s | 3.66, 4.04, 4.32 | 5.22, 4.16, 5.11 |
| healthy rows, % | 100, 100, 100 | 100, 100, 100 |
| CPU ms, mean site | 28.3, 26.3, 27.7 | 26.1, 24.8, 24.3 |
| **surge: answers a second** | 8.26, 9.61, 13.67 | 10.64, 11.08, 15.43 |
| missed, % | 89.6, 88.0, 56.2 | 51.7, 50.8, 35.3 |
| p50, s | 20, 20, 20 | 20, 20, 11.26 |
| look-ups' p99, s | 20, 20, 20 | 7.16, 10.04, 6.33 |
| healthy rows, % | 99.96, 99.89, 98.62 | 99.76, 99.89, 100 |
| MB an answer | 11.5, 10.7, 8.3 | 9.6, 8.5, 9.8 |
| CPU ms, mean site | 25.4, 22.2, 16.7 | 21.2, 20.5, 15.8 |
| CPU ms, largest site | 29.1, 23.5, 20.0 | 23.3, 22.1, 14.4 |
| CPU ms, flooded site | 40.6, 35.9, 21.4 | 31.9, 31.8, 24.9 |
| slow machine busy, % | 91, 91, 95 | 97, 95, 93 |
| the others, % | 65–80, 67–81, 69–84 | 71–81, 75–84, 79–85 |
| wrong, of those checked | 0 of 16, 0 of 11, 0 of 13 | 0 of 11, 0 of 13, 0 of 20 |

- **The first 15 s got much worse**, in all three runs, and the steady waits a little. The largest site used about 0.35 cores where it had used 0.22, for half the answers. The new policy of compiling is the likely cause, but it was not timed alone.
- The surge's median rate rose by 15%, which is inside the old range, and the older commit had more steal. These runs show no gain in rate.
- No look-up was missed, where 37 to 80% had been. The share of all misses fell too, but mostly because a question that is turned away now waits first, so that far fewer are asked.

## Against the release

These runs added `--load hunt --load bench/held-out.sql`. **The loads are not alike:** 0.3.0 (620402e02) commits rarely, and 9ff28a996 every second. Only the latter checks steps. The hunt:

| | 0.3.0 | 9ff28a996 |
| --- | --- | --- |
| steal, % | 0.0, 0.0, 0.0 | 0.0, 0.1, 0.0 |
| first 15 s: missed, of 105 | 0, 0, 0 | 0, 0, 0 |
| p50, s | 1.33, 1.55, 1.33 | 1.67, 2.48, 1.84 |
| p99, s | 3.33, 4.89, 3.58 | 3.94, 6.92, 4.54 |
| healthy rows, % | 100, 100, 100 | 100, 100, 100 |
| CPU ms, mean site | 20.9, 21.6, 20.0 | 25.2, 30.0, 26.1 |
| CPU ms, largest site | 27.0, 34.6, 25.8 | 28.0, 37.5, 32.5 |
| steady: missed, of 140 | 0, 0, 0 | 0, 0, 0 |
| p50, s | 1.24, 1.31, 1.21 | 1.45, 1.61, 1.49 |
| p99, s | 2.90, 2.79, 2.91 | 3.13, 3.81, 3.20 |
| healthy rows, % | 100, 100, 100 | 100, 100, 100 |
| CPU ms, mean site | 17.2, 18.5, 17.0 | 21.4, 24.3, 22.0 |
| **surge: answers a second** | 15.62, 14.60, 16.62 | 12.84, 12.96, 12.91 |
| missed, % | 68.5, 78.3, 0.1 | 18.4, 17.7, 17.9 |
| p50, s | 20, 20, 12.77 | 15.80, 15.15, 17.44 |
| look-ups' p99, s | 20, 20, 3.94 | 6.57, 7.32, 7.06 |
| healthy rows, % | 99.45, 99.42, 99.97 | 99.16, 99.45, 98.21 |
| MB an answer | 5.9, 6.4, 7.5 | 11.0, 11.7, 10.5 |
| CPU ms, mean site | 13.3, 14.9, 13.9 | 18.7, 19.3, 18.8 |
| CPU ms, largest site | 17.0, 17.6, 15.9 | 21.6, 21.0, 21.1 |
| CPU ms, flooded site | 23.5, 24.8, 27.1 | 29.5, 30.4, 30.7 |
| slow machine busy, % | 91, 95, 94 | 95, 94, 95 |
| the others, % | 62–80, 63–81, 68–86 | 76–84, 80–89, 73–85 |
| wrong, of those checked | 0 of 14, 0 of 12, 0 of 13 | 0 of 16, 0 of 10, 0 of 10 |

The held-out shapes, of which only totals were read:

| | 0.3.0 | 9ff28a996 |
| --- | --- | --- |
| steady: missed, of 140 | 0, 0, 0 | 0, 0, 0 |
| p50, s | 1.27, 1.25, 1.25 | 1.35, 1.42, 1.32 |
| p99, s | 8.41, 8.97, 8.89 | 9.01, 8.68, 8.38 |
| healthy rows, % | 100, 100, 100 | 100, 100, 100 |
| CPU ms, mean site | 19.8, 20.6, 19.7 | 25.2, 25.4, 24.9 |
| **surge: answers a second** | 13.33, 13.00, 13.67 | 13.98, 12.92, 13.87 |
| missed, % | 0.9, 45.1, 0.8 | 6.7, 6.0, 9.0 |
| healthy rows, % | 99.995, 99.88, 100 | 99.49, 99.72, 99.58 |
| MB an answer | 5.4, 5.2, 5.2 | 8.1, 7.9, 8.6 |
| CPU ms, mean site | 15.2, 15.4, 14.9 | 16.2, 16.5, 16.8 |
| wrong, of those checked | 0 of 23, 0 of 23, 0 of 19 | 0 of 18, 0 of 18, 0 of 24 |

- **The surge misses every goal.** It gives 13 answers a second for 25, at 19 ms for 7. On the hunt that is 17% under the release's rate, and on the held-out shapes level with it. How much of the gap the frequent commits explain was not measured.
- Misses no longer leap between none and most, and no look-up of the hunt was missed. But they are above the release's good runs, and fewer rows are covered. Of the hunt's misses 54, 51 and 30 were refusals, and the rest 429s.
- The first 15 s have recovered from the table before. A first start takes longer: the pact was ready after 98 to 106 s, against 71 to 83.
- One run had 106 failovers of the kind `seat/stalled`, and the others at most ten. That is not explained.
- **These runs show no gain in rate after be95d7347.** It gave 12.8 to 13.8 on another calm host, and no calm host ran both.

## Ordinary lambdas, lone rows and the earlier ceiling

Between the two lie [lambdas as ordinary classes](nothing-left-to-interpret.md), most of [lone rows](lone-rows.md), [the restart's load](cold-sites-catch-up.md) and [the earlier ceiling](room-for-the-last-steps.md). Each peer's threads were read every two seconds.

| | 4c1af743a | with those |
| --- | --- | --- |
| s for which the 32 cores waited for their host | 14, 2, 21 | 11, 1, 49 |
| first 15 s: p50, s | 1.84, 1.84, 1.71 | 1.63, 1.61, 1.45 |
| steady: p50, s | 1.50, 1.43, 1.63 | 1.35, 1.30, 1.45 |
| p99, s | 3.21, 3.20, 4.09 | 3.51, 3.20, 4.35 |
| CPU ms, mean site | 22.2, 21.9, 26.4 | 20.1, 18.8, 20.3 |
| **surge: answers a second** | 14.69, 13.92, 15.12 | 15.74, 16.09, 14.76 |
| 429s | 193, 78, 79 | 91, 90, 93 |
| refusals | 0, 40, 18 | 2, 9, 13 |
| healthy rows, % | 99.75, 99.14, 99.56 | 99.01, 99.32, 99.27 |
| CPU ms, mean site | 16.8, 18.1, 16.4 | 16.2, 15.8, 17.0 |
| of which the engine | 9.0, 10.0, 9.1 | 9.9, 9.7, 10.2 |
| the event loop | 5.3, 5.6, 4.9 | 4.6, 4.7, 4.9 |
| compilers | 1.4, 1.6, 1.3 | 0.8, 0.8, 0.9 |
| the collector; planning | 0.7; 0.5 | 0.9; 0.4 |
| CPU ms, flooded site | 28.7, 26.2, 27.9 | 27.5, 25.1, 29.4 |
| wrong, of those checked | 0 of 10, 0 of 13, 0 of 14 | 0 of 14, 0 of 10, 0 of 10 |

- The median rate rose by 7%, but the ranges overlap. The steady phase is a tenth cheaper, beyond the old range, and the compilers take two fifths less.
- **The engine got no cheaper here**, though the flooded site's scans had by themselves. More large questions reached their end, which may hide it.
- Refusals fell from 5% at worst to 1.6%, and the rows that are covered by about 0.3%. That is the trade that the earlier ceiling makes.
- About 80 or 90 questions got a 429 whatever the rate, in these runs and in most earlier ones.

## Against the release, again

The method and the unlike loads are [as before](#against-the-release). The cores waited 15 and 22 s for their host in the first pair, and under 4 in the others.

| | the hunt: 0.3.0 | 21c36ed92 | held-out shapes: 0.3.0 | 21c36ed92 |
| --- | --- | --- | --- | --- |
| first 15 s: p99, s | 3.90, 3.50, 3.97 | 3.30, 3.57, 3.70 | | |
| steady: p50, s; none missed | 1.17, 1.26, 1.24 | 1.26, 1.36, 1.25 | 1.28, 1.30, 1.24 | 1.17, 1.23, 1.12 |
| p99, s | 2.70, 2.88, 2.91 | 2.94, 3.34, 3.21 | 8.86, 8.66, 8.95 | 7.94, 7.25, 7.71 |
| CPU ms, mean site | 16.1, 18.2, 16.7 | 18.8, 20.1, 17.9 | 21.2, 21.0, 19.4 | 22.2, 22.3, 21.3 |
| **surge: answers a second** | 16.37, 16.03, 15.91 | 15.55, 15.97, 16.64 | 12.37, 13.25, 15.58 | 15.14, 17.35, 17.86 |
| missed, % | 61.9, 71.0, 0 | 11.3, 11.2, 9.7 | 1.5, 72.2, 0.5 | 5.0, 0.7, 0.7 |
| healthy rows, % | 99.40, 99.46, 99.96 | 99.24, 99.41, 99.49 | 99.96, 99.67, 99.99 | 99.61, 99.98, 99.98 |
| CPU ms, mean site | 13.1, 13.6, 14.5 | 15.8, 15.5, 15.2 | 15.9, 15.9, 14.0 | 15.0, 14.0, 13.7 |
| CPU ms, largest site | 16.2, 15.7, 17.1 | 18.4, 17.9, 17.3 | 26.7, 24.4, 20.2 | 20.4, 19.5, 19.5 |
| CPU ms, flooded site | 26.0, 23.5, 27.2 | 26.0, 26.5, 25.0 | 20.4, 19.3, 17.1 | 15.6, 13.8, 13.3 |
| wrong, of those checked | 0 of 10, 0 of 11, 0 of 15 | 0 of 10, 0 of 14, 0 of 18 | 0 of 20, 0 of 25, 0 of 23 | 0 of 16, 0 of 23, 0 of 22 |

- **On the hunt the rate is level with the release's again**, now with a commit every second and checked steps. On the held-out shapes the median is 31% higher, and each pair is higher, though the ranges overlap. The goals of 25 and 20 are missed.
- The release's best run of the hunt missed nothing and covered 99.96%, at a rate that this code also reaches while it turns 90 questions away. So those 429s, and the rows that go with [the earlier ceiling](room-for-the-last-steps.md), are probably needless there.
- **What stands in the way** is the processors. The slow machine is 94% busy and the others 80 to 90%. Of 16 ms the engine has 10 and the loop 4.7, and [neither profile has a large item left](lone-rows.md). Twenty answers a second need about a fifth less of everything, or fewer rows.

## What checking every step cost

The hunt alone, with `--warm-up 15 --seconds 20`, in turn on one host. No checked answer was wrong, of 5 to 8 in each run.

| | 0.4.0 (4152a8b68) | cdb32c379 |
| --- | --- | --- |
| steady: CPU ms, mean site | 18.5, 17.9, 17.8 | 22.0, 22.0, 20.2 |
| **surge: answers a second** | 15.7, 17.1, 17.5 | 14.3, 13.7, 14.2 |
| missed, % | 11, 8, 7 | 13, 15, 13 |
| CPU ms, mean site | 15.9, 15.4, 14.7 | 18.2, 19.2, 18.7 |

That is a fifth more processor, as the simulator had said, and half as many bytes again.

## A last call, a window and a cheaper question

Another host ran these, with the held-out shapes as a second surge. In the first pair its cores waited 184 and 47 s for it, and in the others under 7. Only the totals of the held-out shapes were read.

| | the hunt: cdb32c379 | 1614ad92a | held-out shapes: cdb32c379 | 1614ad92a |
| --- | --- | --- | --- | --- |
| steady: p50, s; none missed | 1.44, 1.35, 1.39 | **1.75, 1.69, 1.75** | | |
| p99, s | 3.48, 2.99, 3.39 | 3.30, 3.02, 3.40 | | |
| CPU ms, mean site | 24.5, 22.9, 21.1 | 22.0, 20.8, 21.8 | | |
| **surge: answers a second** | 12.6, 13.3, 12.8 | 15.4, 17.1, 16.2 | 9.8, 12.4, 12.5 | 14.8, 15.2, 13.9 |
| missed, % | 29, 15, 28 | 0.8, 0, 0.5 | 35, 22, 14 | 1.2, 1.2, 1.4 |
| 429s | 243, 77, 232 | 0, 0, 0 | 285, 176, 80 | 0, 0, 0 |
| refusals | 9, 37, 8 | 6, 0, 4 | 5, 10, 22 | 10, 10, 10 |
| healthy rows, % | 98.59, 99.16, 99.41 | 99.24, 99.66, 98.94 | 99.64, 99.94, 98.64 | 98.71, 99.77, 98.94 |
| CPU ms, mean site | 20.6, 19.8, 20.8 | 17.0, 15.3, 16.5 | 24.7, 21.1, 21.7 | 17.1, 16.9, 18.6 |
| CPU ms, flooded site | 29.6, 30.6, 31.2 | 24.4, 24.5, 22.8 | 21.4, 17.8, 18.7 | 18.8, 14.8, 20.2 |
| slow machine busy, % | 94, 93, 94 | 90, 93, 95 | 88, 86, 88 | 89, 86, 92 |
| wrong, of those checked | 0 of 6, 6, 5 | 0 of 6, 5, 6 | 0 of 6, 9, 11 | 0 of 8, 7, 6 |

- **The surge gives a quarter more answers, each a fifth cheaper, and turns none away.** The steady phase's cost fell by only 5%, which is inside the old range. So most of the gain is batching, and work that is no longer wasted.
- **The steady median is a third of a second longer.** A question now waits for a keeper's word, and ticks begin sooner. Their shares were not separated.
- Coverage is no better, and 12 ms is missed. The rules for waiting changed again after this commit, by [what 768 sites showed](a-window-at-the-sites.md#what-real-machines-showed).

### Against 0.4.0

The hunt alone, on a third host, with those later rules. Only 60b111a6d checks every step. The cores waited 51 s for their host in the first run of 0.4.0, and under 4 in the others.

| | 0.4.0 (4152a8b68) | 60b111a6d |
| --- | --- | --- |
| steady: p50, s; none missed | 1.56, 1.31, 1.29 | 1.75, 1.64, 1.65 |
| p99, s | 3.44, 2.86, 3.37 | 3.25, 2.94, 3.27 |
| CPU ms, mean site | 20.0, 17.9, 17.6 | 20.3, 19.2, 19.9 |
| **surge: answers a second** | 14.4, 17.4, 17.8 | 16.6, 16.5, 16.8 |
| missed, % | 13, 9, 7 | 0, 0.5, 0.4 |
| healthy rows, % | 98.35, 99.62, 99.63 | 99.92, 99.77, 99.49 |
| CPU ms, mean site | 16.7, 14.2, 14.1 | 15.8, 15.6, 16.1 |
| MB an answer | 10.5, 10.7, 11.2 | 15.9, 16.4, 16.5 |
| wrong, of those checked | 0 of 6, 8, 6 | 0 of 7, 6, 5 |

**An answer still costs a tenth more than in 0.4.0**, and the rate is 5% lower. So about half of what the checks cost has been won back. What is better is that nearly nothing is missed.
