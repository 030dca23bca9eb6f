# What a median site spends on an answer

## The problem

In [the corner](the-corner.md) a median site spent 22 ms on an answer, and only 5 on its own stage. [A first attempt](fixed-cost.md) had made the rest 1.2 times cheaper, where the goal is 2.
**This attempt missed that goal too.** It reached about 1.3, and [a third](a-saturated-loop.md) has the latest figures.

## Method

The hunt ran at 7 questions a second on four cores of a busy virtual machine, with emulated links and no churn. One process held 45 tiny sites. Up to four sites of the full median size had a process each, in the same cell.
Those differed in build or options, but got the same questions under the same noise. Equal sites without roles agreed within 7%, while one build took from 15 to 27 ms as the machine's other work came and went.
Times are from `/proc`, over 40 to 70 s after the first 50, and causes are from async-profiler, kernel included. Each figure is from one run, unless said. None is from the corner itself.

## The budget

This is before the changes below, at a site without roles, of 1.0 times the median size, beside 55 tiny ones.

| ms for an answer | thread | of which |
| --- | --- | --- |
| 7.5 | engine | the site's own stage |
| 6.6 | loop | sockets, TLS and Netty 1.6; polling and tasks 0.8; decoding and checking the query 0.6; policy 0.5; hashing and signing 0.5; the emulated links' own code 0.1 |
| 1.3 | audit | two syncs 0.4; other calls on the file 0.3; JSON 0.2 |
| 1.5 | disks | other sites' notes 0.4, and their tripwire 0.2; copies of answers 0.4 |
| 1.1 | compilers | |
| 1.4 | planning | one question in 56: 0.9; a new sample of the logs 0.5 |
| 0.5 | ingest | |
| 0.3 | collector | |
| 0.8 | others | |
| **21.0** | | in 33 wake-ups |

A share of the roles adds about 3 ms to the loop. For each question the site receives 2.8 frames, and sends about as many:

| frames received | for |
| --- | --- |
| 1 | the request |
| 0.7 | announcements of copies, and the replies to its own |
| 0.4 | notes, and the replies to its own |
| 0.4 | probes and their replies. A site that runs trains in a quick pact gets 0.8 |
| 0.3 | copies to keep, and offers of repair |

## What was kept

| change | its own gain, in ms for an answer |
| --- | --- |
| **Lambdas are allocated by optimised code.** The quick compiler has no intrinsic for `Unsafe.allocateInstance`, so each capturing lambda was a call into the JVM: 45 ns in a hot loop, and now 12 | 25.9 to 24.2 for the whole peer, two sites each, on saturated cores. The profile had shown only 0.35 in that call |
| **Coalescing follows the pact's wait**, with a period of a fiftieth of that, from 15 to 30 ms. Roles and frames under 128 kB no longer suspend it. A task from another thread ends the rest, as the caches are warm then | loop 4.84 to 4.19 without roles, measured at 40 ms. Making tasks wait too gave 4.15 |
| One draw picks the replicas that are told of all copies of a gathering (`Rivals`), so they are fewer | none that showed: 4.84 and 4.84 |
| A doubling of the batches draws a new sample only if the logs' volume has changed | 0.4 to 0.7 in the one minute in which that fell; not timed alone |
| A verifier is kept for each recent key, and a buffered digest for each thread (`FieldHasher`) | verifying 0.29 to 0.12, by two profiles. Hashing gained nothing that showed |
| The note that eight witnesses give back is verified once | seven verifications for each batch; not timed |

Against 3acf31bf, two sites of each build ran in one pact, whose other sites were old. They had no roles, planned nothing, and did not learn the pact's wait. These are the means of three runs.
In the first, one analyst asked 5 questions a second, and in the others ten asked 7. In each, 70 to 92 questions were refused. The lone analyst had probably used up its budgets.
The three refusals that we read of the second run had met their deadline, probably because the process of 45 old sites was saturated.

| ms for a contribution | 3acf31bf | 8c00a6ae, with all other work since |
| --- | --- | --- |
| all but the engine's and the compilers' threads | 17.2, 13.1, 15.0 | 13.1, 10.0, 10.8 |
| of which the loop | 10.7, 8.2, 9.7 | 8.1, 6.1, 6.9 |
| the whole peer | 35.8, 28.8, 32.0 | 18.5, 15.4, 16.4 |

In two more runs every site had analysts, and no old asker refused. **There the new sites' loops took 16 to 17 ms, against 7.4 to 8.0**, in three times the wake-ups. They were asking a pact that was `outdated` for them,
which is the likely cause. That was not profiled.

With roles, the first, second, third and fifth changes together took the loop to 1.02 and 0.78 of its cost, in two runs between which the builds changed places. Places differ in their roles, so only the mean of 0.89 counts.
For the whole peer it is 0.93. Coalescing adds up to a period to each hop, and twice that on emulated links. Its effect on the waits was not measured by itself.

## What failed

- **Huge pages for the classes' metadata, the startup cache and `malloc`.** We expected a tenth or more. The peer went from 17.9 to between 16.8 and 17.2 ms, and its loop gained 1 to 4%, for 55 MB more.
  So the misses are mostly of data, and not of translations.
- **Much longer trains.** With polls every 50 ms, gaps of 800 ms for 200 took the peer from 15.1 to 14.5 ms. With neither it took 17.5. So batching has no factor of two to give.
- **Slower renewals in a long queue** (cbe0b715). In the simulated corner's surge, probes and their replies fell from 1.1 to 0.7 for each contribution. That is about 0.1 ms, and a look-up's lost frame would wait seconds.
- **Netty without its checks and its recycler** saved 5% of the loop, which is not worth unchecked buffers. **A young generation of 16 MB**, to stay in the cache, saved nothing and cost 1.4 ms of collecting.

## What is left

- **The floor is high.** The 45 sites in one process have warm code, and decode and verify each query once for all. Each still spends 2.5 ms on its loop, roles included, and 1.6 on its disks.
  No method of the loop has a tenth of it. Halving it would take one request and one reply for many questions, which needs them to share an aggregator.
- **The benchmark hides most of the witnesses' cost.** Its batches come every 10 s, but a real collector commits every second. Amid a stream of questions each batch is announced to eight witnesses, which each rewrite a file.
  That is about 1 ms for an answer here, and would be several times that. It was not measured. Announcing every few seconds would remove it, at the price of older snapshots.
