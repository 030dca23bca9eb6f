# A window for each line

**The lines and the quicker of two were built, and [taken out again](#why-they-were-taken-out).** They are in a4fe63390, 3f4dd7b9f and 6d63edf25. Asking once has stayed.

## The problem

At 3,000 sites [the surge](does-the-corner-predict.md) got 5 answers a second, where its cost allowed about 10, and 91% of its questions got a 429.
Each asking peer estimated the pact's queue and rate from its cell-mates' reports, and turned away at once what seemed not to fit. Analysts asked again each second.
A burst was in before it was counted, so roots also cut questions that the sites had already worked on.

The plan had three rules: ask a site once, keep a window for each slot, and give a role to the quicker of two holders.
All figures here are simulated, of seed 1, unless they say otherwise. Other changes landed between the runs, so compare only within a table.

## Ask once

An aggregator no longer asks a starting site again, unless the root says that the terms need it.

| `simulate crowd --sites 188` | steady p50 | p99 | steady misses | surge's answers |
| --- | --- | --- | --- | --- |
| before | 8.5 s | 17.3 s | 1 of 274 | 275 |
| this rule alone | 6.9 s | 16.2 s | 3 of 279 | 335 |

Healthy coverage was 100% in both. A shortfall costs one more round trip before its sites are asked again.

## Where the window is kept

| option | verdict |
| --- | --- |
| At every aggregator, for its slot, as planned | Not built. It needs a slot's 64 aggregators to see the same passes. With the quicker of two they do not, and least of all in the slowest site's cell. A pass that one cell holds and others run costs the sites after all. A held pass also has its root, aggregators, reducers and checkers, and no place to show |
| One queue at one peer | Not built. It is a coordinator |
| **A keeper for each line of members** | Built. A waiting question is one item at one peer. It costs a round trip, which look-ups skip |

The seat is the question's and not the pass's, so no scout is wasted. A keeper's state is all in the tickets, so failover is the usual one.

## How large the window is

`QueueModel` runs real keepers and tickets before one queue, and takes seconds, where the simulator takes minutes. *Late* questions started, and missed their time.
The variants below were tried in it and not committed.

| variant | what happened |
| --- | --- |
| Any question that fits may start | Newer ones have more time, so they overtook. A flood on 10 a second had 253 late beside 600 answers |
| Strict order, a window of 5 s | None late in two lines. But a pact whose idle questions take 7 s gave 194 answers of 900: the window cannot grow beyond its target |
| Strict order, 12 s | 668 of 900 there, but 24 to 97 late a minute in floods |
| A rate from the number ahead at the start | Questions are not served exactly in order: 116 late in a burst on 5 a second |
| A rate from the ends during a question's own run | 12 late there. **Kept** |
| Twice the reserve, once the backlog is beyond the deadline | 0 late there. **Kept** |
| Each line by its own rate alone | With 16 lines and 15 a second, 2.5% were turned away for a line that was long by chance. In `simulate hunt`, one of two lines kept 8 seats and the other 31 |
| Half by its share of the pact's rate, which queries carry | None turned away there. **Kept**, with the lower of the two in an overload |
| Start everything once the pact seems to have time | One hopeful reading let a whole line in: 116 late. Now only a question that would be turned away gets that benefit |

So the hope of a window that estimates no rate was not met. Halving on lateness alone was not tried: it learns only by losing sites from answers, a deadline after the mistake.

## What it gives

| `simulate corner` | steady p50, p99 | burst of 200 | surge: answers, misses | its coverage | its look-ups' p99 |
| --- | --- | --- | --- | --- | --- |
| admission, with pacing and trains | 1.45 s, 2.38 s | all answered | 1,035, 4,064 | 99.91% | 4.0 s |
| an early form of lines, without those | 1.56 s, 2.50 s | 34 turned away | 1,030, 491 | 99.89% | 6.3 s |
| lines, with the site's queue, leases and the quicker of two by queues | 1.68 s, 2.61 s | 35 turned away | 970, 669 | 99.95% | 5.4 s |

| `simulate hunt --sites 188`, surge | answers a second | missed | CPU ms |
| --- | --- | --- | --- |
| costs times 0.3: admission, pacing and trains | 17.6 | 46% | 7.4 |
| the early form of lines, without those | 16.0 | 11% | 8.8 |
| today's costs: admission, pacing and trains | 7.6 | 93% | 27.5 |
| the early form of lines, without those | 7.2 | 66%, with 160 refusals | 31.8 |

**Lines cut the misses, and gave no more answers.** Their median machine was 8 to 15% idle in the hunt, so no control could have. Pacing read the old reports, so lines could not be measured beside it.
The steady median pays for the round trip, and the corner's burst loses a sixth that it used to answer just in time. The hunt has not been run with the final form, nor at 3,000 sites.

### Real peers

`chaos overload --sites 4 --scale 0.3`, on four cores, one run each. Most of its questions are look-ups.

| | best, answers a second | in the flood |
| --- | --- | --- |
| as simulated above, with other work on the same cores | 38.5 | 1.0 |
| at most 256 seats, a full line counts alone, and a silent keeper lets only four start | 44.0 | 11.2 |
| and only 16 of a peer's look-ups pass at a time | 43.5 | 17.0 |

The simulator had shown no such collapse. In the second run, look-ups passed the lines for the flood's first 10 s, and most of them were refused.
**The drill still fails**, with 39% where it demands 90%. The cause has not been found. Questions are planned before they wait, on the same saturated cores, and the simulator charges little for that. The old controls were not run at this size.

## The quicker of two

A peer's *delay* is the time that its contributions have lately taken. In the table it also included its longest queue. A role goes to the partner if the owner's is half as long again. Nothing is remembered beyond a report's 15 s.

| `simulate corner`, steady, all with lines | p50 | p99 |
| --- | --- | --- |
| stepping down | 1.55 s | 2.37 s |
| the quicker of two, and checkers that fall behind are replaced | 1.99 s | 9.87 s |
| the quicker of two, and a checker keeps its role | 1.60 s | 2.72 s |

The first try was four times worse at p99. A delay changes by the second, so checkers were replaced again and again, and each new one was sent all inputs. That rule is gone.

**The queue's length was then taken out of the delay.** With it, 200 flagships at once on 100 sites were no longer all answered (`BurstTest`). We infer that roles herd on stale news, and have not traced it. So a peer that is merely behind is no longer spared roles, which [once gave](ablation.md) a sixth more answers in a flood. That has not been measured again.

**Load reports stay**, as three numbers. A root in a large pact hears from a holder in another cell about once a minute, so a peer that stands out still tells its links, every 10 s.

## Wrong guesses

- **A prompt 429 can trust a line's last report for 5 s.** A fast pact drained in 2.5 s, started nothing, and so never said that it was empty: 58 answers a second of 100.
- **Look-ups flood if they are half of what a site sees.** Sites read them first, so any burst looked like that, and look-ups waited 14 s in the line.
- **A short deadline should get fewer first seats.** Then a few hurried questions would get 429s from an idle pact. They get as many, and a root gives a 429 for one that a tenth of the sites had no time for.
- **A quarter of a second more for the last sites would pay for the round trip.** It left the last steps too little, and a burst had refusals. It was taken back.
- **A question that ends near its deadline shows an overload.** With 4 s, two stalled peers are enough, and 37 of 60 were turned away.

## Why they were taken out

The real corner, on a machine of its own, three times each in turn: eee9d6456 against an early form of the lines on top of it. The first phase lasted 15 s and the steady one 20 s. In the first pair of runs the host took up to a sixth of the processors' time.

| surge | admission | lines |
| --- | --- | --- |
| answers a second | 6.8, 10.0, 10.4 | **10.2, 11.6, 11.6** |
| missed, % | 94, 89, 85 | **60, 58, 59** |
| CPU ms for a site and answer | 32.3, 23.3, 23.1 | **22.4, 18.9, 19.2** |
| healthy rows covered, % | **99.90, 99.83, 99.96** | 98.63, 99.68, 99.68 |

So on real peers they do give a sixth more answers, which the simulator had not shown. The slow machine was 94 to 97% busy with either, and most slow passes waited for its flooded site.

But they had not matched what they replace. They cover fewer healthy rows, and the whole suite found that they turn away questions which a pact can answer:

- `SurgeTest` had 81 and 150 slow 429s while aggregators crashed or stalled, and `AdmissionTest` 82 for analysts who arrive one by one. `RestartsTest` got 429s in a pact with no queue.
- `BurstTest`, `BecomingReadyTest` and `StartingTogetherTest` failed too.
- An independent reader ran the cases that `KeeperTest` had dropped from `WindowTest`. 550 analysts on a pact of 60 a second got 9,503 prompt 429s, where they had got none.

The keeper had also grown into one more estimator, with about thirty constants. A next try should keep the ticket and the line, and turn a question away only when it is still waiting with too little time left.
