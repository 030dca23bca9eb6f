# Pacing and admission at 3,000 sites

## The problem

[Pacing](pacing.md) and [the credit](admission-credit.md) were built on 72 sites, where an idle pact answers in 1 s. At 3,000 it takes 3 to 5 s, and the machines were 15 to 45% idle while questions waited.

- Under the steady load, the median site replied to scans after 1.1 to 2.6 s for half a minute, and to look-ups after 0.4. Only pacing tells those two apart at a small site.
- The surge gave 5.5 answers a second. After 12 s, 145 of its first 200 questions were cut, and in the next 9 s only 7 were admitted.

## The causes

1. The horizon let a contended pact finish only 32 queries in each query's wait.
2. Eleven open look-ups were a pile, which stops all scans for 2 s. The steady load has six or seven open on average. This cause was found in the code and the simulator, since real peers do not log it.
3. An aggregator did not report the end of its last query. While questions are turned away, the queue therefore read long and the rate low.
4. Every open query asks a starting site again, and those go ahead of the new queries, which are the ones that wait for it.

## Results

`simulate crowd` has 376 sites with round trips of 400 to 600 ms, and 2.5 restarts a second. A restarted site is three times slower for 30 s.
Each line adds to the one before. Each is one run of one seed, so the tails and the surge's differences may be chance.

| | steady p50, s | its flagships' p50 | its p99 | its misses | surge's answers | its refusals | its healthy sites |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 7.4 | 9.0 | 14.5 | 0 | 359 | 13 | 99.94% |
| 1: at least 15 requests a second | 7.1 | 8.1 | 17.0 | 0 | 403 | 6 | 99.96% |
| **2 and 3: a pile is ten more than usual; a last report** | 5.9 | 6.8 | 14.7 | 2 | 383 | 8 | 100% |
| 4: repeated requests go last (a2ef8ad2f, reverted) | 5.4 | 6.1 | 15.6 | 0 | 439 | 40 | 99.82% |

The fourth was reverted for its coverage and refusals, and so was [a milder form](cold-sites.md), with the rule that it came with. One known flaw is that a site's rows then also go last on its link, when the query does wait for them.
In `simulate corner --cores 1.5 --seconds 20`, which has no restarts, the changes together cost 4% of the surge's answers (570 for 595), and the look-ups' p99 rose from 2.9 to 3.3 s.

The last report was measured alone in a copy of `QueueModel` whose 47 aggregators report only when real ones do. It had 200 analysts and five seeds, and gives the share of the pact's rate that was used.

| the steps after collecting take | 7 answers a second | 10 | 15 |
| --- | --- | --- | --- |
| 5 s | 94%, then 98% | 98%, then 99% | 100%, then 100% |
| 7 s | 72%, then 91% | 82%, then 91% | 88%, then 90% |

## Wrong guesses

| we expected | what happened |
| --- | --- |
| The window's rule throttles a pact with long waits | With fresh reports it uses 99% of the rate when the later steps take 5 s, and 89 to 93% at 7 s |
| Passes wait for the sites that `EXPLAIN ANALYZE` lists as slowest | Of 71 listed with over 2 s, 33 joined after the pass began, so probably nobody waited for them. Eight had joined in the 5 s before, and none in the 25 s before that |
| A smaller pact would show the throttle in its waits | With 12 sites the waits were nearly the same with no pacing at all. `CrowdTest` counts contributions instead |

## Admission in bunches

At 71595edc, 3,000 real sites admitted 69 questions that got answers in 4 s, then 1 in 6 s, and later 66 in 4 s. Of the first bunch, 40 more were cut after 12 s.
About 130 questions came each second, and all peers saw the same room until the admitted ones had been counted.

| option | verdict |
| --- | --- |
| A chance that falls as the queue nears its limit, as in RED | Worked out. The demand of one delay is several times any width that fits in the queue, so it swings as before |
| A peer backs off after its own 429s | Each peer has one analyst, so that thins nothing |
| **The chance is the wanted rate over the rate of 429s** (`Throttle`) | Kept. Each report counts its sender's 429s, and those heard are a sample of the pact. With few 429s the chance is 1 |

`QueueModel` had 200 analysts and later steps of 3 s. These are the questions that were admitted and then lost, in the minute after the burst, without and with the throttle. All of the rate was used in each.

| a query is counted after | 5 answers a second | 7 | 10 |
| --- | --- | --- | --- |
| 0.3 s | 219, then 0 | 30, then 0 | 33, then 19 |
| 1 s | 520, then 0 | 339, then 43 | 69, then 20 |
| 3 s | 535, then 22 | 355, then 30 | 86, then 31 |

Many 429s now also make the pact count as busy, since real roots made 1,200 backups in 20 s of that surge.
**In one seed of `simulate crowd` these two gained nothing**: 342 answers with them, and 365 without. Another seed gave 436 with them, so that is within the noise.

In the surge's first 6 s, 1,093 real sites stepped down, where about 60 do in 10 s. Each compared its new times with reports that could be 15 s old.
A site must now still stand out when three quarters of the others have reported again.

With these and [pacing by idle time](pacing.md#working-ahead-only-in-idle-time), the surge of `simulate crowd --seconds 36` went from 343 to 377 answers, and from 99.93% to 99.99% of the healthy sites.
That is one seed, with other changes between the builds. None of the three was measured by itself on real machines.

## What is left

A pact that gives 10 answers a second cannot hold 200 analysts for 20 s. Those who are turned away ask again each second, which makes 35 look-ups a second, so most look-ups get a 429 too.
A burst's 50 look-ups also use up the allowance of the next 15 s.
