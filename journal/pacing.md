# Keeping all sites at the head of the queue

## The problem

In [the corner](the-corner.md)'s surge the slow machine was the bottleneck, and yet only 82 to 88% busy. We sampled its threads every four seconds, at 88843c79 and on a busy host.

- Its eleven smaller sites raced through all 200 questions. For the first 12 s the flooded site's engine got 0.07 to 0.14 of a core, and no question could end without it.
- So the burst's look-ups took 9 to 11 s, although every site served them first.
- The rate looked hopeless, and 174 questions were cut after the smaller sites had computed them. Those made 558 contributions for 379 answers.
- Later the flooded site worked alone, and the machine was partly idle. The 82% also includes the time after the last question was asked.

We had suspected that the flooded site was capped by its workers or their niceness. It had two runnable workers nearly all the time, and so did each neighbour. No role was on that machine.

## The options

| option | verdict |
| --- | --- |
| Roots or aggregators hold a query back | Not built. The pact counts its queue by the requests to the sites, so held queries would need frames of their own. Every site would also look late, and a few slow ones could not be told from many |
| Work that is far from its turn runs at a lower priority | Not built. It leaves the loop's third of the cost, and does nothing between virtual machines |
| An urgent job moves a running one to the second lane, and takes its place (a198c3751) | Reverted. Every small site then runs three workers, and the look-ups gained nothing |
| **A site leaves a request unread until its turn is near** | Kept. It needs no new frame. A site works ahead if its jobs do not wait for a processor, so a stalled head idles nobody for long. It also does if its link is behind, since [deltas](deltas.md) need many contributions at once |

## Results

Four surges of 28 s followed one another in one pact of 72 real peers, on a quiet host and with no churn. Each line is one run, and the peers grew warmer, so trust only the large differences.

| in this order | answers a second | look-ups' p99, s | look-ups over 3 s | a small site's contributions, for the answers | healthy rows covered |
| --- | --- | --- | --- | --- | --- |
| pacing and passing, 50 s after the first question | 10.5 | 6.3 | 61 of 174 | 401 for 283 | 99.98% |
| neither | 13.7 | 5.4 | 97 of 208 | 562 for 349 | 99.99% |
| **pacing** | **14.7** | **3.2** | **2 of 178** | 497 for 403 | 99.60% |
| pacing and passing, with 0.6 of the horizon | 12.8 | 3.3 | 8 of 184 | 470 for 389 | 99.30% |

**Coverage fell.** With pacing the burst misses only narrowly, so it is not cut, and its last answers lack a slow site. Without it, 109 questions got a late 429 instead of 26.
In `simulate corner --cores 1.5 --seconds 30`, a burst's look-ups went from 2.9 to 1.6 s at p99, and the surge from 746 to 771 answers.

One whole corner with churn then gave 14.2 answers a second while the analysts asked, and no miss in the first 16 s. **It still missed 70%**, and the look-ups' p99 was 5.4 s.
The slow ones came in bunches, once other questions were being turned away. The flooded site was in 614 of 691 answers.

## The roofline

The slow machine is now 0 to 6% idle, and holds almost no role. It has 2.4 cores, and spends about 160 ms on an answer: 12 at each of eleven sites, and 29 at the flooded one.
Look-ups are replaced at once, so the 200 analysts' first long questions come with about 110 look-ups. All must be computed in 17 s, which takes 18.5 a second, or 130 ms.
At that moment the small sites have done just those, so no order of service can close the gap. Only a lower cost can.

## At 3,000 sites it throttled the steady load

A query counts as open until its pass ends, and at 3,000 sites that takes over 4 s with no queue. So more were open than had ended in 4 s, and the horizon shrank to its least.
Whenever 47 to 58 questions were open, the median site replied to a scan after 1.1 to 2.6 s, and otherwise after 0.4. The machines were 15 to 45% idle.

A contended site now takes up at least 15 requests a second, however many queries are open. In one run of `simulate corner --cores 1.5 --seconds 20` that cost a little:
the surge gave 580 answers for 595, and its look-ups' p99 was 3.1 s for 2.9.

## Working ahead only in idle time

Those 15 a second are all that the corner's slow machine can do, so there they undid the pacing. In 40 s its small sites made 763 contributions, and the flooded one 536.
We had read the first number as waste. It was not: 745 questions were asked. The small sites were only 200 ahead, and left the flooded site 0.3 of the 0.5 cores that it needs.

A job's wait cannot tell a saturated machine from a busy one. On machines that were 70% busy, jobs waited nearly three times as long as they ran.
So a site now reads its cores' idle time from Linux (`IdleShare`), and takes up 5 requests a second early for each 6% that is idle. Ended look-ups no longer widen the horizon.

Each line is one whole corner with churn. **The last three include cuts in the engine's cost, and the last two in the loop's**, so the rate is not the pacing's gain alone. The flooded site cost 30 to 32 ms a contribution in all four.

| | host's wait, s | answers a second | 429s | other misses | p99, s | healthy rows | flooded site's cores | look-ups' p50 and p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 a second (71595edc) | 61 | 14.0 | 2 | 6 of 745 | a miss | 99.42% | 0.44 | 2.0, 4.9 |
| by idle time, up to 60 a second | 68 | 16.4 | 0 | 5 of 877 | 18.5 | 99.95% | 0.49 | 1.5, 4.8 |
| **by idle time, up to 15** | 190 | 15.3 | 0 | 10 of 818 | a miss | 99.95% | 0.46 | 1.8, 4.8 |
| **the same, at 51920168** | 126 | 16.3 | 0 | 6 of 876 | 18.2 | 99.98% | 0.49 | 1.6, 4.9 |

Of the last 21 misses, 17 were asked at a peer that was then stalled, and the client waited for it. Of the others we traced one: its reducer stalled with 2 s left.
The limit of 15 comes from `simulate crowd --seconds 36`, whose surge gave 277 answers with 60, and 377 with 15 (one seed, on builds a few commits apart). Its machines are idle and its links are not.

**The cliff is still there.** A request is held for 12 s at most. Below about 11 scans a second, the small sites then all race again, and the flooded one gets 0.1 to 0.2 of a core.
On a host that waited 671 s, four surges gave 9 to 11 answers a second. Each cut 113 to 148 questions late, and missed 63 to 80%.
Holding requests for longer would lose all the sites of a machine in place of one. The cure is to cut the excess before then, but `Window` hopes until the end, since a burst on thin links does catch up.

## The look-ups of a burst

We traced the first 50 look-ups of four surges in one pact, on that same busy host. The figures are seconds from the surge's start, for the median look-up and the last. Each is one run.

| in this order | last site has read the request | has scanned | answer stored |
| --- | --- | --- | --- |
| threads of their own, and a longer pile | 2.5, 3.4 | 2.7, 3.4 | 3.3, 4.9 |
| threads of their own, at the loop's priority (5fccb612b, reverted) | 2.6, 4.1 | 3.2, 4.2 | 4.1, 5.5 |
| neither, and at least 15 requests a second | 2.4, 4.9 | 3.6, 5.4 | 4.3, 6.5 |
| **a longer pile: until three are left, or for 3 s** | 1.6, 3.0 | 2.7, 3.4 | 3.2, 4.2 |

We had guessed that look-ups waited behind running scans. With threads of their own they scanned at once, but took that time from the loops, which read the requests later.
The runs with the longer pile also took up at most 20 scans a second. That showed no saving in the engine's first 2 s, and was left out.

In those 2 s the slow machine spends 2.0 s on its loops, 1.1 s on the look-ups' scans and 0.8 s on planning, out of 4.8. With a second for the trips, the burst's last look-ups cannot end in 3 s at today's costs.
The other slow ones come in bunches just after a stall or a crash, since a pact of 72 waits 3 s for a newly silent site. **The look-ups' goal is missed** for both reasons.
