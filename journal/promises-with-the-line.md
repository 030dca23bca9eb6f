# The check of the promises, after the line and the batch log

**The problem.** [The batch log](batch-log.md), [shared writes of notes](notes-share-a-write.md), [the line](one-line.md) and [sampled checks](sampling-checks.md) had met no check of the promises.
An independent model tester listed what they promise, as numbers 151 to 154 of [the list](../checks/promises/PROMISES.md), taught the check, and ran it.

| new in the check | it demands |
| --- | --- |
| A surge of 200 analysts. At its peak the keepers and three more sites lose their power amid batches, one stands still, one gets an older disk, and three are cut off | An answer in every 20 s, and at most a tenth refused. That is the burst's bound, and was set before the first run |
| Every 429 of a ready peer | A wait of a third of the deadline, unless 256 questions were open |
| Large questions at the largest sites | A sample only with several reducers, never with `"checks": "all"`, with its warning, and with the root's steps in it |

The list had said that the check asks nothing large enough to be sampled. One answer in 19 was.

## The runs

Both were of 4c1af743a, on eight cores of a busy host. **Those cores were idle for under 2% of the time**, and a start took about 45 s. A build shared them during the first run, and that run's judge during the second.
So they say much about losses and rows, and little about time: 535 owed questions were excused as slow.

| | seed 89611, wide | seed 80788, local |
| --- | --- | --- |
| Answers compared with PostgreSQL, **all exact** | 1,559 | 1,613 |
| Batches, **none lost or doubled** | 10,315 | 10,465 |
| Starts, losses of power, lost or older disks | 138, 35, 19 | 134, 32, 17 |
| Sampled answers, all by the rules | 65 | 62 |
| 429s, none too soon | 631 | 396 |
| The burst: answers, 429s, refusals | 47, 151, 0 | 60, 139, 0 |
| The surge: the same | 217, 444, **95** | 181, 230, **113** |
| Forged breaches, all caught | 128 | 127 |
| Promises that held, and broke | 93, 11 | 97, 4 |

### Breaches of the product

All are about time, and none is fixed.

| promise | what happened |
| --- | --- |
| 26, 152 | 13% and 21% of the surge were refused at the deadline, many with 26 to 33 of 34 sites reached. Some came before any fault. A root waited for one late site until its ceiling of 17 s, and the last steps then took over 3 s. That is [what 3,000 sites showed](where-the-time-goes.md), and it takes only eight cores: `checks/promises/promises --only surge --seconds 1` |
| 22 | Nine replies of starting peers came 1.1 to 2.9 s after their deadlines, while all 34 were starting at once |
| 87 | One question with 3 s was refused with all 12 sites `unreachable`, its asker too. One of the 12 had opened its port half a second after the question was sent, and is inferred to have been the root |
| 24 | One question with 6 s found no root in the surge. That would have been excused as slow, but it called one sound site `unreachable`. The cause is not known |
| 122 | A second peer had not exited after 40 s. Its log is empty, so it had not even started. Fencing was therefore not tried |

### Mistakes of the check

The first run's other five broken promises were replies that the manual describes. A second model reader found the changes **slightly too lenient**, which is not mended: an import that held records may exit with any code, and any 409 in that window passes. The first reply had been documented only in part.

| reply | the judge now |
| --- | --- |
| An import held an erased record whose date lay ahead, and exited with 1 | Demands that it is held, and takes that exit code only from an import that held records |
| A machine that was set back gave a 409 for withdrawing a number beyond its image | Takes that only for such a number, and only until the loss is accepted |
| A question with `"checks": "all"` was refused for building on a sampled answer | Demands that refusal. [lists.md](../docs/lists.md) had not said so |

Judged again, that record breaks only the promises above, but for 24. Judging the forgeries took over 20 minutes on one busy core. They now use all cores, and the whole judgement takes four.

## The referee and the drills

Each ran once, on the same eight cores. All but the first had a later build, which leaves wide passes more time, and shared the cores with a compilation or with each other. That was a mistake, and spoilt three of them.

| run | result |
| --- | --- |
| An outside referee, 60 sites, seed 708382 | All seven checks held. All 344 owed questions were answered, in a median of 2.2 s, and 204 were compared |
| The same, 150 sites in six processes, seed 55190 | **Two checks failed.** The faults struck five of the six. One restarted process took 92 s to open its ports, so its loss was never accepted. It opened them as `holes` ended, so starvation is the likely cause, but is not proved |
| `chaos overload`, on about 3.5 cores | No verdict: a time limit of 330 s around it ended it in the flood. 64 analysts got 5 answers a second. **192 got none for over ten seconds, and 70 refusals.** In the flood a fifth of the replies were refusals |
| `chaos holes` | **It could not be set up**: after four minutes some of its 60 peers took no batches |
| `chaos skew` | **One check of ten failed**: the first of three joins, of 162,019 rows, got 8 reducers, and the drill demands 16. Why is not known. Every pass was within 1.07 times the mean, and every answer was exact |
| `chaos fanin` and `large` | Not run |

## Again, after the fixes

These ran at d69f61f9c, side by side on a machine of 32 cores, with eight cores each and nothing else on those. So they had more processor time than the runs above, and **the surge's gain is not the code's alone**.

| the check of promises | seed 73411 | seed 73412 |
| --- | --- | --- |
| Answers compared with PostgreSQL, **all exact** | 2,240 | 2,527 |
| Losses of power, with **no batch lost** | 71 | 72 |
| The burst: answers, 429s, refusals | 198, 0, 0 | 198, 0, 0 |
| The surge: the same | 688, 2, **0** | 717, 0, **0** |
| Forged breaches that were caught | 131 of 131 | **130** of 131 |
| Checks that passed, and failed | 103, **2** | 103, **2** |

- In the first, four of 658 owed questions were refused with every site `late`, and one local question ran out of time. All five fell within nine seconds. A stall of the machine's one disk is my guess, since a drill was loading 160 sites then. It was not traced.
- In the second, one of 467 replies of starting peers came 1.3 s after its deadline. And the judge missed the forgery "a snapshot's loss that nobody accepted", so that check proves nothing in this run.

| run | result |
| --- | --- |
| The referee, 60 sites, seed 73460 | All seven checks held. No owed question was missed; a median of 1.5 s and a p99 of 5.4; every healthy site covered |
| `chaos fanin`, `chaos holes` | Every check held |
| `chaos skew` | **Failed** on eight cores, where setting up took 4.5 minutes: its joins had too few rows for a second reducer. With the same seed on 16 cores that took one minute, and all held, with 590,000 rows or more. So its logs probably age out of its window while it sets up |
| `chaos overload` | **Two of 11 checks failed.** It kept 19.9 answers a second of its best 28.6, and 440 of 3,727 misses were refusals at the deadline, not 429s. No answer was wrong, and no state was left |
| `./muster demo`, in a clean clone, on four cores | It answered, also while peers were killed and frozen |

## 2,000 new seeds

Of seeds 100000 to 101999 of `simulate mixed`, at d69f61f9c, 1,994 passed and **six failed**: 100104, 100119, 100782, 101589, 101712 and 101763. Each is a question that was refused though enough sites were healthy, with "The query could not be finished by the deadline". None has a wrong answer or a loss.

The first two also fail at 4c1af743a. In both a site was expelled within a second of the asking, so I took them for seals whose aggregator's key had gone. Having the root give up such seals cured none of the five that were tried, and was taken back. **The cause is not known.**

## The referee at 3,000 sites

It ran 3,000 sites in 60 processes on a quiet machine of 32 cores, with a tenth of its usual logs and four analysts for 120 s. Its faults were pauses, kills, cuts, departures, joins, and lost, older and destroyed disks.

| commit and seed | its seven checks | owed questions answered | p50, s | p99, s | healthy sites covered: mean, and worst answer | ready after, s | healed after, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d69f61f9c, 73101 | all held | 129 of 129 | 2.14 | 15.8 | 99.97%, 95.9% | 151 | 56 |

Faults struck sites 908 times. The aim for the p99 is 5 s, and is missed. 0.3.0 had refused about half of such questions.

## A second reading of changed tests

| test | verdict |
| --- | --- |
| `SharedWorkTest` | As strict, and it gained a case |
| `DamagedStoreTest`, `TornLogIT`, `HotCopyTest`, `SiteStoreTest`, `StoreModelTest` | As strict. They reach DuckDB's log by another way, with the same assertions |
| `StoreUnderFaultsTest` | **Weaker**, though hardly changed: its 5,000 rows now went to the batch log, so no kill met a batch on its direct way, and no write of the batch log failed. Both cases are added |
| `LineTest`'s lying member | **Weaker.** The old liar met a surge and sent extreme numbers, and the new one met only a steady load. Both are added, and pass |
| `TrainsTest` | **Weaker** by a scan that is cancelled twice, and by the order of results. Both are back. The cases of a full train went with that rule. Nothing tests that a site without roles has longer ticks |
| `ProcessorWaitTest` | Had no successor, and has one again. The long wait that must count for little is 0.5 s, for 60: the new average is of readings, and `Ticks` caps it |
| A forged relayed frame | The new sign is more direct, but shows in only a third of the seeds, and only if the reply goes through the forger. `CallsTest` now forges one, with a true frame as its control |
| `HuntTest` | **Weaker**, at four times the cost. At twice the cost, the wait for the engine and the planner must now grow too. A first try, with all of the wait but distance, failed at 262 ms against 264: half of that is the loop's chance pauses. So the whole wait is still not tested at twice the cost |
