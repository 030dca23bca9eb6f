# Full collections, and the JVM's other levers

## The problem

[One run of 3,000 sites](where-the-time-goes.md) had 8,600 full collections of 0.4 s. In a surge of 768 sites at cc495678b a peer was paused for 4.7% of the time, and such pauses were half of the tail.
On three of its machines the full collections took 2.9% of the CPU and the young ones 2.4. Another 1.4% went on the barrier that each compiled method passes at its first call after a full one.

The trials here are pacts of four full-size sites, side by side on five cores of a crowded virtual machine. So small a pact overstates roles and planning. **Each is one run, unless it says otherwise.**

## Who asks, and for what

- **The code cache asks once in a process**, when 36 MB have been compiled. In a restarted peer that can fall under load. So up to 3,500 of the 8,600 were these.
- The others are `HeapAlarm`'s, shortly before the JVM's own would come. A young collection promotes 5 to 7 MB in a surge, which makes a full one about every minute. A flooded site has one every 8 s.
- Of that garbage, 60% are arrays of bytes and 33% arrays of longs, by one histogram. We take the first for blocks and contributions, which live as long as their question, and the second for the vectors of running jobs, which overflow the survivor space.

## Why one takes so long

| of 360 ms, with 140 MB alive | ms |
| --- | --- |
| marking a million objects | 120 |
| walking 37,000 compiled methods: to unload them; to adjust their pointers | 90; 45 |
| the heap's own pointers and new addresses, and moving it | 105 |

A third of the objects were the `Method`s that compiling ahead had looked up, which the JVM holds softly for eight minutes.
On a full machine the collector's thread then waits 2.5 times as long as it runs. That is a site's third of a core, so **a pause lasts 1.2 s**.

## What changed

| option | gain |
| --- | --- |
| `SweeperThreshold=60` | None of ten peers collected for its code |
| `NmethodSweepActivity=0` | Compiled code that has not run lately is never dropped. The JVM had allowed it 15 collections in one peer. It is a precaution, and no gain was shown |
| `SoftRefLRUPolicyMSPerMB=50` | 320 and 267 ms of CPU for a full collection, against 352 and 315 |

## Larger survivor spaces lost again

Both trials were surges. The collector's CPU is in ms for a contribution, and the pauses are by the clock.

| eden and a survivor space, MB; filled to; oldest age | promoted by a young collection, MB | its pause, ms | full collections | CPU |
| --- | --- | --- | --- | --- |
| **136, 17; 50%; 15** | 4.7 | 28 | 4 | 1.8 |
| 136, 17; 95%; 15 | 4.1 | 43 | 3 | 2.1 |
| 136, 45; 95%; 15 | 1.1 | 55 | 0 | 2.2 |
| *with a flooded site:* **136, 17; 50%; 15** | 16.1 | 26 | 27 | 7.2 |
| 102, 34; 90%; 5 | 8.3 | 32 | 19 | 7.4 |
| 136, 45; 90%; 5 | 9.0 | 41 | 20 | 7.2 |

They make full collections rarer at no less CPU, and take 17 to 28 MB from what questions may use. **Rarer does not help a pass.** At 3,000 sites some 60 peers are in a full collection at any moment of a surge, and the last of 30 is hardly earlier than the last of 60.
Only a shorter pause would help. G1 has one, [costs 6%, and had no shorter tail](where-the-time-goes.md#the-collectors).

Lowering all other threads, so that the collector's goes first, would gain nothing. Linux shares the processors out between sessions or control groups first, and in a pause that thread is the only one that its peer runs.
The 768 sites bear this out: on a half-idle machine a thread twelve steps below the collector's waited only 1.3 times as long. It was not tried.

## Other levers

| lever | CPU ms for a contribution, in spells of 15 to 20 s | |
| --- | --- | --- |
| Huge pages for the written half of the startup cache, which has the classes' tables | 45.1, 46.5, 42.9, 47.1 against 46.8, 47.4, 44.3, 47.2 | 2%. The JVM maps that file itself, so the trial needed a library in C to take its place. Not kept |
| C2 inlines up to 100 bytes and 1,200 of code, for 50 and 700 | 36.1, 33.1, 38.2 against 36.7, 35.5, 40.0 | 4%, of which a third is in planning. But C2 took 29 s for 17, so a slow machine would not be done when it says that it is ready. Not kept |
| A longer list for C2 | | The list has the methods with 83% of the time in Java, on two machines of 24 sites. No other has 0.2% of the CPU, and all together have 10%. Not tried |
| Fewer wakings | | An idle peer's threads wake 36 times a second, of which 22 are ingest's, the loop's and the disks' watch. Not tried |

C2 still takes 2 to 5% in the first minute of a load, mostly for about a hundred large methods that have met a branch which the recording never took. After three minutes it took 1%.

## The lambdas' classes stay

[The rewriting](nothing-left-to-interpret.md) rested on single runs. Two builds of cdb32c379 that differ only in it, each with its own recording, ran side by side at eight questions a second. The figures are of seconds 15 to 60 of the load, with other questions in each run.

| CPU ms for a contribution | first run | second | third |
| --- | --- | --- | --- |
| the compiler's lambdas | 44.3 | 49.8 | 45.7 |
| **ordinary classes** | **38.8** | **43.9** | **41.0** |
| the same without the compilers' threads | 39.8, **36.6** | 45.6, **41.8** | 41.8, **39.1** |

So it saves 10 to 12%, and 6 to 8% once the compilers are at rest.

## Wrong guesses

- I took the stubs for interface calls, 3 to 6% of a peer, for misses in the page tables. Huge pages saved only 2% of everything.
- I expected that fewer full collections would shorten the tail, until I counted how many are under way at once.
