# Ticks and trains

## The problem

Every site pays for every question, whatever its rows. The event loop was 38% of all CPU [at 752 sites](a-quarter-of-the-pact.md), and a fifth of every machine [at 3,000](where-the-time-goes.md).
[The site's queue](one-queue.md) had replaced the release's trains and coalescing with batching that clocks itself, and the corner had got worse. The aim was 1.5 ms for all but the engine, at a site without roles in a surge.

**That is missed. Such a site's loop and commits went from 6.5 ms to 4.4 with ticks of 40 ms, and to 3.2 with 80.**

The profile is as flat as [before](fixed-cost.md). This is the loop at 3,000 sites, at bb0534819:

| share, % | for |
| --- | --- |
| 15 | receiving: TLS 3, the kernel 1, the emulated path 2, and the rest Netty's handlers and buffers |
| 14 | sending: TLS 1.5, the kernel 4 |
| 9 | waiting, and the queues of tasks and timers |
| 10 | reading and admitting a request. No pass over the plan has 2 |
| 6 | hashing, releasing and signing the rows |
| 12 | the roles' reviews |
| 12 | across all those: the quick compiler's stubs for calls, casts and lambdas |

A step takes several times what it takes in a hot loop, since its code has left the caches. So only more work in each waking cuts all of these at once.

## Method

Real peers got the hunt at a fiftieth of the data or less, on four cores of a busy Zen 4 virtual machine, with emulated links, rare commits and no churn. Their hourly budgets were raised.
The whole pact changed its setting every 8 or 10 s, so that all settings met the same noise. Figures are CPU ms for an answer, from the scheduler, and each table is one run.
In so small a pact a site *without roles* still asks, stores copies and now and then checks or leads, which a large pact's site seldom does. No rows were wrong in the runs that checked any.

## How long a tick, and what may end it

Six sites at 16 questions a second left their cores a third idle. These are the first of two rounds, since the budgets ran out in the second, and the medians of both.

| tick, ms | what ends a rest early | mean loop | median wait, s |
| --- | --- | --- | --- |
| none | | 13.6 | 1.0 |
| 25 | any other thread's result, as in the release | 12.2 | 1.2 |
| **25** | **nothing** | **10.8** | 1.4 |
| 50 | the disks' results | 10.8 | 1.6 |
| **50** | **nothing** | **9.1** | 1.9 |
| 100 | the disks' results | 9.5 | 1.9 |
| 200 | the disks' results | 7.6 | 2.9 |

- **Letting results wait doubles the gain.** For the same CPU, a short tick that nothing ends also delays less than a long one that something does.
- An answer waits for about 17 ticks, a few of them because the emulated path then made a frame wait twice.
- Even 200 ms does not halve the cost. At 16 a second that is only three questions in a waking.

## When to tick

Ticks buy CPU with time, so only a machine that is short of CPU should have them.

| signal | verdict |
| --- | --- |
| How long the pact's queries take, as in the release | Ticks lengthen that themselves, and machines with time to spare would pay too |
| A budget for the loop's share of a core | Not built. The slowest machine would stop saving once it met the budget |
| **The loop's own wait for a processor**, from `/proc/thread-self/schedstat` | Kept. It needs no frame, and grows smoothly |

| cores busy, % | 35 | 65 | 80 | 90 and more |
| --- | --- | --- | --- | --- |
| a holder's wait for each run, ms | 0.1 | 0.4 | 1.5 | 5 to 12 |

A site without roles waits half as long. A first rule of ten waits for a tick therefore never gave it more than 50 ms. Ticks also need four questions a second, or a lone question on a crowded machine would wait for nothing.
A link that has bytes left to send suspends them, or its rate would fall to a burst for each tick.

### The signal did not carry over

That table is of four cores. On the eight-core machines of a later run of 768 sites, at cc495678b, **the surge ran nearly without ticks**. With a tenth of the cores idle, a site's question waited 8 to 20 ms for its audit entry at the median, where full ticks take 50 to 70.
The loop took 70 to 85 ms a second there, and 50 to 57 on a machine that was full enough to tick. The length of one wait depends on the number of cores, and perhaps on the kernel. The waits' share does not:

| the loop's waiting, against its running | steady | surge |
| --- | --- | --- |
| the corner's median site, on four cores | 1.3 to 1.6 | 2.9 to 3.8 |
| the median machine of the 768 sites, on eight | 0.9 | 2.9 |

So ticks now begin at 1.25, and have their full length at 2.5. In the corner that is about what they were. The engine's slowdown separates the phases better, at 1 against 7.7, but lies in another module and depends on the engine's priority.

Ten real peers on five cores got the hunt at 9 questions a second, with a fiftieth of the data. A temporary build forced each setting for 10 s in turn. No rows were wrong.

| ticks | the loop, ms a second | commits | median wait, s |
| --- | --- | --- | --- |
| none | 199, 185, 182, 185 | 30, 27, 28, 27 | 2.1, 1.4, 1.0, 1.1 |
| a quarter of their length | 173, 160, 159, 152 | 26, 26, 25, 23 | 1.3, 1.3, 1.2, 1.2 |
| full | 132, 119, 112, 104 | 20, 19, 17, 16 | 1.9, 2.2, 1.9, 1.9 |

So full ticks save over a quarter of the loop and the commits, and each pass takes 0.7 s longer, look-ups included.

The 768 sites ran again at 1614ad92a, with other changes, and on machines that were a third slower. In the surge the loop took 18.7% of them for 21.9, commits 2.6 for 3.3, and the engine 31 as before. The disks flushed 440 times a second for 560.
The median wait for an audit entry went from 19 to 31 ms, so ticks now shorten themselves there: they bring the share down to 2.4. With their full length at 2, a tenth of those machines would nearly have it in the steady phase too.

## What each gains

Nine and then ten sites saturated the cores, with 70 and 90 analysts, for three and four rounds. Holders' ticks were 40 ms.

| | answers | cheapest site: loop, commits | dearest three: loop, commits | the mean loop in each round |
| --- | --- | --- | --- | --- |
| neither | 408 | 5.1, 1.0 | 11.6, 1.1 | 10.6, 9.7, 9.9 |
| ticks | 434 | 4.4, 0.8 | 10.9, 0.9 | 9.5, 9.4, 9.4 |
| **ticks, and trains every 240 ms** | **487** | 3.4, 0.5 | 9.7, 0.8 | 8.9, 8.2, 8.4 |
| ticks, and trains every 480 ms | 452 | 4.3, 0.5 | 10.9, 0.8 | 9.4, 9.7, 8.9 |
| neither | 643 | 4.6, 0.9 | 9.9, 0.9 | 9.4, 8.0, 7.9, 8.4 |
| ticks | 719 | 4.6, 0.7 | 9.2, 0.8 | 8.4, 7.2, 8.0, 6.1 |
| **ticks and trains** | **727** | 3.7, 0.5 | 9.7, 0.7 | 7.3, 7.9, 7.8, 7.0 |

So the pact gave 19% and 13% more answers, and the median wait fell. Holders gain little, since on saturated cores `SCHED_BATCH` already gathers their events. Of the trains' own gain only that in commits is sure.

One site without roles had a process to itself, beside 24 in another, at 15 answers a second. These periods were forced, for three rounds.

| tick, and gap between trains, ms | loop | commits | engine | the loop's wakings | all context switches |
| --- | --- | --- | --- | --- | --- |
| neither | 5.3 | 1.2 | 1.8 | 8.5 | 31 |
| 40, none | 3.8 | 0.8 | 1.6 | 2.0 | 19 |
| 40, 240 | 3.8 | 0.6 | 1.7 | 2.2 | 19 |
| 40, 240, for which look-ups wait too | 3.6 | 0.5 | 1.6 | 2.2 | 17 |
| 80, 480, for which look-ups wait too | 2.9 | 0.3 | 1.4 | 1.2 | 15 |

A pass meets such a site only once, so it gets ticks of up to 80 ms. Look-ups do not wait for trains. A quarter of the questions or more are look-ups, and each takes a train along, which is probably why longer gaps gained nothing. The last line is therefore a little better than what ships.

`SiteQueue` now reads 24 ahead and refills at 8, since a refill can take two ticks. The simulator has no caches and never ticks, so `RoleScriptsTest` has it claim to.

## Smaller things

The shares are of the loop in the profiles before. Only the first two were measured afterwards.

| change | gain |
| --- | --- |
| **Closing an audit hour** reads each line only as far as its asker. At 3,000 sites all did that at once, and took a tenth of a surge's CPU | 23 MB took 1.10 to 1.32 s, and then 0.78 to 0.97 (six times each). About half of that is gzip, which at level 4 takes a third less (timed apart) |
| `LookUps` has loops for streams | 2.2% to under 0.8% |
| Starved sites are counted once for a root's review, and not for each site | up to 1.3% |
| All sockets read into one buffer | up to 1.2% |
| Random numbers are drawn 64 at a time | up to 0.5% |

## The emulated path

It learned of a chunk only at a tick, and delivered it only at another, which a real path would not do. It now asks the kernel when the chunk came. That corrects a delay, and saves no CPU.
Without ticks it still wakes the loop twice for a frame. Holding frames at the sender only moves the second waking, and the kernel has no netem. With ticks both are shared, so **ticks save somewhat more here than on real links**.

## What is left

Checking one signature, making one and hashing take 0.2 ms here, and two frames through TLS and the kernel about 0.1. With a shared sync the floor is about 0.5 ms, so the cost is still seven times that.

- **A handler of our own around the TLS engine** could halve Netty's part, which by the profile is 5 to 8% of the loop. That is not worth leaving `SslHandler`, and was not built.
- **The plan is walked eight times**, for a sixth of the loop of a site without roles. Each walk but the parsing is 1 to 2%.
- The rest needs better compiled code, or one request for many questions.

## Wrong guesses

- I expected trains to matter more than ticks, since they make the same code run several times in a row. Look-ups keep them short.
- I expected the JSON to be two thirds of closing an hour, as the profile at 3,000 sites had it. On an idle core it is a third.
