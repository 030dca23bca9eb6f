# Replying in time on a starved machine, and which collector a peer uses

## The problem

A reply must come within a second after its deadline. The [outside check](outside-check.md#late-replies-under-starvation)
starves the peers to about a thirteenth of a core, and found later replies. We had guessed at a full collection, and put it off.
But no run had shown one in the act, and replies still used 0.88 s without one. A run gave one sample in ten minutes.

`scripts/starve` has the check's pact, load and busy loops, and adds 32 questions a second with a deadline of 1 ms. So a minute
gives 2,000 late replies. It sets each against the JVM's log of pauses, and the kernel's account of the thread that writes replies.
Those questions are extra load, so it is harsher than the check.

Each row below is one run, on three cores of a shared machine. Lateness is in seconds after the deadline.

## What the lateness was made of

The median was 0.53 s, which no stall explains. **Half of the second was spent on purpose.** The asking peer waits 400 ms for
its root's refusal, which can name who is missing. That came out of the question's own time only for long deadlines. Then a
last timer allowed 100 ms more.

In the latest hundredth, which were 0.87 s late in the mean, the HTTP thread ran for 9 ms and waited 0.42 s for a core. Pauses
for young collections were 0.13 s. These overlap with the timers, and do not add up.

| | median | p99 | latest |
| --- | --- | --- | --- |
| before, at `23b84df` | 0.53 | 0.82 | 0.94 |
| **the wait may overrun the deadline by 100 ms** (`b8b609d`); seeds 10 and 3 | 0.25, 0.25 | 0.53, 0.49 | 0.91, 0.68 |
| that, with planning and ingest at a lower priority | 0.25, 0.25 | 0.47, 0.52 | 0.63, 0.71 |

Nothing changes for deadlines of 1.5 s or more. A shorter one more often gets a refusal that names everyone, or a 429.

The lower priority looked good after one run, and no better after two. It would slow planning and ingest on every busy
machine, so it was never committed.

**A wrong guess.** The engine's threads have a low priority, and I expected a pause to wait long for them to stop. That was 0.02 s
of the 0.13.

## The full collection, caught in the act

Two runs of one build with a temporary switch. Each had a minute of load and then 90 s of starvation, so that heaps were due in the spell:

| `OldGarbage` | full collections in the spell | p99 | latest | over a second, of 3,025 | largest peer |
| --- | --- | --- | --- | --- | --- |
| collects when due | 3, of 1.1, 1.2 and 1.8 s | 0.43 | 1.95 | 5 | 506 MB |
| **puts it off while starved** | none | 0.40 | 0.58 | 0 | 593 MB |

All five late replies lay in those collections. One just before the spell took 0.19 s. So the guess was right, and the
cure works. Its test for starvation is not free: spinning took 3 of the 86 processor seconds that the peers got.

Nor can the collection be made short. With only 16 MB alive it takes 55 to 63 ms, and turning off the unloading of classes
gave 44 to 65.

## The other collectors

A concurrent collector has no long pause, and would have let us delete `OldGarbage`. I expected one to win.

"Tuned" gives G1 a collection every 15 s. It gives the other two a soft limit of 160 MB, and has them return memory after 10 s.
Shenandoah and ZGC are generational. `OldGarbage` could not collect in these runs. All had the shorter wait above.

| | p99 | latest | over a second, of about 2,050 | answers in the minute | resident MB: mean, most | threads |
| --- | --- | --- | --- | --- | --- | --- |
| **serial** | 0.53 | 0.91 | 0 | 69 | 312, 438 | 34 |
| G1, tuned | 0.69 | 1.35 | 3 | 71 | 367, 525 | 40 |
| Shenandoah, tuned | 0.95 | 1.49 | 11 | 25 | 347, 430 | 38 |
| ZGC, tuned | 0.85 | 1.31 | 8 | 16 | 314, 371 | 43 |

Untuned, and with the old wait, they had 21, 57 and 23 replies over a second where the serial collector had none. Shenandoah then
held 537 MB in the mean, and ZGC 623.

A short pause is not short here. Every thread has to get a core in order to stop, and ZGC's pauses lasted up to 1.3 s. And the
work that a concurrent collector does beside the program comes out of the same thirteenth of a core. In the latest hundredth
the HTTP thread waited 1.08 s for a core with Shenandoah, and 0.67 s with ZGC.

Then `muster bench`, with 8 sites at a twentieth of full size, three times in different orders. The first had three cores, and the others two.

| | CPU seconds an answer, at 7 a second | answers a second, in a surge of 15 s | resident MB, at 7 a second |
| --- | --- | --- | --- |
| **serial** | 0.11, 0.15, 0.14 | 52.6, 17.3, 23.1 | 285 to 290 |
| G1 | 0.13, 0.14, 0.14 | 32.9, 16.8, 18.9 | 296 to 303 |
| Shenandoah | 0.19, 0.16, 0.16 | 30.6, 15.8, 20.0 | 384 to 387 |
| ZGC | 0.14, 0.17, 0.18 | 32.7, 12.8, 15.7 | 344 to 353 |

The first round's lead of 60% did not repeat, and is mostly the machine. But the serial collector was first in every surge.
**It stays, with `OldGarbage` and `Pulse`.**

These were test peers, with the quick compiler alone and small heaps. Their cache of classes was recorded with the serial
collector, and I did not check which of the others can use it. A real site with whole cores and a heap of gigabytes may do
better with another. That was not measured.

## What is left

`checks/run --seed 10` passed at `63fc6cb`. Its latest reply was 0.46 s after the deadline in the starved spell, and 0.34 s outside it.
A soak of 900 s on that commit passed its 15 checks, with 314.7 and then 315.3 MB resident.

A peer that stays starved collects after 128 MB more, and then stands still for up to 2 s. Without that bound, a small machine
with many peers would run out of memory. Young collections took up to 0.46 s, and one reply was still 0.91 s late. So a
machine that is much slower than this one will be late.

G1 was tried again [on 1,000 full-size sites](where-the-time-goes.md#the-collectors), and again did not earn a change.
