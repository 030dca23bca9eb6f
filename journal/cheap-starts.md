# Cheap starts, and optimised code for the loop

## The problem

At 3,000 sites two start every second. [There](where-the-time-goes.md) a restarted peer listened after 11 s and had joined after 20, and a newcomer after 25 and 39. Sites that had just started were the last of 37 to 61% of slow passes.
At [752 sites](a-quarter-of-the-pact.md) a restart cost about 26 s of CPU. And the event loop, 38% of a site's cost, ran in the quick compiler's code (C1), since [optimising everything](optimising-everything.md) with C2 took over 40 s.

All figures are CPU time, from pacts of four sites under the hunt's questions, on four cores of a crowded virtual machine. **Each is one run.** The machine's speed varied by a third, so compare only within a table.
Variants ran side by side, in pacts of their own. Those differ in their keys and round trips, which may move the loop's figure by a tenth.

## Where a restart's CPU went

A full-size site was killed and started again, at seven questions a second. These are its first 24 s, under a profiler, with no compiling ahead.

| seconds | all | C1 | C2 | engine | main thread | loop | rehearsal | sampling the logs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 30.6 | 8.8 | 5.1 | 5.5 | 3.7 | 3.0 | 0.9 | 0.7 |
| C1 after 256 calls; C2 after 130,000, or 4 million turns of a loop | 25.2 | 5.3 | 2.4 | 6.1 | 3.8 | 3.2 | 0.9 | 0.7 |
| after 1,000 calls; a million, or 16 million | 20.6 | 3.3 | 0.7 | 5.0 | 3.9 | 4.1 | 0.8 | 0.7 |
| 256 calls; a million, or 16 million; and C1 inlines less | 18.1 | 3.3 | 0.7 | 3.1 | 3.1 | 3.1 | 0.7 | 0.7 |

In the last two lines the askers had used up their budgets, so most questions were refused, and the engine and the loop had less to do. A warm site would have spent 3 to 4 s on that load.

- **Compiling was 45%.** A recorded method was compiled at its sixteenth call. That costs 0.3 ms, which is as much as several hundred interpreted calls. And each of 400 kernels went to C2 at once, at about 10 ms.
- **37% of C1's time went on scanning its own queue**, which so low a threshold made thousands long.
- Three fifths of the engine's part was loading logs, up to 70 minutes of them, of which most questions need 20.
- Of the main thread's 2.4 s in another run, 0.4 loaded the library for hashes, half of that to check its jar's signature with an interpreted SHA-256. The JVM also keeps no class of a signed jar in its cache.
  Opening DuckDB and the store took 0.4, the configuration 0.25, and TLS, the audit log and planning the first load 0.2 each. The benchmark's feeder took 0.2.

## What changed

| change | its own gain |
| --- | --- |
| A method is compiled once running it has cost about what compiling would: C1 after 512 calls, C2 after half a million or 8 million turns | compilers 13.9 s to between 4.0 and 7.7, by the table. The thresholds that ship lie between its lines |
| C1 inlines methods of up to 20 bytes, not 35 | with 15 bytes, the whole list took 6.6 s for 9.7, and its code 23 MB for 29 |
| No rehearsal after a restart, unless nobody asks | 0.9 s, and the compiling that it caused. Not measured alone |
| A restart loads 20 minutes, and begins before the audit log is read | not measured alone. A question that needs more loads it. [Since replaced](cold-sites-catch-up.md) |
| The two signed jars ship unsigned | about 0.3 s, from the profile. Not measured alone |
| A newcomer compiles ahead only after it has joined, so its first question stops it | up to 16 s, which it used to spend while it joined |
| [Roll calls end at a clear majority](#the-roll-call) | see there |

The old and the new build were then restarted in turn, twice each, at three questions a second, while the other peers on those cores were still cold. The new build has other work in it too.

| | until ready: seconds | its CPU, s | first 24 s: CPU | of which compilers | engine and loop |
| --- | --- | --- | --- | --- | --- |
| old | 18.3, 12.0 | 10.8, 13.5 | 15.0, 21.6 | 7.0, 11.1 | 2.8, 4.8 |
| new | 12.3, 8.8 | 9.3, 9.3 | 16.8, 18.2 | 4.0, 4.5 | 6.8, 7.7 |

**So the first 24 s cost about as much as before.** The new peer is counted sooner and so answers more in them, and spent 1.2 s of idle time on its heap's pages. But it also runs slower code for longer, and how much of the last column that is was not separated.

At 3,000 real sites, one run each. The second had the first five changes, together with fewer pauses and backups, a quicker opening of the store, and an early end for readers' roll calls. So the gain is not theirs alone.

| seconds: median, and 90th percentile | a restart listens | it has joined | a newcomer listens | it has joined |
| --- | --- | --- | --- | --- |
| before: 523 restarts, 76 newcomers | 11.0, 17.0 | 19.4, 29.3 | 20.3, 36.2 | 25.7, 39.4 |
| after: 356 and 51 | **5.4, 9.4** | **9.4, 16.3** | 11.0, 18.2 | 15.4, 20.0 |

A benchmark's newcomer first makes half an hour of logs, which a real one does not.

**Both aims were missed: a quarter of the CPU, and being counted within 5 s.** What is left is spread out: the main thread, the load, 2.5 s of C1, and the interpreter. Java 25 cannot keep compiled code, and a site does not keep its copy of the window on disk.
Those two are the next levers, at an estimated 6 s and 1.5 s. The floor is then the main thread's 2 s.

## Spare time

Compiling ahead took turns of 25 methods a second under load, whether or not the machine was full. Now it takes 50 ms, rests for 250, and goes on only if the cores that it may use were at least 15% idle during the rest.
The compilers keep their priority. A low one would stall every thread, since they hold locks that others need, and the collector waits for them. That is reasoned, and was not tried.

A first start now takes about 37 s of CPU in all, where it took 29. A founder can no longer count on compiling while it loads its logs. So at a first start a peer says `ready` when it has compiled, or at its first question, or 120 s after joining. It takes part meanwhile.
This makes a benchmark's pact like one that has been idle for days, as the head start did before by luck. Eight sites on four cores were ready after 89 s, and missed none of their first 80 questions. Nobody measured a founding that is attacked at once.

**Before that rule, the corner's first 15 s got worse.** In three runs of 6127b3894 it missed 42 to 49 of 105 questions, where an earlier build missed 0 to 2, and its largest site took three times the CPU for an answer.
The likely cause is that the pact was ready before the list was done, and the first question stopped the compiling. The 89 commonest kernels were then last in the list, since the recording's rehearsal runs them during its start. Kernels now come first. The cause was not proved.

## The knee

The recording now runs both compilers as usual, with full profiles, and whatever it optimises a peer optimises. No package is named, but that the kernels have a lower threshold.
Methods that were busy only in the recording's start come last: they were the first 1,300 of 4,800.

| methods for C2 | inlining: depth, bytes, code | C2's time, s | loop | engine | planning |
| --- | --- | --- | --- | --- | --- |
| the kernels' 400, as before | usual | 5 | | | |
| 4,800 | 6, 100, 1,000 | 24 to 29 | 13 to 21% less | 2% less to 4% more | 17 to 20% less |
| the same, with no uncommon traps | | 32 | 15% less | 15% more | 17% less |
| the first 2,600 of those, likewise | | 17 | 3% less | 16% more | 17% less |
| 7,600 | usual | 75 | 1 to 4% more | 11% more | 10 to 14% less |
| 3,900 | 6, usual | 52 | 18% less | 10% less | 16% less |
| **3,900** | **6, 50, 700** | **14** | **13% less** | **8% less** | **9% less** |

The last two are against the new policy with only the kernels optimised, and the others against the old policy. The third and fourth lines' pacts differed, as said above.

- **The size of what is inlined decides the cost**, far more than the depth does. It also decides what a later trap costs: C2 took 3.7 ms an answer in the first minute of load, where it took 15 with the usual sizes. That fades.
- **There is no knee at a few hundred methods.** The profile is flat, and no method has 1% of the loop.
- Methods that run once for a question gain nothing. After a trap they stay in profiling code for thousands of questions, which probably sank the 7,600.
- In one profile the loop's Java code fell by 39%. A third of the loop is native code and the kernel, and a tenth is stubs for interface calls, mostly in streams, whose profiles every caller shares.

So up to a tenth of a site's CPU is saved once the compilers are at rest, which no run waited for. That rests on single runs of pacts that differ. [The earlier trial](optimising-everything.md) saved 18% for 40 s. Anonymous memory is 889 to 904 MB, where it was 888 to 932. The cache has grown by 20 MB.

**Why the deferred variants of that trial gained nothing.** The JVM follows a method's highest recorded tier. One that was profiled but never optimised gets C1's counting code, and not its plain code.
And a method that was only interpreted in the recording had a profile of a dozen calls. This is from HotSpot's policy, and those runs were not repeated.

## The roll call

Between listening and joining, a restart waited 9 s. By the code, each cell rests for 2 s after any newcomer's round and waits 1.5 s for a straggler, and a coordinator waits 5 s for its slowest cell. At 3,000 sites there is always one of each.
[An early end](cold-sites.md) had been taken back, because a start of 3,000 failed with it and one other change. A coordinator now goes on at two thirds of the pact if its round only reads. In rounds with at most six waiters it does so for records too, and a cell goes on at four fifths and does not rest. A pact that starts together keeps its cells' slow, full rounds.
`StartingSitesTest` shows a newcomer ready within 3.5 s beside a stalled disk. **The rules for few waiters were not in the real run above**, and no start of 3,000 had tried them when this was written.

## Short commands

The operating guide's test starts about a hundred JVMs, and passed its five minutes on a crowded machine. Every short command now reads the archive of classes that the first `muster query` leaves.
In two runs each, `status` took 1.7 s of CPU for 2.6, `pact show` 1.7 for 2.0, and `steward init` 1.1 for 1.2. [A recorded cache](short-commands.md) has replaced that.

## Levers that were left

| lever | |
| --- | --- |
| Compact headers; huge pages for the heap and the code | Already on. `smaps` shows both wholly in huge pages |
| Sharing the cache between processes | Its read-only half, 56 MB, is shared. Linking dirties all of the other half, and Linux gives a file's private pages no huge ones |
| Switching `TieredStopAtLevel` while running, to bar C2 between turns | C1 reads it in the middle of a compilation. Not tried |
| Timers and trimming | Each under 0.5% of one profile. Not changed |
| The code cache's layout; the collector | Not tried here |

## Wrong guesses

- A process that only follows the list took 15 s for the 4,800, and 13 s with far less inlining. So I took inlining for harmless, and raised it. Real peers took twice to four times as long. Why they differ was not found.
- I expected code without traps to win, since the recording's pact is small. It saved about half of the later compiling, and cost the kernels more.
