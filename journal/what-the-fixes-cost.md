# What the later fixes cost in the corner

361 commits, with a round of [bug fixes](bugs/README.md), lie between 6c7137c4 and fc13cff5. [An earlier entry](cost-of-the-fixes.md) measures the fixes for the review.
**The surge gives 2% fewer answers a second by the medians, and 5% by the means. One run of three after the fixes missed two steady goals**, which all three before them met.

## The method

`./muster bench --profile corner` ran [72 sites](../bench/README.md#the-corner) on 24 of the 32 cores of a virtual machine (AMD EPYC, 128 GiB) with no other work, on a shared host.
Each commit was built beforehand with Temurin 25, and ran its own load and check. They took turns, the older first, three times each, with no run to warm up.
These are all the runs, in order. In each, the slow machine's speed was 0.60, none of 60 checked answers was wrong, all of 500 fetches by ID succeeded, and no plan fell back to DuckDB.

## The runs

Bold figures miss their goal.

| | 6c7137c4 | fc13cff5 | goal |
| --- | --- | --- | --- |
| ready after, s | 90, 79, 76 | 75, 78, 72 | |
| first 40 s: missed, of 280 | 0, 0, 0 | 0, 0, 0 | 0 |
| first 40 s: p50, s | 1.25, 1.27, 1.33 | 1.32, 1.30, 1.27 | |
| first 40 s: p99, s | 2.78, 2.91, 3.13 | 3.61, 3.42, 3.60 | |
| steady: missed, of 560 | 0, 0, 0 | 0, 0, 0 | |
| steady: p50, s | 1.31, 1.31, 1.37 | 1.36, 1.50, 1.25 | |
| steady: p99 but for the heavy class, s | 4.11, 3.71, 4.03 | 4.34, **5.93**, 3.51 | 5 |
| steady: the heavy class's p99, s | 3.98, 3.86, 3.73 | 3.56, 5.71, 3.64 | 20 |
| steady: the look-ups' p99, s | 1.58, 1.74, 2.13 | 2.79, 2.67, 1.86 | |
| steady: healthy rows covered, % | 100, 100, 99.992 | 100, **99.862**, 100 | 99.9 |
| steady: CPU ms at the mean site for an answer | 16.3, 16.7, 16.9 | 17.0, 18.8, 16.8 | |
| steady: resident MB of the mean peer | 1,069, 1,074, 1,071 | 1,076, 1,078, 1,076 | |
| surge: answers a second | 17.63, 16.50, 16.62 | 16.44, 15.45, 16.28 | |
| surge: missed | 4 of 944, 8 of 893, 8 of 893 | 6 of 873, 7 of 825, 7 of 870 | under 1% |
| surge: refusals among those (the rest got no reply) | 1, 3, 3 | 2, 3, 4 | |
| surge: p50, s | 11.98, 12.64, 12.75 | 13.45, 14.11, 13.24 | |
| surge: p99, s | 16.60, 18.91, 19.07 | 18.50, 19.62, 18.79 | 20 |
| surge: the look-ups' p99, s | **4.61, 5.37, 5.05** | **5.18, 5.08, 4.92** | 3 |
| surge: healthy rows covered, % | 99.970, 99.996, 99.996 | 99.992, 99.981, 99.996 | 99.9 |
| surge: CPU ms at the mean site for an answer | 12.7, 13.7, 13.7 | 13.9, 15.0, 14.2 | |
| the whole run, s | 395, 346, 340 | 380, 349, 341 | |
| the whole run: CPU s | 5,385, 4,984, 4,806 | 5,090, 5,203, 4,972 | |
| stolen: the processors' wait for the host's, s | 5.6, 4.8, 2.6 | 8.0, 9.8, 3.2 | |

## What they show

- **The surge is probably a few percent dearer.** Every run after the fixes gave fewer answers a second than any before. By the medians, an answer takes 4% more CPU and waits 6% longer.
  The older commit's own rates differ by 7%, and the newer always ran second, with a little more stolen time. So three runs do not settle the size.
- **The tail of the first 40 s is longer in every run**: a p99 of 3.6 s for 2.9, by the medians.
- **The steady phase is unsettled.** The newer commit had both the worst p99 of the six and the best. Its look-ups' p99 was higher in two runs of three.

The cause of the bad second run was not sought, no cost was traced to a fix, and nothing was tuned. The load's logs are synthetic, so this does not measure the parsing of real ones.

## At 1113ea564

The same method, with 6c7137c4 run afresh. **The surge collapsed in all three runs of 6c7137c4, and in one of three of 1113ea564.**
In each run, none of 60 checked answers was wrong, all of 500 fetches by ID succeeded, and the slow machine's speed was 0.59 to 0.60.
One plan fell back to DuckDB (`rows_on_disk`), in the older commit's third surge. These are all the runs, in order. Bold figures miss their goal.

| | 6c7137c4 | 1113ea564 | goal |
| --- | --- | --- | --- |
| first 40 s: missed, of 280 | 0, 0, 0 | 0, 0, 0 | 0 |
| first 40 s: p50, s | 2.28, 1.37, 1.73 | 1.31, 1.55, 1.36 | |
| first 40 s: p99, s | 10.61, 3.00, 5.88 | 2.98, 5.59, 3.69 | |
| steady: missed, of 560 | 0, 0, 0 | 0, 0, 0 | |
| steady: p50, s | 1.56, 1.41, 1.77 | 1.31, 1.51, 1.37 | |
| steady: p99 but for the heavy class, s | **8.25**, 3.97, **9.85** | 3.36, **5.69**, 4.93 | 5 |
| steady: healthy rows covered, % | 99.96, 99.94, **99.70** | 100.00, 99.98, 100.00 | 99.9 |
| steady: CPU ms at the mean site for an answer | 18.7, 18.8, 23.2 | 16.3, 19.4, 18.0 | |
| surge: answers a second | 12.67, 13.36, 11.53 | 17.99, 12.62, 15.11 | |
| surge: missed | **2,485 of 3,151, 1,978 of 2,653, 2,854 of 3,433** | 6 of 954, **1,990 of 2,660**, 6 of 833 | under 1% |
| surge: p50, s | 20.00, 20.00, 20.00 | 11.88, 20.00, 14.16 | |
| surge: p99, s (20.00 is a miss) | **20.00, 20.00, 20.00** | 16.45, **20.00**, 19.30 | 20 |
| surge: healthy rows covered, % | **99.74, 99.52**, 99.96 | 100.00, **99.45**, 99.92 | 99.9 |
| surge: CPU ms at the mean site for an answer | 14.9, 15.4, 18.8 | 13.3, 16.2, 15.5 | |
| the whole run, s | 410, 359, 345 | 381, 351, 352 | |
| the whole run: CPU s | 5,610, 5,268, 5,242 | 5,135, 5,369, 5,317 | |
| stolen: the processors' wait for the host's, s | 557.4, 63.0, 11.2 | 14.5, 20.7, 2.7 | |

Only the end of each report was kept. It lacks the time to be ready, memory, refusals, and the p99 of the heavy class and of the look-ups, so the goals for those two were not checked.

**These runs show neither a gain nor a cost.** The median surge gives 15.11 answers a second for 12.67, but the same older commit gave 16.62 above, and missed under 1%.
A busier host is the likely cause, and the older commit had more time stolen in every pair. Stolen time does not explain it all: the worst surge came in a run with only 11.2 s.
