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
