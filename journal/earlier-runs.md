# The benchmarks' earlier runs

[bench/README.md](../bench/README.md) has the method, and the latest figure of each kind.

Each line is one run unless it says otherwise. A p99 is "a miss" when over 1% of questions got no
answer. No checked answer was wrong in any of these runs. The virtual machines' processors differed by
up to a factor of two, and their network used the same cores.

## The present dataflow

### At full size

`--profile hunt --seed 2027 --seconds 120 --surge-seconds 45` at 1c7d7674: 3,000 processes on 125 machines of eight cores. **Every goal for the waits is missed**, and
[the journal](hunt-at-full-size.md) says why. [The report](../bench/results/hunt-3000-1c7d7674.txt) has each shape.

| phase | p50 s | p99 s | missed | answers/s | healthy sites and rows covered | CPU s and MB for an answer |
| --- | --- | --- | --- | --- | --- | --- |
| first 40 s | 16.8 | **a miss** | 99 of 280 | 3.2 | 99.0%, 98.0% | 203, 494 |
| steady | 16.2 | **a miss** | 306 of 840 | 4.1 | 99.8%, 99.6% | 155, 488 |
| surge | | **a miss** | 1,552 of 1,776 | 3.5 | 97.2%, 95.4% | 209, 733 |

All 939 manifests were checked, but **no rows were**: the check was stopped, to use the machines for finding the cause. Three shorter runs on those machines missed 21, 29 and 38% of their steady phases.
`attack` has not run at this size on the present dataflow.

On the same pact, 49 heavy questions were [asked one at a time](../bench/results/heavy-alone-3000.txt). 44 were answered, of which 42 took under 7 s and the others 13 and 15 s. Two were turned away as too expensive within 0.1 s.
**Three failed slowly**: the default policy declined one for the length of its answer, one has over 100,000 rows, and one ran out of time.

[unseen.sql](../bench/unseen.sql) has 15 shapes whose author had seen neither the planner nor the generator. Asked one at a time at 94 sites, 14 took 0.8 to 1.3 s and one 2.6 s. They have not run under load.

### At 188 sites

One run each, on 188 sites and eight machines of eight cores, with `--sites 188 --cell-size 47 --seed 1`, at 16d6bd2b. [The journal](rehearsing-the-surge.md) has four more runs of `attack` on the builds just before it.

| profile and options | phase | p50 s | p99 s | missed | answers/s | healthy covered | CPU s and MB for an answer | rows checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `attack --seconds 60 --surge-seconds 45` | first 40 s | 1.65 | 3.38 | 0 of 280 | 6.6 | 100% | 4.2, 26 | none; 8 in the first of the other runs |
| | steady | 1.52 | **3.33** | 0 of 420 | 6.6 | 100% | 3.2, 26 | |
| | surge | | **a miss** | 732 of 1,483 | 11.1 | **99.2%** | 3.2, 29 | |
| `hunt --flooded-sites 1 --rate 3 --seconds 90 --surge-seconds 0` | first 40 s | 2.40 | 13.2 | 0 of 120 | 2.9 | 100% | | 37, of 37 shapes; none wrong |
| | steady | 2.01 | **14.3** | 0 of 270 | 3.0 | 99.93% | 11.4, 26 | |

In that `hunt`, look-ups had a p99 of 2.7 s, and all but the heavy class 11.7 s. An answer cost each site 60 ms, so the goal of 7 a second would need more than the third of a core that a site has.

### `deep`, against two earlier commits

`taskset -c 0-15 ./muster bench --profile deep --seconds 15 --check-seconds 3`, with `--history-gigabytes 0` where that option exists. The commits took turns, and the three runs of each are in order.
The 16 cores were fully used in every surge, and no question was missed before it.

| | ba52707 | 4ecab805, the first dataflow's last | 99bc3e54 |
| --- | --- | --- | --- |
| first 15 s, p99, s | not reported | 12.2, 11.9, 9.3 | 2.0, 2.1, 2.2 |
| steady p99, s | 1.53, 1.60, 1.65 | 1.78, 1.88, 1.88 | 1.96, 1.77, 1.71 |
| steady, CPU for an answer, s | 1.20, 1.24, 1.20 | 1.54, 1.68, 1.55 | 1.39, 1.30, 1.40 |
| surge, answers a second | 21.4, 20.6, 22.8 | 17.3, 15.9, 15.6 | **12.2, 15.7, 15.4** |
| surge, CPU for an answer, s | 0.74, 0.77, 0.70 | 0.92, 1.00, 1.02 | 1.30, 1.00, 1.02 |
| surge, missed | 0 of 945; 0 of 911; 0 of 1,008 | 9 of 782; 48 of 772; 26 of 732 | **750 of 1,361; 257 of 999; 401 of 1,132** |
| surge, healthy covered | 100%, 99.99%, 100% | 99.70%, 99.86%, 99.78% | **97.2%, 97.8%, 97.6%** |
| rows checked | 21, 19, 17 | none | none |

**The goal was twice the answers a second of ba52707, and the result is 0.7 times.** Against 4ecab805 the steady phase is no slower and a cold start is far quicker, but the surge is worse. Nine tenths of its misses are 429s.
The runs of the two later commits were stopped at a limit of 200 s, after their phases and before their rows had been checked.

### A small `hunt`, the first dataflow against the present one

`taskset -c 28-31 ./muster bench --profile hunt --sites 12 --rate 1 --warm-up 10 --seconds 60 --surge-seconds 0 --check-seconds 3 --check-at-least 4`, beside those runs of `deep`. Three of the 12 sites are flooded.

| steady phase | 4ecab805 | 99bc3e54 |
| --- | --- | --- |
| p50, s | 2.26, 2.63, 2.48 | 1.08, 0.98, 1.06 |
| p99, s | **a miss** each time | 12.7, 10.3, 10.4 |
| missed, of 60 | 5, 5, 6 | 0, 0, 0 |
| CPU for an answer, s | 4.17, 4.19, 4.21 | 2.35, 2.03, 2.47 |
| MB for an answer | 11.3, 12.3, 13.4 | 5.4, 5.3, 5.4 |
| rows checked | 4, 4, 4 | 4, 4, 4 |

### `wide`, the first dataflow against the present one

`taskset -c 16-31 ./muster bench --profile wide --sites 1000 --seconds 90 --burst 0 --check-seconds 4 --check-at-least 10`. That is a third of the profile's sites on half of its cores,
while `deep` ran on the other half. The commits took turns, and the three runs of each are in order. No question was missed, and every healthy site was covered.

| | 4ecab805, the first dataflow | 62fdda24 |
| --- | --- | --- |
| ready, s | 122, 136, 127 | 128, 147, 133 |
| first 20 s, p99, s | 7.41, 4.06, 4.03 | 7.95, 5.36, 7.73 |
| steady p50, s | 1.39, 1.36, 1.37 | **1.57, 1.55, 1.55** |
| steady p99, s (goal 3, at 3,000 sites) | 2.31, 2.47, 2.19 | **2.78, 3.94, 2.60** |
| steady, CPU for an answer, s | 4.10, 3.87, 4.07 | 4.42, 4.53, 4.55 |
| rows checked | 24, 25, 25 | 26, 21, 25 |

**The goal was to be no slower, and it is missed.** The median wait is 13% longer, and an answer takes 11% more CPU. More than the dataflow changed between the two commits, the JVM's options too.
At 3,000 sites each commit was run once, and was stopped at a limit of 420 s before it had printed a report.

### What the checks against a hostile member cost

The goal was at most 5% of an answer's CPU in `deep`. That work cannot be isolated in the history, because it was merged in turn with plan versions, replicas' receipts, scheduling
and three new columns. So these runs compare the commits before and after all of it, with `taskset -c 0-15 ./muster bench --profile deep --seconds 30 --check-seconds 8`, in turn.

| | ba52707, before | 6b2b7e8a, after |
| --- | --- | --- |
| steady, CPU for an answer, s | 1.13, 1.14, 1.17 | 1.40, 1.42, 1.40 |
| surge, CPU for an answer, s | 0.82, 0.78, 0.77 | **1.02, 1.09, 0.99** |
| surge, answers a second | 18.8, 19.9, 20.1 | 15.1, 14.2, 15.6 |
| surge, missed | 0 of 848; 0 of 884; 0 of 887 | 27 of 726; 28 of 685; 16 of 736 |
| rows checked | 71, 68, 73 | 70, 61, 74 |

**Together they added 23% in the steady phase, and 31% in the surge.** One CPU profile of `deep` at f10ba761, with 16 sites, shows what such checks take now. Signatures take 4.0%, digests of rows 3.5%,
the checks on contributions 1.5%, and the policy with its audit log 1.3%. That is about 10% in all, though some of the signatures and digests are older than that work. So the goal is not shown to be met.

### Against postgres_fdw

`bench/compare postgres --rounds 1 --seconds 8` at 717859cb, run twice: the flagship at 1,000 small sites, on 32 cores. **Muster gave 2.9 and 3.3 times the answers a second, against a goal of 10.**
It is no better than [the first dataflow](#against-postgres_fdw-and-the-baseline) was, and its wait is twice as long, though those runs were on another machine.

| | wait, s | answers a second, ten clients | wait with one site stalled, s |
| --- | --- | --- | --- |
| Muster | 0.30, 0.28 | 9.2, 9.7 | 1.25, 0.82 |
| PostgreSQL with postgres_fdw | 1.93, 2.21 | 3.2, 3.0 | no answer in 30 s |

### Large rows

**`./muster chaos large` failed on time** at f10ba761, in one run on 12 cores of a busy machine. That is a quarter of a core for each site, and the mean site sent 5.3 to 7.1 MB.
All three undisturbed questions were refused at their deadline of 30 s. With four peers killed, one was refused at 60 s, and two were answered exactly, in 44 and 47 s.
The same question [took 20 to 23 s](pushed-dataflow.md#large-rows) before peers with less than a core lost the optimising compiler. That is the suspected cause, and it has not been shown.

It failed again on 32 idle cores, at 97afde67. Undisturbed, one question took 25.6 s and two were refused at 30 s. With kills, two took 47 and 58 s, and one was refused at 60 s. Every answer was exact.

## The first dataflow

**Goals that were missed.** 3,000 peers on one 32-core machine, at 2 questions a second, have a p99 of 3.9, 5.4 and 10.9 s against a
goal of 3 (c83d26b, three runs; the worst had a busy host). In simulation the p99 grows 2.4 times from 300 sites to 10,000, against a goal
of 1.5 (790fa76, one seed). In the run that the README quotes (fe71684), every manifest was checked, but the rows of only one answer.

**The baseline** is commit `a61305a`, the first version that answered. It has a
[bug that can give wrong answers](snapshot-race.md) while ingest runs on a starved machine.

| profile and size | commit | phase | p50 s | p99 s | missed | answers/s | healthy covered | rows checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `laptop`, 24 sites, 8 cores | a61305a | steady | 0.77 | 1.08 | 0 | 6.8 | 100% | all 404 |
| | | surge | 0.95 | 1.21 | 0 | 24.5 | 100% | |
| `laptop`, 24 sites, 8 cores of a busy machine | c83d26b | steady | 0.72 | 1.01 | 0 | 6.8 | 100% | 450 |
| | | surge | 0.80 | 1.00 | 0 | 28.8 | 100% | |
| `laptop`, 24 sites, 8 other cores (the middle of [three](#wide-old-against-new)) | 790fa76 | steady | 0.75 | 0.96 | 0 | 6.8 | 100% | 458 |
| | | surge | 0.79 | 0.95 | 0 | 29.3 | 100% | |
| [`attack`, 3,000 sites](../bench/results/attack-3000.txt), 148 machines | fe71684 | steady | 1.69 | 3.00 | 0 of 1,050 | 6.9 | 100.000% | 1 |
| | | surge | 8.76 | 17.6 | 6 of 1,353 | 16.1 | 99.99% | |
| [`attack`, 3,000 sites](../bench/results/attack-3000-third-of-a-core.txt), 125 machines | 5078f2e | steady | 1.98 | 4.25 | 0 of 1,260 | 6.9 | 99.996% | 27 |
| | | surge | 11.7 | **a miss** | 200 of 1,511 | 12.0 | 99.94% | |
| `attack`, 3,000 sites, 125 other machines | 191d44b | steady | 2.10 | 4.90 | 0 of 1,260 | 6.9 | 99.996% | none |
| | | surge | 13.7 | **a miss** | 111 of 1,384 | 13.0 | 99.94% | |
| `attack`, 3,000 sites, 125 other machines | 2c93b53 | steady | 1.99 | 4.02 | 0 of 1,400 | 6.9 | 99.999% | 12 |
| | | surge | 16.3 | **a miss** | 131 of 967 | 11.0 | **99.15%** | |
| `attack`, 1,512 sites, 63 machines | 980cdd3 | steady | 1.72 | 3.54 | 0 of 1,470 | 7.0 | 100.000% | 15 |
| | | surge | 17.4 | **a miss** | 112 of 1,061 | 11.6 | **98.7%** | |
| `attack`, 240 sites, 10 machines | 3bd9c07 | steady | 1.35 | 2.37 | 0 of 840 | 6.9 | 100.000% | 45 |
| `wide`, 3,000 sites, 32 cores (the middle of [three](#wide-old-against-new)) | c83d26b | steady | 1.53 | **5.40** | 0 | 2.0 | 99.996% | 94 |
| | | burst | 38 | 58 | 0 | 2.7 | 99.999% | |
| `wide`, 3,000 sites, 32 cores (the middle of [three](#wide-old-against-new)) | 790fa76 | steady | 1.52 | **4.51** | 0 of 240 | 2.0 | 99.998% | 98 |
| | | burst | 29 | 74 | 0 of 200 | 2.7 | 100.000% | |

- The `attack` runs begin with 40 s of unmeasured load. In that time, on cold peers, the p99 at 3,000 sites was
  14.8 s (2c93b53) and 12.5 s (5078f2e). At 5078f2e, 53 steady answers and 480 in the surge covered under
  99.9% of the healthy sites or of their rows; the least were 99.88% and 98.4%.
- Answers a second include a phase's draining, which one silent peer can stretch by 25 s.
- The run at fe71684 had `--warm-up 40 --seconds 150 --surge-seconds 60 --check-seconds 15`, and printed the time of each
  step. It had 18% more machines than the others, and faster ones, which [probably explains](the-burst.md) most of its gain.
  One steady answer and 32 in the surge covered under 99.9%; the least were 99.89% and 98.3% of the rows.
- Rehearsals at 300 sites, on slower machines and earlier commits, were worse: at best a p99 of 6.5 s
  under churn. Earlier `wide` runs were far worse. [The journal](attack-runs.md) has them all.
- With no questions, a peer in `wide` used 0.3% of a core and 0.9 kB/s (8afb4e9). An idle peer with a process
  to itself takes 225 to 238 MB in a pact of ten (5078f2e); that was not measured in a large one.

The runs below had a 32-core virtual machine to themselves. Its speed still varied from run to run.

## `hunt`, on the first dataflow

12 full-size sites, three of them flooded, on four cores of a shared machine, at f71a2cf. Each is one run. [The journal](hunt.md) has the costliest shapes.

| `./muster bench --profile hunt --sites 12` with | result | rows checked |
| --- | --- | --- |
| [`--load alone:hunt`](../bench/results/hunt-alone-12.txt) | 4 of 86 shapes fail with 422. In the hunt's shares, a question costs 4.1 CPU seconds and 16 MB | all 173 |
| `--seconds 30 --surge-seconds 20` | **missed** 274 of 280 in the first 40 s, 183 of 210 in the steady phase, and 376 of 404 in the surge | 30 |

## `deep`, old against new

`taskset -c 0-15 ./muster bench --profile deep --history-gigabytes 0 --seconds 30 --check-seconds 8`: 48 full-size sites, a third
of a core each, with thin links and churn. The steady phase was halved. The commits took turns, and the three
runs of each are in order.

| | 8db909d | 63ead0b |
| --- | --- | --- |
| steady p99, s (none of 210 missed) | 1.80, 1.71, 1.85 | 1.82, 1.69, 1.90 |
| surge, answers a second | 9.2, 11.0, 9.8 | 19.4, 19.3, 18.4 |
| surge p99, s | **a miss** each time | 17.6, 17.7, 18.3 |
| surge, missed | 1,308 of 1,816; 1,074 of 1,650; 1,476 of 1,960 | 3 of 883; 3 of 864; 2 of 819 |
| surge, healthy covered | **98.6%, 99.3%, 99.1%** | 99.96%, 99.91%, **99.82%** |
| surge, CPU for an answer, s | 1.41, 1.21, 1.44 | 0.80, 0.81, 0.84 |
| cold warm-up, missed of 105 | 1, 0, 1 | **20, 19, 21** |
| cold warm-up, p50, s | 15.9, 12.0, 15.7 | 2.7, 2.5, 1.7 |
| rows checked | 65, 71, 58 | 73, 62, 70 |

Most of the old misses are 429s. In the unmeasured first 15 s the new commit is quicker, but misses a fifth.
At half that size such misses were [needless 429s, and are gone](needless-429s.md).

With its phases whole, `deep` was run once, at 3598f47. Steady: p99 1.58 s, and 1 of 420 had no reply. Surge:
p99 15.8 s, 24.4 answers a second, none of 1,072 missed, 100% covered.

## `wide`, old against new

`./muster bench --profile wide --check-seconds 4`: 3,000 small sites on 32 cores, the whole profile. The commits took
turns, and the three runs of each are in order.

| | 23b84df | 790fa76 |
| --- | --- | --- |
| ready, s (target 180) | 95, 86, 89 | 97, 98, 120 |
| steady p50, s | 1.58, 1.67, 1.67 | 1.52, 1.52, 1.52 |
| steady p99, s (target 3) | **4.91, 5.46, 6.80** | **3.88, 4.51, 4.88** |
| steady, worst, s | 7.4, 6.0, 8.6 | 4.0, 5.6, 6.0 |
| steady, over 3 s, of 240 | 19, 36, 38 | 15, 20, 28 |
| steady, healthy covered | 100.000%, 99.999%, 99.997% | 99.999%, 99.998%, 99.996% |
| the same, in the worst answer | 99.89%, 99.97%, 99.59% | 99.86%, 99.83%, 99.86% |
| steady, CPU for an answer, s | 10.7, 11.4, 11.3 | 10.7, 11.0, 10.8 |
| burst p50, s | 33, 31, 33 | 31, 29, 32 |
| burst p99, s | 44, 73, 74 | 74, 74, 73 |
| rows checked | 109, 98, 105 | 97, 98, 97 |
| the cores' wait for their host, s | 21, 17, 9 | 13, 7, 49 |

No question was missed, in the warm-up, the steady phase or the burst.

The same again, after one more change, to [a root that was cut off](healing.md#a-root-that-was-itself-cut-off):

| | 23b84df | c83d26b |
| --- | --- | --- |
| ready, s | 113, 75, 89 | 94, 130, 111 |
| steady p50, s | 1.70, 1.54, 1.69 | 1.53, 1.82, 1.53 |
| steady p99, s | **5.17, 4.30, 5.59** | **3.94, 10.85, 5.40** |
| steady, healthy covered | 99.997%, 100.000%, 100.000% | 100.000%, 99.990%, 99.996% |
| burst p50, s | 34, 28, 35 | 33, 53, 38 |
| rows checked | 107, 100, 98 | 100, 99, 94 |
| the cores' wait for their host, s | 150, 2, 26 | 11, 287, 34 |

None was missed in the steady phase or the burst.

**The steady p99 misses its target.** With [bridges and rounds that start ahead](bridges.md) it was a second lower in the
first set. **The second set shows no gain**, and its median run took a tenth more CPU. Its worst run had the busiest host. The slowest questions
follow the join, a restart, or the loss of 150 sites at once. The new code took longer to get ready in five pairs of six; we do not know why.

`wide` needs two thirds of the 32 cores, so it feels any that are taken away. [The journal](after-a-fault.md#at-full-size)
has the earlier runs, some far worse.

Sites in one process share the parsing of a query and the check of its signature. A site on its own machine
pays for those itself.

`laptop` on 8 cores followed each of those runs. At 790fa76: steady p99 0.96, 0.97 and 0.93 s; surge p99 0.95, 0.96 and 0.97 s at
29.2 to 29.5 answers a second. At 23b84df: 0.95, 0.95 and 0.93 s; 0.95, 0.97 and 0.95 s at 29.3 to 29.9. None was missed, and all
healthy sites were covered.

## History, and the cost of being spread out

`bench/compare history` at df8238e: 48 full-size sites, one of which holds 1.3 or 50.2 GB. Three turns each;
the target is 1.2 times. [The journal](long-history.md) has each turn, and what does grow.

| median wait (range) | 1.3 GB | 50.2 GB | times |
| --- | --- | --- | --- |
| flagship | 180 ms (142 to 246) | 166 ms (128 to 238) | 0.92 |
| flagship after a new batch, which reads the store | 234 ms (196 to 303) | 244 ms (214 to 300) | 1.04 |
| first flagship after a cold start | 1.41 s (1.23 to 1.41) | 1.39 s (1.20 to 1.92) | 0.99 |
| look-up | 64 ms (54 to 87) | 78 ms (50 to 106) | **1.22** |

`bench/compare pooled` at 8db909d, three runs of three rounds: 48 full-size sites spend 0.97 to 1.29 s of CPU on
a flagship, and one DuckDB 1.27 to 2.12 s. That is 0.59 to 0.92 times, against a target of 2. Twelve sites on a
busy machine spent 1.33 to 1.47 times, at an earlier commit.

## Against postgres_fdw and the baseline

The flagship at 1,000 small sites, with logs standing still. The three took turns, in three runs of
`bench/compare postgres --rounds 1 --seconds 8 --baseline CHECKOUT`.

| | wait, s | answers a second, ten clients | wait with one site stalled, s |
| --- | --- | --- | --- |
| Muster, 8db909d | 0.15, 0.13, 0.12 | 10.9, 7.8, 14.1 | 1.14, 1.14, 1.14 |
| the baseline, a61305a | 0.24, 0.29, 0.20 | 4.6, 3.8, 5.9 | 0.70, 1.33, 0.86 |
| PostgreSQL with postgres_fdw | 2.15, 1.77, 1.76 | 2.7, 2.6, 3.4 | no answer in 30 s |

## Simulated growth, from 300 to 10,000 sites

These figures are of the first dataflow. The present one is [as fast up to 3,000 simulated sites](pushed-dataflow.md#old-against-new-simulated).
At 10,000 it is slower. [One short run](growth.md#cells-that-reopen) gave a p50 of 3.5 s and a p99 of 8.9 s, which is 3.7 times the p99 at 300 sites.

**The p99 misses its goal.** It should grow at most 1.5 times. It grew 2.2 times, from 2.1 s to 4.6 s, and 2.4 times in one later run.
The busiest peer's bytes meet theirs: they grow 3.8 times, where √N grows 5.8 times.

`./muster simulate growth --sites N --seed S`, for seeds 1 and 2, at 0add40b with the change of 0a49f12. The
load is the attack's, without its mass loss: full-size sites, 7 queries a second, 5% churn a minute. Each run has 840
queries, or 525 at 10,000 sites (`--seconds 75`), so a p99 is good to about 0.3 s. None was missed.
[Simulation](../docs/simulation.md) says what is left out.

| sites | cells | p50, s | p99, s | p99 before, s | busiest peer, one flagship question | the same ÷ √N |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | 16 | 1.35, 1.35 | 2.12, 2.11 | 2.48 | 8.3 MB | 479 kB |
| 1,000 | 32 | 1.52, 1.54 | 2.39, 2.40 | 2.6 | 13.6 MB | 429 kB |
| 3,000 | 64 | 1.76, 1.76 | 3.40, 3.33 | 4.50 | 19.6 MB | 357 kB |
| 10,000 | 128 | 2.54, 2.57 | 4.60, 4.62 | 6.42 | 31.3 MB | 313 kB |

At 790fa76, seed 1 gave a p99 of 2.18 s at 300 sites, 3.30 s at 3,000 and **5.26 s** at 10,000: 2.4 times.
Just before [bridges](bridges.md) and [healing](healing.md), at 23b84df, that seed gave 4.60 s at 10,000. So they may have made it worse; it is one run.

Since then, answers are [spread over the whole pact](spreading-answers.md), which adds about 0.24 s to the median at 3,000 sites, and 0.4 to 0.6 s to the p99.

Bytes are seed 1's, in and out together, without the manifest. *Before* is seed 1 without the changes in
[the journal](growth.md): at 8db909d, but at 3f4ba30 for 1,000 sites and cd98e21 for 10,000.

The model of these runs was harsher than the engine. It charged 110 ns a row for merging and reducing, against a
measured 50 to 70. It charged for a split that is free up to 64 partitions. And its flagship had one stage
more than the real plan, which it lost in 9be7ef61. With 65 ns and the other two put right, seed 1 gave a p99 of 1.85 s at 300 sites and
3.76 s at 10,000 (419 queries): 2.0 times, and still a miss.

The number of hops is the same at every size. What grows is a cell's merge, and the chance of meeting a
failure. Of two-second queries, about 2% lose an aggregator at 300 sites, 8% at 3,000 and 15% at 10,000. So the
p99 is a query that meets one stalled site in the small pact, and in the large one that loses an aggregator
before its blocks are out, or two in a row.

## The corner before checked steps

`--profile corner`, on 24 of 32 cores of a quiet machine. The peers of 3acf31bf and ff7a0a47 took turns, three times each. The rows of 15 and 30 answers were checked in each run, and none was wrong.
**Every goal is met but that of the surge's look-ups.** There is little to spare, and on a busy host [the surge fails](the-corner.md#against-the-release).

| | 3acf31bf | ff7a0a47 | goal |
| --- | --- | --- | --- |
| first 40 s: missed, of 280 | 36, 69, 49 | 0, 0, 0 | 0 |
| steady: missed, of 560 | 40, 152, 97 | 0, 0, 0 | |
| steady: p50, s | 15.3, 15.4, 15.4 | 1.4, 1.3, 1.3 | |
| steady: p99 but for the heavy class, s | a miss | 4.0, 3.6, 3.6 | 5 |
| steady: the heavy class's p99, s | a miss | 3.1, 3.8, 3.5 | 20 |
| steady: healthy rows covered, % | 92.4, 96.4, 93.0 | 99.95, 100, 100 | 99.9 |
| steady: CPU ms at the mean site for an answer | 40, 43, 43 | 18, 16, 16 | |
| surge: answers a second | 6.3, 5.9, 5.2 | 15.9, 16.9, 17.3 | |
| surge: missed, % | 90, 89, 92 | 0.8, 0.4, 0.5 | under 1 |
| surge: p99, s | a miss | 19.4, 16.9, 17.1 | 20 |
| surge: the look-ups' p99, s | a miss | **5.0, 5.8, 4.9** | 3 |
| surge: healthy rows covered, % | 95.1, 95.0, 95.1 | 99.96, 100.00, 99.99 | 99.9 |
| steady: resident MB of the mean peer | 997, 991, 996 | **1,072, 1,072, 1,074** | |

The further aim of 25 answers a second is missed, since the slow machine's processors are full.

## The hunt on many machines, with a sample of the steps checked

`--profile hunt --seed 2027 --surge-seconds 45`, with tracing on, once at each size. The virtual machines have eight cores and 24 sites each, and their hosts took up to half of a few machines' time.
**The waits and the surge miss their goals**, and [the journal](where-the-time-goes.md#what-still-stands-in-the-way) says why. The later code ran only at 1,410 sites.
There one very slow machine started its sites, 1.7% of all, in the middle of the load. That explains most of the missing coverage, and 85% of the long steady waits.

| run | phase | p50 s | p99 s | missed | answers/s | healthy rows covered | CPU s and MB for an answer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [1,410 sites](../bench/results/hunt-1410-d69f61f9.txt), d69f61f9c | first 40 s | 4.3 | 11.5 | 0 of 280 | 6.3 | **98.33%** | 31, 180 |
| | steady, 90 s | **16.8** | **a miss** | 26 of 630 | 5.6 | **98.16%** | 34, 207 |
| | surge | 18.8 | **a miss** | 210 of 600 | **6.1** | **97.92%** | 39, 265 |
| [3,000 sites](../bench/results/hunt-3000-9ff28a99.txt), 9ff28a996 | first 40 s | 8.0 | 19.5 | **1** of 280 | 6.0 | 100.00% | 73, 392 |
| | steady, 120 s | 5.4 | **18.2** | 5 of 840 | 6.4 | 99.97% | 62, 380 |
| | surge | 18.7 | **a miss** | 240 of 616 | **6.2** | **99.66%** | 86, 582 |
| its [held-out shapes](../bench/results/held-out-3000-9ff28a99.txt) | steady | 6.4 | **a miss** | 37 of 840 | 5.8 | 99.98% | 71, 236 |
| | surge | 17.2 | **a miss** | 229 of 714 | 7.5 | 99.93% | 66, 285 |

Every manifest was checked, and the rows of 24 and 23 answers of the hunts. **The held-out shapes had no rows checked, so that load counts as failed.**

In [a further surge](../bench/results/cut-1410-d69f61f9.txt) at 1,410 sites, six of 59 machines were cut off for 20 s and two of them destroyed, after three had been lost before. None of 1,842 IDs was lost, and within 30 s of the healing the rate was above the first surge's.
It missed 505 of 1,073 questions. **It too had its manifests checked but no rows, and counts as failed.**
