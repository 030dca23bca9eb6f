# Does the corner predict 3,000 sites?

## The question

The corner's first 40 s and steady phase now pass: no miss, a p99 under 5 s, and over 99.9% covered. It has 72 sites in two cells, on one host.
It cannot show the slowest of 125 unequal machines, a rehash between 64 cells, a roster and manifests of 3,000, or a pact in which some role has always just been lost.
The simulator has those numbers, but modelled costs. **Do the steady goals hold for 3,000 full-size sites, and if not, what is behind?**

A site needs a third of a core and 1,365 MB, so the smallest cluster is 125 machines of eight cores, and one for the clients.

## The answer: it predicts the cost and the coverage, but not the waits

This is [one run](../bench/results/hunt-3000-a759bf5a.txt) of a759bf5a, with seed 2027. The corner's figures are from one run of 061854ec, which lacks pacing, admission by credit and giants.

| | the corner | 3,000 sites | 3,000 sites at 1c7d7674 |
| --- | --- | --- | --- |
| CPU ms at the mean site for an answer | 18 | 26 | 52 |
| first 40 s: missed of 280; p50 and p99, s | 0; 1.3, 3.0 | 0; 3.4, 8.4 | 99; 16.8 |
| steady: missed; p99, s | 0; 3.9 | 7 of 840; 19.3 | 306 of 840 |
| steady: healthy sites covered | 100% | 99.94% | 99.8% |
| surge: answers a second | 12.1 | 5.5 | 3.5 |

An `EXPLAIN ANALYZE` was sent every 4 s of the hunt's steady phase and surge, which added 4% to the load. Eight peers were profiled for 45 s. The hosts took up to a fifth of some machines' time.

- **CPU is no longer what is behind.** In the steady phase the busiest machine was 14% idle, and the median one 30%. In the surge they were 8% and 26% idle, while 93% of the questions got a 429.
- **A pass that does nothing takes 2.6 s**, and 3.7 under churn, where the simulator gives 1.2. For such a look-up the median site replied in 0.3 s, and the slowest mostly in 1 to 2. The rest is in no stage.
- **Sites that have just started set the waits.** The slowest of a pass took 2 to 10 s, and many of those were newcomers. The corner meets a few starts in a run, and this pact two or three a second.
- **For long stretches the median site replied to scans after 2 s**, and otherwise after 0.4. We take that for [pacing](pacing.md), whose horizon was set in the corner. No run without it was made.
- **Some plans do not fit.** 7,706 fell back to DuckDB for a full heap, and four of the seven refusals were of one anti-join. A reducer here takes a 64th of 3,000 sites' rows, which the corner never shows.
- **One peer ended with an `OutOfMemoryError`**, after the surge and so probably on a held-out shape. Its log does not say which memory.

The held-out shapes missed 33 of 840. Of those, 28 were all the questions of one shape, which joins flows with every member's blocklist and keeps the networks.

No checked answer was wrong: 30 of the hunt, and 24 of the held-out shapes. On six more the reference filled one machine's disk. All 1,000 IDs that were fetched afterwards gave the same bytes.

## Wrong guesses, and what failed

- **We tuned admission on the corner alone.** There the slow machine is full, so holding the others back pays. Here nothing is full, and a question's idle wait is three times as long.
- A last run without churn was to tell starts from capacity. It never began, because some site was not ready for two minutes. That may be the full disk, and we did not find out.

## The second question

We blamed that run's waits on [pacing](pacing-a-crowd.md), on [trips that do no work](an-idle-pass.md) and on [two plans](full-size-reducers.md), and changed all three from its logs alone.
The corner shows none of them, and the simulator only those that we put into it. **Were those the causes, and what is behind now?** It takes the same 126 machines, for one load.

## The answer: for the steady phase's tail they were, and for the surge they were not

This is one run of 71595edc, with the same seed and the same extra `EXPLAIN ANALYZE`, on other machines. The three changes were made together, so we cannot tell their gains apart.

| | a759bf5a | 71595edc |
| --- | --- | --- |
| first 40 s: p50 and p99, s | 3.4, 8.4 | 3.4, 7.4 |
| steady: p50 and p99, s | 5.0, 19.3 | 3.7, 9.6 |
| steady: look-ups' p50, s | 3.7 | 2.6 |
| steady: missed, of 840 | 7 | 2 |
| steady: plans that fell back to DuckDB | 7,706 | 5 |
| steady: CPU s for an answer | 78 | 64 |
| surge: answers a second | 5.5 | 5.2 |
| surge: healthy rows covered | 99.74% | 99.59% |

None of 30 answers was wrong, 500 IDs gave the same bytes, and no peer's last 500 lines of log speak of a full heap.

- **The steady wait is trips, and not work or churn.** The median machine was 39% idle, and the 40 s without faults were hardly quicker. A look-up's slowest site replied in 0.6 s, and its answer took 2.1.
- **Both refusals were large shuffles** that had run for 17 s: a median for each source, and distinct pairs of port and source. One lost its root then, and the other met the loss of 150 sites.
- **A burst upsets the roles.** In the surge's first 6 s, 1,093 sites stepped down, and roots made 1,549 failovers and 321 backups. The first answer came after 8 s.
- **Admission then swings.** Of the questions that were answered, 69 had been sent in 4 s, then 1 in the next 6 s, and so on. The median machine went between 4% and 36% idle.
- **The surge cannot pass at this cost.** 1,000 cores at 64 to 82 s for an answer give 12 to 15 a second, and 200 analysts need about 18.

Our wrong guess was that pacing had throttled the surge. It had slowed the steady phase.
