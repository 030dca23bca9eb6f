# Where the time goes

## The question

The hunt last ran at 3,000 sites before [one commit log](commit-log.md), [the site's queue](one-queue.md) and [checked steps](checking-steps.md), and never with a record of its steps.
**At full size, when does each step of a question end, what do the machines do meanwhile, and why are the last sites last?**
One host holds 72 sites in two cells. It cannot show the slowest of 125 unequal machines, 64 cells, or two starts a second.
A site needs a third of a core, so the smallest cluster is 125 machines of eight cores, and one for the clients.

## The prediction

The simulator needs a quarter of an hour for 3,000 sites, so this is of 752: `simulate hunt --sites 752 --seconds 30 --surge-seconds 25 --commit-millis 500`, at 6b7b54058.

| | first phase | steady | surge |
| --- | --- | --- | --- |
| p50 and p99 but for the heavy, s | 6.0, 10.8 | 2.5, 7.9 | a miss |
| answers a second; missed | | 6.4; 0 | 7.5; 88% |
| CPU ms for a site and answer | 41.7 | 28.8 | 30.1 |
| the median machine's idle time, % | 23 | 26 | 13 |

I expect 3,000 real sites to be worse: a steady p50 of 5 s with some misses, 7 answers a second in the surge, and a tail that the fullest few machines set.

## The answer: 90% of the sites take 0.9 s, and the last takes 5.9

This is [one run](../bench/results/hunt-3000-bb053481.txt) of `--profile hunt --seed 2027` at bb0534819, with the usual phases of 40, 180 and 90 s. [Its whole timeline](../bench/results/hunt-3000-bb053481-timeline.md) has more rows.
It is **much worse than predicted, and than [the last run](does-the-corner-predict.md)**, which had rare commits and no checked steps ([its report](../bench/results/hunt-3000.txt)). None of 54 answers whose rows were checked was wrong, and 500 IDs gave the same bytes.
The machines were virtual, and their speeds differed by a factor of 1.2 between the 10th and the 90th percentile of a fixed piece of work, in the surge 1.3.

| | first 40 s | steady | surge | the limit | at 71595edc |
| --- | --- | --- | --- | --- | --- |
| p50, s | 18.4 | **13.7** | a miss | 1.1 | 3.7 |
| missed, % | 45 | **37** | 95 | 0 | 0.2 |
| answers a second | 3.5 | 4.1 | **5.9** | 16; 170 by CPU alone | 5.2 |
| CPU ms for a site and answer | 60 | 48 | 30 | 2 | 21 |
| MB for an answer | 1,581 | 1,317 | 656 | 330 | 351 |
| healthy rows covered, % | 99.97 | 99.50 | 99.55 | 100 | 99.95 |

The last column is of that run's steady phase, but for the surge's rate.

**The limits are counted, not measured.**

- **The wait** is the round trips of this protocol, with nothing computed. They take 30 to 250 ms, and 140 on average. To the root and back is one, the farthest site by way of its aggregator is two of 250, and a reducer, its checker and the replicas are one each. That is 1.06 s.
- **CPU.** In small programs a request and its reply, two syncs, the signatures and hashes, a scan of 300,000 rows and its share of the merging took about 2 ms together. 1,000 cores then give 170 answers a second.
- **Links.** The busiest thin site's mean contribution was 153 kB, so its 20 Mbit/s carry 16 a second, unless [gateways](gateway.md) or fewer rows save some. The mean site's was 54 kB, and moving that twice is 330 MB.

### When each step ended

These are seconds after the question was sent, when half, 90% and the last of the sites or holders had finished. Each is the median over the answered questions of its column, and is of the question's last pass. The slowest 1% are 8 and 6 questions.

| | steady, typical | steady, slowest 1% | surge, typical | surge, slowest 1% |
| --- | --- | --- | --- | --- |
| asked | 0.07 | 0.20 | 0.09 | 0.14 |
| an aggregator has it | 0.42, 0.59, 4.1 | 0.60, 7.0, 13.6 | 0.52, 0.73, 2.3 | 0.46, 0.72, 6.4 |
| the request is at a site | 0.49, 0.60, 5.4 | 0.65, 0.94, 16.3 | 0.63, 0.89, 7.7 | 0.55, 0.67, 12.8 |
| it has left the site's queues | 0.51, 0.67, 5.0 | 0.68, 1.07, 15.8 | 0.68, 1.01, 7.0 | 0.59, 0.95, 12.1 |
| the site's stage is done | 0.53, 0.71, 5.1 | 0.71, 1.15, 15.9 | 0.73, 1.09, 7.2 | 0.69, 1.36, 10.3 |
| **the contribution has arrived** | **0.64, 0.89, 5.9** | 0.89, 1.79, 16.4 | **0.88, 1.40, 7.9** | 0.96, 1.93, 11.4 |
| the cell is sealed | 1.44, 3.3, 5.9 | 5.8, 11.4, 16.5 | 2.5, 5.0, 7.9 | 4.2, 6.7, 11.4 |
| the manifest is chosen | 6.3 | 16.6 | 8.1 | 13.1 |
| the rows are reduced | 7.0 | 17.7 | 8.7 | 11.2 |
| every step is checked | 7.7 | 18.4 | 9.0 | 17.9 |
| the asker has checked it | 8.1 | 18.8 | 9.3 | 18.3 |
| it is stored | 8.9 | 19.5 | 10.1 | 19.3 |

Only steps before the manifest was chosen count for the sites. So the last to get a request can be later than the last to finish.

### What the machines did

These are percentages of the mean machine's eight cores, over the whole phase. Questions overlap, so there is no separate stretch before the 90%.

| | steady | surge |
| --- | --- | --- |
| **computing** | **76** | **74** |
| the engine, of which half is the site's own stage and half merging and reducing | 22 | 21 |
| the event loop | 21 | 20 |
| storing batches | 5.1 | 5.0 |
| commits and the tripwire | 3.3 | 3.1 |
| the collector | 3.1 | 2.5 |
| compilers, and the peers' other threads | 3 | 4 |
| peers in their first 30 s | 4.4 | 5.2 |
| the virtual machine's tunnel, relay and kernel threads | 14 | 13 |
| **taken by the host** | 2.3; at most 15 | 2.4; at most 15 |
| **idle, awaiting the disk** | 2.7 | 2.2 |
| **idle** | 19; the fullest machine 9 | 21; the fullest machine 9 |
| **sending**: the use of the median thin link, and of the busiest | 12, 49 | 12, 35 |
| **on disk**: the time for which it was busy, at 22 MB and 600 flushes a second | 21 | 19 |

All of a machine's peers get a question at the same moment. So although a fifth of the time is idle, the loop waits for a core 2.3 times as long as it runs, and the engine 3.8 times.

A single contribution mostly waits for distance, and its tail is at every step. These are ms in the steady phase.

| a site waits for | median | 90% | 99% | 99.9% |
| --- | --- | --- | --- | --- |
| its queue | 1 | 1 | 14 | 496 |
| the policy and the audit's sync | 8 | 27 | 134 | 492 |
| the engine | 1 | 37 | 393 | 2,340 |
| its stage | 4 | 54 | 314 | 873 |
| hashing and the witnesses | 0 | 1 | 176 | 777 |
| the link, and the aggregator's loop | 97 | 184 | 993 | 8,391 |

### Why the last were last

Each pass's time from the 90% to the last arrival is charged to its last site, by the first line that holds.

| % of that time | first 40 s | steady | surge |
| --- | --- | --- | --- |
| waiting for others: its aggregator came late, or was a successor | 16 | 18 | 4 |
| a fault: it had been struck or started in the 40 s before | 0 | **37** | **61** |
| more work: it is among the 2% that send most | 1 | 1 | 0 |
| a slower machine: it or its aggregator is on the fullest tenth | 26 | 12 | 28 |
| a thin link | 0 | 1 | 1 |
| none of these | **57** | **32** | 6 |

By chance, the fullest tenth would have a fifth of what the lines above it leave. In the surge, attaching the profiler stopped the peers of three machines for seconds, and one of those has 10 of the 28.

- **The rest is probably the collector.** The JVMs' counters show 18,400 full collections of 0.52 s each, which is about 25 peers stopped at any moment. One such site replied to nothing for seconds at a time, with every step slow at once.
  Of the profiles' full collections, 63% had been asked for. I blamed `Spool.tidy`, but in a small pact every one was `HeapAlarm`'s, which collects when garbage has filled 94% of the heap. This run did not record when each pause fell, and `record` now does.
- **Starts are too slow.** A restarted peer listened after 11 s and had joined after 20, where 15 are allowed. Four fifths of the missing healthy sites were `recovering`.
- **Backups feed on themselves.** Roots appointed 22,500 further aggregators in about 2,300 passes. Under a tenth of them count as speculation, and the other way to a backup is for a holder that says it is starved, which has no budget.
  Each one makes 47 sites send again, and is checked. The steady phase moved 878 GB for 145 GB of contributions, spilled 132 GB and made 476,000 connections. That fills heaps, whose pauses look like starvation.
- **Budgets ran out.** Within five minutes, 499 sites declined one analyst by `disclosed_bytes`, which should last for an hour.
- **On the hour every peer sorted and compressed its audit log at once**, which was a tenth of the surge's profile.

**So the tail comes first**: pauses, starts and backups. Without it a typical answer would take about 3.5 s. Then come the 2.6 s from the manifest to the stored answer, and only then the cost of a site.

## How it was measured

[bench/README.md](../bench/README.md#where-the-time-goes) has the commands. Every role logged one line for each pass. Each machine kept its roles' lines, a sixteenth of its sites', and those of its last sites, which came to 0.2 MB.
The recorder took 0.4% of each machine. No run was made without the tracing, so its own cost is not known. The clocks agree within tens of milliseconds.

## Wrong guesses

- **I expected the fullest machines and the largest sites to be last**, as they are in the corner. Together they have an eighth of the steady tail, and no one site has over 5% of it.
- **The simulator has no collector**, only short freezes at random, and its restarts all take 9.5 s. It gave a steady p50 of 2.5 s, at a quarter of the size.
- The site's queue, which was built for the surge, was nearly always empty. Admission turned the questions away first, and a quarter of the steady ones too.

## The second question: which collector?

A pact of eight sites showed that full collections come by themselves, as garbage fills the old generation, and that G1 or larger survivor spaces avoid most. It cannot show the cost to within a tenth, or one site's tail in a thousand.
**With the backups, the checks and the starts changed, what is left of the tail, and which collector gives the shortest?** The same 126 machines run one load, and a third of them have each choice.
I expect G1 to cost 3% more and to halve a site's 99.9th percentile, and a steady p50 of 4 s. The simulator has no collector, and was not run.

## The answer: the tail has halved, the serial collector stays, and the surge throws its work away

This is [one run](../bench/results/hunt-3000-0c3c25c3.txt) of 0c3c25c3f, with chores at a low priority and with `--seconds 120 --surge-seconds 45`. [Its timeline](../bench/results/hunt-3000-0c3c25c3-timeline.md) is whole. None of 30 answers was wrong, and 500 IDs gave the same bytes.
**These machines were 1.4 times as quick** at the fixed piece of work, though their hosts took up to half of a few. So not all of the gain is the code's.

| | first 40 s | steady | surge |
| --- | --- | --- | --- |
| p50, s; missed, % | 12.0; 8 | 5.5; 0.8 | a miss; 74 |
| answers a second | 5.3 | 6.2 | **4.7** |
| CPU ms for a site and answer; MB for an answer | 30; 446 | 24; 386 | 32; 426 |
| healthy rows covered, % | 99.99 | 99.95 | 99.80 |
| half, 90% and the last of the contributions have arrived, s | 0.60, 0.80, 8.2 | 0.49, 0.67, 2.8 | 0.96, 1.35, 6.3 |
| the mean machine's idle time, % | 29 | 33 | 27 |
| the last site had been struck or started, % of the tail | 0 | 46 | 62 |

- **One machine set the first 40 s.** Its host took half of its time, and its sites have 97% of the tail.
- **The line swung.** Of the surge's 277 answers, 259 were look-ups. It let 132 questions in at once, whose median contribution then took 5 s, and withdrew them at 11.8 s with 98% of their contributions in. In all, 405 were computed and withdrawn, and 356 never got a root.
- A restarted peer joined after 9.5 s, against 20. One step of 95,000 was not confirmed by its checker, and we did not find out why.

### The collectors

Each had a third of the machines, in the same 682 MB of heap. G1 had a young generation of 150 MB, one thread of each kind, marking from 45% on, and no unloading of classes. The large survivors had 55 MB each, in a young generation of 220.

| steady, unless it says otherwise | serial | serial, large survivors | G1 |
| --- | --- | --- | --- |
| cores for a site | **0.145** | 0.149 | 0.154 |
| time for which a peer is paused, % | 0.98 | 1.33 | 0.94 |
| stretches of 2 s in which one was paused for 0.4 s; in the surge | 453; 253 | 336; 310 | **249; 73** |
| full collections in the run, of about 0.45 s each | 2,036 | 999 | **633** |
| from the root to a site's release, ms: 90%, 99%, 99.9% | 374, 769, 1,444 | 387, 781, 1,291 | 430, 1,005, 2,222 |
| the most resident, MB | 1,223 | 1,175 | 1,232 |

**G1 halves the long pauses, but costs 6%, and its sites' tail was no shorter.** That last figure is weak, since two of the machines that their hosts starved most had G1. Its remaining full collections are probably `HeapAlarm`'s, which counts young garbage too.
Large survivors halve the full collections, but copy more. Neither earned a change, so **the aim of no pause over 50 ms is missed**: a full collection still takes 0.4 s of processor time.
What fills the old generation is received blocks and the vectors of merges, which live through a young collection. Keeping those off the heap, or using them again, is the way that is left.
Generational Shenandoah ran only at two sites of the small pact, where threads took up to 0.4 s to stop.

I was wrong about G1's tail, and about the steady p50.

## The third question

**Does the mended line carry the surge, and do the held-out shapes hold?** It takes the same 126 machines, all with the serial collector. There is no time left on them for a third load, with a cut and two lost machines.
I expect a steady p50 of 4.5 s with a p99 of 12, and 10 answers a second in the surge, with over a third missed. I expect no wrong answer and no lost ID.

## The answer: the machines have room, and a few sites still set every wait

This is [one run](../bench/results/hunt-3000-9ff28a99.txt) of 9ff28a996, with `--seconds 120 --surge-seconds 45`, and here is [its timeline](../bench/results/hunt-3000-9ff28a99-timeline.md). **It misses the target's waits and its surge.**
The machines were 1.2 times as quick as the first run's, but the hosts took 17% or more of a tenth of them, and 55% of one. The limits are counted as above.

| | first 40 s | steady | surge | the limit | the first run: steady, surge |
| --- | --- | --- | --- | --- | --- |
| p50, s | 8.0 | **5.4** | 18.7 | 1.1 | 13.7, a miss |
| p99 but for the heavy, s | 19.5 | **18.1** | a miss | | a miss, a miss |
| missed, % | 0.4 | 0.6 | **39** | 0 | 37, 95 |
| answers a second | 6.0 | 6.4 | **6.2** | 16; 170 by CPU alone | 4.1, 5.9 |
| CPU ms for a site and answer | 24.5 | 20.8 | 28.6 | 2 | 48, 30 |
| MB for an answer | 392 | 380 | 582 | 330 | 1,317, 656 |
| healthy rows covered, % | 100.00 | 99.97 | **99.66** | 100 | 99.50, 99.55 |

| s after sending: half, 90%, last | steady, typical | steady, slowest 1% | surge, typical | surge, slowest 1% |
| --- | --- | --- | --- | --- |
| asked | 0.04 | 0.22 | 0.10 | 0.10 |
| an aggregator has it | 0.25, 0.30, 0.39 | 0.42, 0.46, 11.7 | 0.64, 1.24, 4.2 | 0.44, 0.73, 3.0 |
| the request is at a site | 0.32, 0.39, 2.2 | 0.49, 0.56, 14.4 | 0.83, 1.66, 14.5 | 0.60, 1.24, 15.9 |
| it has left the site's queues | 0.33, 0.41, 2.0 | 0.52, 0.61, 12.4 | 1.26, 2.7, 13.9 | 1.66, 2.9, 16.2 |
| the site's stage is done | 0.34, 0.43, 2.1 | 0.59, 0.81, 14.2 | 1.35, 2.8, 14.0 | 1.73, 3.0, 16.4 |
| **the contribution has arrived** | **0.43, 0.58, 2.8** | 0.73, 1.24, 13.6 | **1.9, 3.8, 14.4** | 2.3, 4.2, 16.6 |
| the cell is sealed | 1.04, 1.82, 2.8 | 2.5, 9.6, 14.7 | 6.4, 11.5, 14.4 | 6.8, 13.4, 16.6 |
| the manifest is chosen | 3.1 | 14.8 | 14.8 | 17.0 |
| the rows are reduced | 3.6 | 15.0 | 15.4 | 17.3 |
| every step that was drawn is checked | 4.5 | 16.9 | 16.3 | 18.5 |
| the asker has checked it | 4.8 | 17.1 | 16.5 | 18.9 |
| it is stored | 5.3 | 17.9 | 17.1 | 19.9 |

| % of the mean machine | steady | surge |
| --- | --- | --- |
| **computing** | **51** | **76** |
| the engine; the event loop | 16; 14 | 28; 20 |
| storing batches; commits and the tripwire | 1.0; 2.7 | 1.1; 2.4 |
| the collector; compilers | 1.7; 2.6 | 3.1; 3.3 |
| peers in their first 30 s | 2.9 | 6.0 |
| the virtual machine's tunnel, relay and kernel threads | 9.5 | 12 |
| **taken by the host** | 5.7; at most 55 | 4.9; at most 45 |
| **idle, awaiting the disk** | 3.5 | 1.3 |
| **idle** | 40; the fullest machine 4 | 18; the fullest machine 2 |
| **sending**: the use of the median thin link, and of the busiest | 11, 37 | 14, 53 |
| **on disk**: the time for which it was busy | 18 | 15 |

| why the last site was last, % of the tail | first 40 s | steady | surge |
| --- | --- | --- | --- |
| waiting for others: its aggregator came late | 1 | 5 | 4 |
| a fault: struck or started in the 40 s before | 0 | 35 | **73** |
| its JVM, or its aggregator's, was paused | **58** | 17 | 13 |
| more work | 2 | 1 | 0 |
| a slower machine: the fullest tenth | 39 | **40** | 10 |

The pauses were mostly on the slow machines too. Two machines have 98% of the first phase's tail, and two have 60% of the steady one's. The hosts took over half of the time of the worst.

### What stands in the way

- **Every pass waits for the last of 3,000 sites.** Nine tenths have delivered in 0.6 s, which is near the limit, and the machines are 40% idle. Cheaper work will help only as far as it helps a site that has half of its processor.
- **A restarted site is counted long before it can keep up.** It now joins after 7 s, with cold code, and meets all 200 open questions. In the surge such sites have three quarters of the tail, from 3.8 s to 14.4.
  Nothing was turned away. The 200 questions entered together and moved in waves of about 18 s, and 238 were refused at their deadlines.
- **From the manifest to the stored answer takes 2.2 s**, where its round trips need 0.5. The checks are 0.9 s of that, and storing 0.55.
- **Full collections remain**: 8,600 of 0.4 s each.
- **Five refusals in the surge came more than a second after their deadlines**, and one 3.2 s after, though their askers had not been struck.

[The held-out shapes](../bench/results/held-out-3000-9ff28a99.txt) followed in the same pact, and only their totals were read. They missed 37 of 840 in the steady phase, at a p50 of 6.4 s, and 32% in the surge, at 7.5 answers a second.

**The check of rows failed part of the way.** None of 23 answers of the hunt was wrong, and 500 of its IDs gave the same bytes. On seven more the reference filled its 5 GB of disk, and on a quarter of the machines `share` had ended with that error.
The benchmark then ended too, so **the held-out shapes have their manifests checked, but no rows**, and the result of fetching their IDs was not written. The first two runs had the same disks. We do not know which shape filled them, or why `share` ended.
The cut of a tenth of the machines and the loss of two were not run.

My guesses for the p99 and for the surge's rate were both too good.

## The fourth question

**Do [room for the last steps](room-for-the-last-steps.md), quicker restarts and a cheaper loop remove the surge's refusals and shorten the tail? And does the pact keep its promises through a cut and lost machines?**
One host has neither unequal machines nor machines to lose. The machine time that is left carries 1,410 sites in 30 cells of 47, on 59 machines of eight cores, for one life of the pact.

The simulator's steady phase at 1,504 sites (`--seconds 24 --commit-millis 5000`) has a p50 of 3.06 s and a p99 of 11.25, and misses 1 of 168. It did not finish its surge in a quarter of an hour.
I expect a steady p50 of 3.5 s with a p99 of 12, and in the surge 9 answers a second, under 10% refused and 99.4% of the rows covered.

A second surge follows, of 105 s, with the same churn and other questions. About 35 s into it, six machines are cut off for 20 s and two others are destroyed. The client still reaches both sides.
I expect no wrong answer and no lost ID. The rate counts as back if, from 30 s after the healing, it is at least nine tenths of that of the first surge.

## The answer: no, and one bad machine can hold every pass

This is [one run](../bench/results/hunt-1410-d69f61f9.txt) of d69f61f9c, with `--sites 1410 --cell-size 47 --seconds 90 --surge-seconds 45`, and here is [its timeline](../bench/results/hunt-1410-d69f61f9-timeline.md).
**It is under half the full size**, since no more machine time was left. Each site still had a third of a core. None of 24 answers whose rows were checked was wrong.

**The surge still refuses a third, and the steady phase was far worse than the last.** The hosts took 14% of the mean machine in that phase, against 6. And one machine, `rack51`, was several times slower than the rest.
It took 330 s to record the startup cache, which usually takes about 50, so its 24 sites started one by one during the steady phase and the surge, with its processors full. They count as healthy, and are 1.7% of the pact. It was too late for the churn's schedule.

| | first 40 s | steady | surge | the limit | 3,000 sites at 9ff28a996: first, steady, surge |
| --- | --- | --- | --- | --- | --- |
| p50, s | 4.3 | **16.8** | 18.8 | 1.1 | 8.0, 5.4, 18.7 |
| p99 but for the heavy, s | 11.5 | **a miss** | a miss | | 19.5, 18.1, a miss |
| missed, % | 0 | **4.1** | **35** | 0 | 0.4, 0.6, 39 |
| answers a second | 6.3 | 5.6 | **6.1** | 16; 170 by CPU alone | 6.0, 6.4, 6.2 |
| CPU ms for a site and answer | 22.3 | 24.0 | 27.6 | 2 | 24.5, 20.8, 28.6 |
| MB for an answer | 180 | 207 | 265 | 155 | 392, 380, 582 |
| healthy rows covered, % | 98.33 | 98.16 | 97.92 | 100 | 100.00, 99.97, 99.66 |

| s after sending: half, 90%, last | first 40 s, typical | steady, typical | steady, slowest 1% | surge, typical | surge, slowest 1% |
| --- | --- | --- | --- | --- | --- |
| an aggregator has it | 0.29, 0.34, 0.38 | 0.29, 0.34, 0.53 | 0.30, 0.35, 6.7 | 0.59, 1.40, 3.2 | 0.93, 1.29, 2.4 |
| the request is at a site | 0.37, 0.44, 0.81 | 0.37, 0.44, 13.1 | 0.37, 0.44, 12.9 | 0.82, 1.80, 15.9 | 1.28, 2.7, 17.0 |
| the site's stage is done | 0.42, 0.63, 1.48 | 0.40, 0.58, 10.0 | 0.49, 0.87, 12.9 | 1.53, 3.1, 14.0 | 1.79, 3.8, 16.4 |
| **the contribution has arrived** | **0.53, 0.82, 2.0** | **0.51, 0.77, 11.3** | 0.64, 1.15, 13.4 | **2.2, 4.1, 15.0** | 2.4, 4.5, 14.5 |
| the cell is sealed | 1.33, 1.77, 2.2 | 1.23, 2.8, 11.4 | 2.1, 3.8, 13.6 | 7.3, 11.9, 15.8 | 7.7, 11.4, 16.2 |
| the manifest is chosen | 2.4 | 14.0 | 14.0 | 16.8 | 17.3 |
| the rows are computed | 2.8 | 14.8 | 15.9 | 16.9 | 17.3 |
| every step that was drawn is checked | 3.3 | 15.9 | 19.1 | 17.3 | 17.8 |
| it is stored | 4.2 | 16.6 | 20.0 | 18.1 | 20.1 |

| % of the mean machine | first 40 s | steady | surge |
| --- | --- | --- | --- |
| **computing** | **52** | **54** | **74** |
| the engine; the event loop | 20; 14 | 18; 15 | 28; 18 |
| peers in their first 30 s | 0.4 | 2.3 | 6.3 |
| **taken by the host** | 16; at most 45 | 14; at most 43 | 10; at most 32 |
| **idle, awaiting the disk** | 4.1 | 3.9 | 1.4 |
| **idle** | 28; the fullest machine 9 | 28; 1 | 15; 2 |
| **sending**: the use of the median thin link, and of the busiest | 11, 41 | 10, 36 | 13, 50 |
| **on disk**: the time for which it was busy | 28 | 27 | 21 |

| why the last site was last, % of the tail | first 40 s | steady | surge |
| --- | --- | --- | --- |
| waiting for others: its aggregator came late | 3 | 2 | 4 |
| a fault: struck or started in the 40 s before | 0 | **58** | **57** |
| its JVM, or its aggregator's, was paused | 4 | 19 | 16 |
| more work, or a thin link | 10 | 0 | 0 |
| a slower machine: the fullest tenth | **53** | 20 | 22 |
| none of these | 28 | 2 | 1 |

### What still stands in the way

- **Two thirds of the steady passes chose their manifest after 12 s, mostly at the ceiling**, against 9 of 835 in the last run. Nine tenths of the sites had delivered in 0.8 s.
  The last table misleads here. Half of the last arrivals were of sites that came back from a stall while the pass waited for another, which often never came.
- **That other was on `rack51`.** A root logs the aggregator and up to three sites that a slow pass awaited last. Of the 399 steady passes whose logs were kept and that collected for over 11 s, 341 name one of that machine's 24 sites, and 37 only others. In the surge it is 434 and 51 of 556.
  The median wait grew from 7 s to 17 as its sites started. So a few sites that are alive and very slow cost every question its whole deadline. The traces alone could not show this, and at first we suspected the changes since 9ff28a996.
- **Room for the last steps helps too little.** Wide passes now choose at 14 to 16 s, and half of those still fail. They have at most 32 reducers here, and had 64.

  | the surge: answered, by when the manifest was chosen | before 14 s | 14 to 16 s | 16 to 17 s | later | in all | at 9ff28a996 |
  | --- | --- | --- | --- | --- | --- | --- |
  | narrow | | 16 of 16 | 79 of 82 | 168 of 219 | 83% | 86% |
  | wide | 6 of 7 | **117 of 237** | 4 of 23 | 0 of 9 | **46%** | 34% |

  Of 206 refusals, 114 say that no root replied in time, 45 that the query was not finished, and 43 that the answer was not stored.
- **The last steps are no shorter.** From the manifest to the client, a steady wide pass took 3.0 s at the median and 5.1 at 90%, against 3.1 and 5.1. A narrow one took 0.9 and 1.6, against 1.0 and 2.0.
- **Restarted sites have fewer long scans.** Leaving out `rack51`, 29 of 153 had one of over 2 s in their first 40 s, and 6 one of over 5 s. It was 104 and 41 of 390. The longest took 10 s.

### The cut and the lost machines

**No ID was lost, and the rate came back. But no rows of this load were checked, so it counts as failed**: the machine time ran out before the reference had its logs. All 568 manifests were checked. Here is [its report](../bench/results/cut-1410-d69f61f9.txt).

It did not go as planned.

1. `rack51` held up the hunt's check for minutes, so its sites were killed for good.
2. `share --serve` was started again, to free the reference's memory, and ended with "Address already in use". It killed the earlier one and did not wait for it, which a small rehearsal had not shown. It waits now.
3. So the load did not start, and the faults, which were on a timer, met an idle pact: the cut, and two machines destroyed.
4. The load then ran for 80 s, without those three machines, and with no mass loss. At 27 s six machines were cut off for 20 s, and two of those six were destroyed. Two others would have left barely the 80% that a question needs.

| s into the load | answers a second | refused, turned away, no reply | sites in the median answer, of 1,431 |
| --- | --- | --- | --- |
| 0 to 27, the first wave | 3.9 | 56, 119, 0 | 1,348 |
| 27 to 47, the cut | 3.9 | 123, 24, 8 | 1,324 |
| 50 to 60 | 5.5 | 52, 0, 2 | 1,224 |
| 60 to 80: 13 to 33 s after the healing | **7.9** | 56, 2, 13 | about 1,255 |

- **The rate** was above the first surge's 6.1 within 30 s of the healing, at a tenth fewer sites. The load ended only 3 s after those 30, so the test that I had set beforehand has almost no data.
- **IDs.** With five of 59 machines gone, all 1,842 answers of both loads were fetched twice at random sites, and gave the same bytes. So did the 319 that had also been fetched before any loss. No site that replied said that it had none.
- Sites on the small side refused, some with "Only 92 of 1431 sites were reached". Of the 37 questions with no reply, 35 had been put to a destroyed machine.

My guesses for the waits, the rate, the refusals and the coverage were all too good, and so was the simulator's, which has no machine as bad as this one.

## The fifth question

**With every step checked, a last call and a cheaper question, do 3,000 sites carry 200 analysts?** One host has neither 64 cells, nor unequal machines, nor two starts a second.
The last two runs lost their checks of rows, so two smaller ones come first. Two machines show whether the reference fits their disks. Then 32 machines, with 752 sites in 16 full cells, show how the rules for waiting meet unequal machines while there is still time to change them.

### The smaller runs

**The reference had been given a small disk.** The machines have a volume of 8 GB beside one with 24 GB free, and the peers and the check together took up to 7. On the larger one it has not failed. We infer that the earlier runs used the smaller, from the 5.3 GB in their message.

Each line is one run, and none of 42 checked answers was wrong. The machines' speeds differed more than the builds did, so these compare behaviour and not cost. The first had a profiler on.

| sites, commit | µs for a fixed piece of work | steady: p50, p99, s | surge: answers a second | 429s, refusals | CPU ms an answer |
| --- | --- | --- | --- | --- | --- |
| 48, cdb32c379 | 1,850 | 2.0, 6.3 | 6.6 | 196, 179 of 719 | 38.8 |
| [768, cc495678b](../bench/results/hunt-768-cc495678.txt) | 1,150 | 2.6, 13.3 | 9.6 | 1, 113 of 739 | 19.2 |
| [768, 1614ad92a](../bench/results/hunt-768-1614ad92.txt) | 1,530 | 3.1, 10.6 | 8.5 | 97, 121 of 781 | 21.6 |

They found two faults of [the window](a-window-at-the-sites.md#what-real-machines-showed), one of [the last call](the-last-call.md#how-slow-is-too-slow), and that [ticks](ticks.md) hardly ran on such machines. The simulator had shown none of them.
I wrote no prediction before the full run.

## The answer: the steady load is carried, and the surge is not

This is [one run](../bench/results/hunt-3000-b0d2811d.txt) of b0d2811d2, with the usual phases of 40, 180 and 90 s, and here is [its timeline](../bench/results/hunt-3000-b0d2811d-timeline.md). None of 24 answers whose rows were checked was wrong, and 500 IDs gave the same bytes.
The machines were as quick as those of 9ff28a996: 1,463 µs for the fixed piece of work, against 1,451. That run checked only a sample of the steps, and its surge was half as long. The limits are counted as at the top.

| | first 40 s | steady | surge | the limit | at 9ff28a996: first, steady, surge |
| --- | --- | --- | --- | --- | --- |
| p50, s | 3.5 | **3.5** | 17.2 | 1.1 | 8.0, 5.4, 18.7 |
| p99 but for the heavy, s | 7.1 | **7.9** | a miss | | 19.5, 18.1, a miss |
| missed, % | 0 | 0.1 | **34** | 0 | 0.4, 0.6, 39 |
| of which refused at the deadline | 0 | 0.1 | 19 | 0 | 0.4, 0.6, 39 |
| answers a second | 6.4 | 6.8 | **8.5** | 16; 170 by CPU alone | 6.0, 6.4, 6.2 |
| CPU ms for a site and answer | 21.8 | 19.1 | 24.5 | 2 | 24.5, 20.8, 28.6 |
| MB for an answer | 704 | 669 | 887 | 660, with every step checked | 392, 380, 582 |
| healthy rows covered, % | 100.00 | 99.98 | **99.59** | 100 | 100.00, 99.97, 99.66 |

No site was left out of those figures for its host. The hosts took 47% of the worst machine in the steady phase.

| s after sending: half, 90%, last | steady, typical | steady, slowest 1% | surge, typical | surge, slowest 1% |
| --- | --- | --- | --- | --- |
| asked | 0.10 | 0.37 | 2.9 | 5.3 |
| an aggregator has it | 0.29, 0.34, 0.43 | 0.57, 2.4, 4.5 | 3.3, 3.5, 5.2 | 6.6, 6.8, 11.9 |
| the request is at a site | 0.37, 0.44, 1.47 | 0.64, 0.75, 5.4 | 3.4, 3.7, 10.0 | 6.1, 6.4, 15.7 |
| the site's stage is done | 0.39, 0.51, 1.34 | 0.69, 1.09, 5.3 | 3.7, 4.4, 10.0 | 6.5, 7.6, 15.7 |
| **the contribution has arrived** | **0.48, 0.65, 1.60** | 0.83, 1.32, 5.9 | **3.9, 4.9, 10.2** | 6.8, 8.1, 15.5 |
| the cell is sealed | 0.97, 1.25, 1.70 | 2.4, 3.9, 6.4 | 6.5, 9.0, 10.3 | 10.5, 14.4, 15.6 |
| the manifest is chosen | 1.9 | 6.5 | 10.6 | 16.1 |
| the rows are computed | 2.2 | 7.7 | 11.3 | 16.7 |
| every step is checked | 2.6 | 8.0 | 12.0 | 17.8 |
| the asker has checked it | 2.9 | 8.2 | 12.3 | 18.5 |
| it is stored | 3.4 | 9.1 | 13.2 | 19.9 |

| % of the mean machine | first 40 s | steady | surge |
| --- | --- | --- | --- |
| **computing** | **53** | **51** | **84** |
| the engine; the event loop | 20; 14 | 16; 13 | 33; 20 |
| storing batches; commits and the tripwire | | 1.1; 2.9 | 1.2; 3.1 |
| the collector; compilers | | 1.8; 2.3 | 5.0; 2.7 |
| peers in their first 30 s | | 3.8 | 3.8 |
| the virtual machine's tunnel, relay and kernel threads | 8.6 | 8.7 | 13 |
| **taken by the host** | 4.2; at most 40 | 4.9; at most 47 | 4.7; at most 27 |
| **idle, awaiting the disk** | 1.0 | 1.1 | 0.4 |
| **idle** | 42; the fullest machine 15 | 43; 14 | 11; 4 |
| **sending**: the use of the median thin link, and of the busiest | 11, 37 | 11, 38 | 19, 66 |
| **on disk**: the time for which it was busy | 17 | 19 | 21 |

| why the last site was last, % of the tail | first 40 s | steady | surge |
| --- | --- | --- | --- |
| waiting for others: its aggregator came late | 15 | 11 | 9 |
| a fault: struck or started in the 40 s before | 0 | **35** | **52** |
| its JVM, or its aggregator's, was paused | 29 | 20 | **32** |
| more work, or a thin link | 6 | 4 | 3 |
| a slower machine: the fullest tenth | **35** | 13 | 0 |
| none of these | 14 | 15 | 3 |

### What each change gave by itself

Each was measured in its own way, on a crowded machine, so they do not add up. [The corner](the-corner-again.md#a-last-call-a-window-and-a-cheaper-question) has them together.

| change | its own gain | measured on |
| --- | --- | --- |
| [The last call](the-last-call.md) | a steady median of 2.6 s for 15.5, with one slow machine | the simulator |
| [The window](a-window-at-the-sites.md) | 39 refusals for 69, at the same rate | the simulator |
| [Inlining in the kernels](inlining-in-the-kernels.md) | merging and reducing 21% less, and a site's stage 15% | recorded rows, with a peer's options |
| [Ticks that follow the loop's waiting](ticks.md) | the loop and commits 28% less in a surge | ten real peers |
| [Reviews that do not redo their work](counting-frames.md) | 30% and 19% of the roles' reviews | the simulator's profile |
| [Rows that stay home](rows-that-stay-home.md) | 7% fewer rows | counted |
| [Fewer reducers](fewer-reducers.md) | 24% fewer blocks | counted |
| [A checker beside its reducer](checking-beside-the-reducer.md) | 3 to 15% of the wait for the checks | the simulator |
| [Lighter restarts](lighter-restarts.md) | an eighth to a quarter of a start's CPU | real peers |
| [Keeping a scout's work](between-passes.md) | 0 to 2% of a site's stage | recorded plans |

### What stands in the way now

- **The processors.** The surge started 1,202 questions, which is 19 ms of a site's CPU for each. The machines had 11% to spare. So with nothing wasted they would answer about 12 a second, and the analysts need 15.
  That takes a fifth less of everything, or by the same proportion 0.41 of a core, and more to keep the slower machines covered. The engine's and the loop's profiles are flat, and the network's tunnel takes an eighth of a machine.
- **A question that starts does not always finish**: 272 did not. The line starts one as late as 11 s, and a pass then takes 7 to 8 s to choose its manifest and 2 to 4 s more.
- **Wide passes are reduced again.** Of the surge's 564 slow wide passes that began a round, 258 had more than one. They took 4.3 s after their collecting, against 2.4.
  Roots replaced 1,659 stalled aggregators, and gave backups to 1,258 aggregators and 929 reducers. Each change of one of a pass's 64 aggregators starts all of its reducers and checkers afresh. This is the largest piece of waste that is left. How many of those holders had really been struck was not counted.
- **Some peer is always paused.** A peer stands still for 3.9% of a surge, and [a full collection](full-collections.md) takes over a second on a third of a core. So about 120 of 3,000 are stopped at any moment, and a wide pass has 128 holders and checkers.
- **A start needs [6 to 13 s of CPU](lighter-restarts.md)**, and a third of a core gives 5 in the 15 s that are allowed. Of the healthy sites that the surge's answers lacked, 37% were `recovering` and 59% `late`. No rule for waiting reaches 99.9% with that.
- **The steady p99.** One answer in six took over 5 s. The slowest hundredth lose 4 s before their last aggregator has the question, as when a holder has stalled. From the manifest to the stored answer takes 1.5 s, and took 2.2.

One steady answer lacked 4% of the sites, and 113 sites were `declined` under no rule of their own. That is probably [the bound on collusion](bugs/busy-source-overloads-its-reducer.md), which was not confirmed.
