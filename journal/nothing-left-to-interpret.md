# Nothing left to interpret

## The problem

[The corner's surge](the-corner-again.md#against-the-release) took 19 ms for a site and answer, where 0.3.0 took 14, and moved 11 MB where that moved 6.
The aim was whole milliseconds from all but a site's own scan.

### The bytes

These are from one run of the corner at 4c1af743a, by each site's counters.

| MB an answer | contributions | all that was sent | ratio |
| --- | --- | --- | --- |
| steady | 4.35 | 11.9 | 2.7 |
| surge | 3.43 | 8.0 | 2.3 |

Seals add about 0.8 to that ratio, so 0.3.0 has 1.8. The root's own partition is [always checked](sampling-checks.md), and with two cells it has half of the rows, which adds 0.4. The drawn holders add 0.1.
Those shares are counted, and not measured. They explain the surge, and not the steady phase's further 0.4. Passes that are checked whole and the flooded site's larger share are the likely rest.

Notes and probes are no cause: a site without roles receives 6 kB an answer. Nor are gateways, since thin sites sent about what they contributed. The surge ran 102 plans for an answer, and the steady phase 91.
**At 3,000 sites the root has a sixty-fourth, so these bytes are the corner's own.**

### The time

The corner could not be profiled: attaching to 72 busy peers took longer than the surge. Its threads' times are from the scheduler, on a crowded host that took 32 ms for an answer.
The profile is of a surge of 12 full-size sites in two cells, on four cores. So small a pact overstates roles, replicas and planning.

| thread | corner's mean site, ms | its flooded site | 12 sites, % | the parts of that share |
| --- | --- | --- | --- | --- |
| engine | 12.9 | 13.6 | 35 | own stage 18, merging 5.8, reducing 5.8, dealing 1.8 |
| event loop | 9.3 | 5.6 | 28 | reviews 6.2, sending 2.9, receiving 2.2, signatures 2.0, hashes 0.8 |
| compilers | 3.8 | 2.5 | 8.4 | |
| commits: audit and notes | 1.3 | | 3.0 | syncs 1.3 |
| planning | 1.1 | 1.0 | 6.1 | |
| collector | 1.1 | 4.0 | 3.9 | young 2.7 |
| replicas | 0.8 | 0.6 | 2.6 | |

By Muster's own methods that is as flat as [ever](ticks.md). **Sorted by the kind of the innermost frame, it is not.**

| innermost frame | % of all threads |
| --- | --- |
| the JVM's classes for lambdas | 3.0 |
| method handles, mostly making lambdas | 2.9 |
| adapters between interpreted and compiled code, which the profiler calls `L`, `LL` and so on | 2.7 |
| the interpreter itself | 1.0 |
| stubs for interface and virtual calls | 4.6 |

A peer [compiles ahead](compiling-ahead.md), so we had thought that nothing was interpreted. There were two holes.

1. **A lambda's class has no name**, so the script cannot list it. It was interpreted for its first 512 calls, which for most is 512 questions, and each call crossed two adapters. The quick compiler also makes a lambda through a chain of method handles.
2. **The recording inlined small methods**, and so never compiled or listed them. A peer inlines less, and interpreted them.

## The options

Pacts of four full-size sites ran side by side on four cores, at five of the hunt's questions a second. Figures are CPU ms for a site and answer, in seconds 17 to 63 of the load.
**Each is one run, so compare only within a table.** None of the few answers whose rows were checked was wrong.

| | all | loop | engine | planning | compilers | collector |
| --- | --- | --- | --- | --- | --- | --- |
| before | 52.6 | 17.3 | 13.5 | 6.5 | 4.8 | 2.1 |
| compile lambdas and method handles after a fiftieth of the calls | 50.8 | 15.3 | 12.1 | 6.1 | 8.0 | 1.0 |
| **ordinary classes for lambdas** | **44.9** | 15.5 | 11.7 | 5.8 | 3.0 | 1.0 |

The collector's difference is probably one full collection. In the next 20 s the profiles had 10,126, 9,691 and 9,125 samples, so **the gain is 10 to 12%**.
The lower threshold needs no build step, but compiles during the attack, and leaves the making of lambdas as it is.

| | all | loop | engine | planning | compilers | interpreted, % |
| --- | --- | --- | --- | --- | --- | --- |
| ordinary classes | 48.3 | 16.9 | 12.6 | 6.1 | 3.1 | 4.0 |
| **and a recording that inlines nothing, and compiles after 16 calls** | **45.6** | 15.4 | 12.2 | 5.8 | 2.9 | 1.1 |

**That is 5% more.** In a surge of eight sites 1.3% was still interpreted, so the recording's pact needs no surge of its own.

Records' `equals` and `hashCode` are method handles too, and were 1.0% of the profile. They are rewritten in the same way, which was not timed alone.

The ordinary classes have since been [timed three times](full-collections.md#the-lambdas-classes-stay).

**The corner has not timed these changes by themselves.** A last pair of pacts, with all of them, ran beside a build and was thrown away.

Listing the JVM's own classes would need an agent, and was not tried. The rewriting is `StaticCalls`, on the JDK's library for class files. It runs when the program is packaged, so tests named `IT` and `muster simulate` run the rewritten code, and other tests mostly the compiler's.
Once, all 12,820 classes were verified, and every call in the 9,398 new ones was resolved.

## What it costs

- The script has 35,500 methods for 22,800, and 6,200 for the optimising compiler in place of 4,000. The new ones are tiny. Until ready, a peer took 44.8 s of CPU for 45.0 with the ordinary classes, and then 45.7 for 42.7 with the new recording.
- A peer has 13 MB more resident. The recording took 154 s of CPU for 149.
- A stack trace has a frame such as `Root$$Site3.run` for each lambda.
- A restarted peer gains only as it compiles, apart from the cheaper making of lambdas. That was not measured.

## What was left

| option | why not |
| --- | --- |
| Keep rehashed rows away from the root | Counted at 0.4 ms in the corner, and nothing at 3,000 sites |
| More reducers in a small pact, to shrink the root's share | Counted at 0.1 ms, after their fixed costs |
| Draw the aggregators while the reducers work | A root whose accomplice was drawn could move the lie to a reducer, and have a second chance |
| Cancel a stalled site's calls | A caller sends no cancellation to a site that it suspects, so a stalled one wakes to stale requests, which have the earliest deadlines. We estimate 30 to 40 scans for each stall at 3,000 sites. Letting `OutgoingCalls.Call.cancel` send in the state `STALLED` passed a new test of calls, but its simulations were not finished, and it is not in |
| Loops for the streams in the roles' reviews | No method has 0.3%, and all together have about 2 |
| Fewer traps | A peer optimised only 125 methods in its first 80 s of load. Half were again after a trap, and the rest have hidden classes or are the benchmark's own. They take 4% of the CPU, and fade |
| Shorter full collections | **An empty peer's takes 170 ms**, of which about 100 go on its compiled methods. Without unloading of classes it took as long. Clearing soft references at once saved 40, which are the precompiler's `Method`s, and those go by themselves after some minutes |
| Less promotion | In a small pact's surge, each young collection promoted about 6 MB of 136. What that is was not found |

## The distance from the floor

The floor is about 2 ms. If the corner gains a sixth, as these pacts did, it still takes eight times that. Of a small pact's surge, stubs now take 5.5%, the quick compiler's code 12%, and the kernel 8%.
The 2.2 s from the manifest to the stored answer are as they were.

## Wrong guesses

- We expected the bytes to hide waste, and merging to be the largest lever. The bytes are the checks' price, and the merging's loops are where [the last attempt](a-cheaper-shuffle.md) left them.
- Earlier profiles were read by Muster's methods, which spreads this cost over all of them. It shows only with the profiler's annotations of frames.
