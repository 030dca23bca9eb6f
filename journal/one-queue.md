# One queue at a site

## The problem

Four mechanisms decided when a site took up a request. [`Pacing`](pacing.md) held it until an estimate of the pact's rate said that its turn was near.
[`Trains`](fixed-cost.md) held requests and results for up to 200 ms each, and `Coalescing` had the loop poll every 15 to 60 ms. `IdleShare` and `ProcessorWait` read the machine's state for them.
A query met those timers at every hop, and the slowest of 3,000 sites met them in full. None of them kept one member's questions from starving another's.

## The design

`SiteQueue` orders requests by deadline, unread. A request has a *seat* from its reading until the engine begins its scan.

- It gets one at once if fewer than 16 seated ones are ahead of it. So an idle site holds nothing back, and a look-up passes a long queue.
- The rest wait until only two are ahead, and are then read together. They share a waking and the audit log's sync.
- An asker that had more than half of the last 16 seats yields to every other asker.
- Merges, reductions, checks and look-ups may take one thread at the loop's priority. It uses a free place in the second lane, and so no further memory.

| choice | why not the other |
| --- | --- |
| A seat ends when the scan **begins** | If it lasted to the scan's end, three sweeps of a week would stop the site. The lanes already bound what runs |
| 16 seats, not 3 | A seat includes a sync. With 3 and a disk that takes 200 ms, a site could serve 15 queries a second at most |
| A query waits for its lists without a seat | A member could otherwise hold the seats by never sending them |
| The asker is read from the signed bytes, unverified | The request needs no new field. A false name gains only an earlier reading, which rejects it |

## What failed

**Whole batches.** The first queue let 16 through, of which one asker could have 8, and began the next batch when the engine had begun all of those. That bounds starvation neatly.
But in a burst each site seats the requests that reach it first, so sites finished different queries in time. `ExcessiveBurstTest` got 11 answers where it demands 14.
Fairness must cost nothing until somebody floods, and the order must otherwise be the same at every site.

**Ticks for a long queue** (the commit "Try ticks for a long queue beside the trains and no timers"). While requests waited, the loop polled every 30 ms, and results left every 200.
Nine real peers of full size shared four cores of a busy machine, in one cell, with 120 analysts. The pact changed between the three ways every 8 s, for 104 s. All three had the queue of whole batches, and no pacing.

| for a site and answer | all, ms | loop, ms | audit log, ms | context switches | look-ups' p50, s |
| --- | --- | --- | --- | --- | --- |
| **no timers** | 19.6 | 6.1 | 0.66 | 50 | 1.95 |
| ticks for a long queue | 21.4 | 6.8 | 0.70 | 52 | 2.25 |
| trains and coalescing | 18.4 | 5.4 | 0.42 | 43 | 2.00 |

Turns of one way differ by a quarter, so only the switches and the audit log's time are sure. Ticks saved no switch, since a site seldom has a long queue: only the slowest does.
**Trains and coalescing did save about 1 ms of 19**, and deleting them costs that.

## A bug on the way

A thread inherits the niceness of the thread that starts it, and `nice` adds to that. So the threads for long scans, which workers start, ran at 19 and not at 15, as did any worker that another had started.
`ThreadPriority` now counts from the main thread's.

## What the queue gains by itself

This is one run each of `simulate hunt --sites 188 --flooded-sites 1 --cost-factor 0.55 --seconds 30 --surge-seconds 30`, before and after the queue and the thread for urgent jobs, which were not measured apart.
Both have the admission by estimated rates, for which the pacing was made. The simulator has no batch scheduling.

| | steady p50, p99, s | its look-ups' p50 | surge, answers a second | missed |
| --- | --- | --- | --- | --- |
| pacing, trains and coalescing | 1.89, 5.19 | 1.44 | 11.9 | 80% |
| one queue | 1.70, 4.87 | 1.30 | 10.1 | 85% |

**So the queue did not match them in an overload.** We have not found how much of that is lost batching, and how much is small sites racing ahead on a shared machine.
Holding questions before the sites hear of them is meant to end the second, and the next section the first.

## Batching by the kernel

Batching that clocks itself does little in a loop. At 20 questions a second an event comes every 5 ms and takes 0.4, so the loop nearly always finds only one. Linux even helps to keep it so, by letting a thread that wakes preempt a running one.

Under `SCHED_BATCH` it does not. On an idle core the loop still runs at once. On a busy one it waits for the end of a time slice, and finds several events, and the scan that it would have interrupted keeps its caches.

Nine real peers at 0.4 of the full size shared four cores of a busy machine. All their threads changed policy every 4 s. The surge had 80 analysts and six turns of each, and the steady load three.

| for a site and answer | surge: ms | switches | answers a second | look-ups' p50, s | 8 a second: ms | switches | look-ups' p50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the default policy | 18.4 | 51 | 23.2 | 3.05 | 29.1 | 84 | 0.99 |
| **`SCHED_BATCH`** | 17.9 | 34 | 23.7 | 2.65 | 28.1 | 74 | 0.88 |
| that, with slices of 20 ms | 17.3 | 30 | 24.5 | 2.79 | 27.8 | 70 | 0.97 |

Turns of one policy differ by up to a quarter, so the switches are sure and the times are not. An earlier run with turns of 8 s gave 179 answers a turn by default, 202 under `SCHED_BATCH`, and about as many with slices of 10 or 30 ms.
That run then used up its nine askers' hourly budgets, and has only two good turns of each.
Longer slices are left out. They need Linux 6.12 and a raw system call, and on a crowded machine they would bring a loop's wait near to what counts as a stall.

## The rest of the fixed cost

**The goal of about 1 ms is far off.** In a surge, a site without roles spent 3.8 ms on its loop. This is the loop of three sites with few roles, at 7 questions a second, by async-profiler:

| share | for |
| --- | --- |
| 30% | sending and receiving: Netty, TLS and the sockets |
| 15% | waking, polling and Netty's task queue |
| 5% | parsing the plan, checking it, and its signature |
| 7% | the policy, before and after the scan |
| 3% | hashing and signing the rows |
| 14% | across all those: the quick compiler's calls through interfaces, type checks and making of lambdas |

No single method of Muster's has 2%. Serialising the plan again for the audit log is 0.5%, secure random numbers 0.7%, and reflection in `Messages` 0.8%, so those were left alone. Only fewer frames and better compiled code can move it much.

Two things in the engine were fixed costs too, and are gone. By the profile before, they took about 4% and up to 5% of a small site's stage. Neither was timed alone.

- `ScanPeriods.of` searched the plan by reflection for bounds that only its other caller wants.
- `SilentHours` dated a finding anew at each use, so a question that read an earlier snapshot could not use it, and ran a statement.
