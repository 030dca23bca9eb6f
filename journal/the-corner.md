# The hunt's worst corner on one machine

## The problem

[The hunt failed at full size](hunt-at-full-size.md), and never on one machine. A script around `--profile hunt` brought the failure out, by putting the largest site and a flooded one
on cores that busy loops slowed. It took 8.5 minutes, of which 221 s went on loading the reference, and it checked nine answers.

## The machines

`--profile corner` keeps the script's layout, speed, seed and loops. It pins each peer from its start with `taskset`, where the script did so within half a second.
Both ran once with the peers of 3acf31bf, on two quiet machines of one kind, with 32 cores.

| | missed in the first 40 s | missed in the steady phase | steady p50 | the slow machine's speed, and its use in the steady phase |
| --- | --- | --- | --- | --- |
| the script | 38 of 280 | 29 of 560 | 15.3 s | 0.60, 83% |
| the profile, whose peers had no startup cache in this run | 108 of 280 | 103 of 560 | 15.4 s | 0.60, 97% |

**On another machine the script had missed 57%.** The queue stands at the deadline, so the share of misses swings widely, and one run each does not show that the two agree on it.
The script counts the CPU of the peers that are alive at a phase's end, and the profile counts idle time. In the profile's run the flooded site was in only 131 of 457
steady answers, so the report gives coverage beside CPU.

## The peers of 0.2.0

These are all the runs, each on a quiet machine of 32 cores. The slow machine's speed was 0.60 in all. Each checked the rows of 60 answers, and **none was wrong**.

| machine, peers | missed in the first 40 s | steady: missed of 560 | p99 | sites and rows covered | CPU ms for an answer: median, flooded | surge, answers/s | the run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A, 8926be44 | 115 | 308 | 20.0 s | 99.57%, 98.97% | 40, 229 | 4.94 | 347 s |
| B, 3acf31bf | 90 | 268 | 20.0 s | 99.51%, 98.82% | 32, 163 | 5.07 | 364 s |
| B, next, d243a0eb | 132 | 422 | 38.4 s | 98.68%, 97.10% | 78, 178 | 1.93 | 365 s |
| C, de104d2c | 153 | 316 | 20.0 s | 99.50%, 98.73% | 45, 228 | 5.90 | 363 s |

**All three missed more than the one run of 3acf31bf**, and spent 3.8, 7.0 and 3.9 CPU seconds on a steady answer, against 3.3. That need not be dearer work: a site used 0.14 to 0.15 cores in all four, and
fewer answers share it. The cause was not sought, nor that of the worst run. In the steady phase, 133, 33 and 125 plans fell back to DuckDB for `heap_full`, and about 600 for `ties`.

With a startup cache, 3acf31bf missed 48% here, which is near the script's 57% and far from the 18% above.

## Following the bottleneck

Each line is one run on a fresh virtual machine. *Stolen* is how long its processors waited for the host's, of about 5,000 s that they ran. That varies more than most changes gain,
and probably explains the spread above. The new memory accounts do not: a flooded site alone spends as long in DuckDB at 3acf31bf, which did not count its fallbacks.

| build | stolen, s | first 40 s missed | steady missed; p99 but heavy | CPU ms an answer: median, largest, flooded | slow machine busy | surge, answers/s |
| --- | --- | --- | --- | --- | --- | --- |
| 495066fc: sorted minutes, first kernels | 2,068 | 64% | 58% | 72, 86, 106 | 97% | 3.3 |
| 7dbd1be0: one admission rule, no DuckDB in plans | 156 | 48% | none; 6.6 s | 29, 35, 58 | 92% | 7.4 |
| efb679ad: more kernels, cheaper planning | 7 | 35% | none; 4.5 s | 22, 28, 44 | 75% | 9.0 |
| 6ba42f26 on `held-out.sql`, with no rows checked | 876 | 68% | 8% | 27, 50, 40 | 96% | 7.3 |

The first three had 60 answers checked, and none wrong. **The bottleneck has moved from the engine to what every site pays.** Of the median site's 22 ms, its own stage is about 5.
The rest is [the loop, the audit log, compiling](fixed-cost.md) and roles, and twelve sites pay that on the slow machine. In the first 40 s everything costs twice as much.
In the surge that machine stayed at 83%, while the flooded site got 0.34 of a core in two builds. So one worker's share of a contended machine may be the next limit, which was not tested.
Most of the steady phase's lost coverage is one newcomer, which the roster named late, and restarted peers that were not ready.

## The reference

| loading | 6 sites on 6 busy cores | 72 sites on 32 cores |
| --- | --- | --- |
| an appender for each thread, into a database file | 36 s | 221 s |
| the same in memory, with numbers for sites | 23 s | stopped at 90 s, with 3.5 cores in use |
| **a table function, in memory** | 9 s | **9 s** |

We blamed compression first. But the threads waited in the appender's flush, whereas DuckDB calls a table function on all its threads.
Loading during the phases was not tried, as it would take from the peers. Sixty answers are checked in 31 s, and the run took 315 s from the peers' start.
It called four answers wrong, and those that we read were `SELECT *`, for which the new tables had their columns in another order. `RecipesTest` caught that too.
With the order mended, six small sites with a week of history had none wrong of 120.

## The harder cases

`--thin-victim` and `--history-everywhere` have run only on those six sites. A flooded site's week has no flood. The reference loads the last day of it, since the hunt looks no further back.

## Before and after the kernels

`--profile corner`, on 24 of 32 cores of a quiet machine: three runs of each build, in turn. Each checked the rows of 60 answers, and none was wrong. 619b4953 is the last build before the kernels.
**The steady wait meets its goal. The first 40 s, the surge and the coverage do not.** A busy host makes all of these much worse, as [an earlier section](#following-the-bottleneck) shows.

| | c7c249f1 | 619b4953 | goal |
| --- | --- | --- | --- |
| first 40 s: missed, of 280 | **32, 51**, 0 | 51, 47, 100 | 0 |
| steady: missed, of 560 | 0, 0, 0 | 71, 222, 296 | 0 |
| steady: p99, s | 3.4, 4.1, 3.9 | a miss | 5 |
| steady: healthy sites covered, % | **99.8, 99.8, 99.8** | 96.4, 99.2, 99.5 | 99.9 |
| steady: their rows, % | **99.5, 99.4, 99.4** | 92.0, 98.0, 98.8 | 99.9 |
| steady: CPU ms at the mean site for an answer | 21, 23, 22 | 40, 44, 52 | |
| surge: answers a second | 11.7, 12.3, 11.3 | 6.1, 5.9, 5.4 | 25 |
| surge: missed, % | **76, 75, 77** | 90, 90, 92 | under 1 |

One run of 6ba42f26 with `--load bench/held-out.sql`, on a busy host, **missed 8% of the steady phase**, and 68% of the first 40 s. It checked no rows.

At 2fb146a8, with compiling ahead and quicker newcomers, two runs missed nothing before the surge and covered every healthy site. The surge then gave 16.2 answers a second with few misses, and 13.8 with about 73%.
So the pact is at the edge: once the first questions are turned away, their analysts ask again at once, and each 429 is another miss. Our command cut both reports short, and lost the surge's totals.

## Against the release

[The benchmarks](../bench/README.md#the-corner-at-72-sites) have three alternating runs of 3acf31bf and ff7a0a47. The surge gives 2.8 times the answers, with no 429.

- **Of its 16 misses, 12 were questions to which the asked peer gave no reply.** Where we traced those in earlier runs, that peer had been stalled. The other four were refusals.
- **Look-ups miss their 3 s in two ways.** The burst's first 50 are bound by the slow machine's processors. Later ones wait 3 s for a site that has just stalled, as a small pact owes it.
- **The margin is about a tenth.** At 15.3 answers a second, on a somewhat noisy host, 1.2% missed. At 9 to 11, before the throttle, 63 to 80% did.
- **The release missed 7 to 27% of the steady phase here**, and up to 57% on other hosts. Its steady answers lacked 4 to 8% of the healthy rows.

A test of real cuts and lost machines at 3,000 sites was to follow a corner that passes. The look-ups do not, so it has not been made.

## 0.4.0 against 0.3.0

620402e02 and 37ee7da48 took turns, three times each, on a quiet machine: `--profile corner --warm-up 15 --seconds 20 --load hunt --load bench/held-out.sql`. Both committed rarely, as 0.3.0 does. None of 217 checked answers was wrong, and no steady question was missed.

| surge | 0.3.0 | 37ee7da48 |
| --- | --- | --- |
| the hunt: answers a second | 14.7, 16.3, 16.1 | 13.5, 16.2, 15.3 |
| missed, % | 56, 0.2, 0.1 | **76, 72, 74** |
| healthy rows covered, % | 99.19, 99.96, 99.99 | **99.85, 99.42, 99.83** |
| CPU ms for a site and answer | 14.6, 13.6, 14.3 | **19.1, 16.2, 16.9** |
| held-out shapes: answers a second | 16.1, 15.9, 15.1 | **13.3, 13.2, 13.9** |
| missed, % | 0, 0.1, 0.1 | **70, 68, 51** |
| healthy rows covered, % | 100, 99.99, 100 | **99.41, 99.52, 99.70** |
| CPU ms for a site and answer | 13.3, 13.5, 14.2 | **17.5, 18.0, 17.2** |

**The surge is worse than the release's.** An analyst who gets a 429 asks again within a second, so the share of misses jumps once any are turned away.
Two causes are likely, and were not measured apart: checked steps double an answer's bytes, and [pacing and trains were deleted](one-queue.md) while the admission that was tuned with them has stayed.
