# The overload drill, with the machine measured

`chaos overload` [once failed](admission.md#two-sets-of-engine-threads) with 26.6 of 44.3 answers a second. Either
the machine had changed its speed between the two measurements, or turning away 105 questions a second cost that much.

The drill now prints, for each spell of load, the cores that the peers and the client really used, and the CPU time of
a fixed job (`MachineMeter`). It judges none of that. Its limits, timing and load are as before.

## A 429 is cheap

In a flood of 86 questions a second, async-profiler put 2.7% of two peers' samples on the HTTP thread, which also takes
the batches and sends the answers. The client used 0.23 of a core, against 0.16 before the flood, and over a third of that was its
compiler. Together that is at most a twentieth of four cores, and the failed run lost two fifths. So we changed nothing there.

Nor did the short window flatter the best rate. With 192 analysts it gave 0.70 to 1.07 times the rate of the whole spell, in seven runs.

## Every run

All were on one shared machine, with other work on its other cores. "Best" is the rate that the drill went by, and "before"
is the best of its three spells before any flood. The drill floods again when a flood beats the best by 15%.

| build | cores | before | last flood, of the best | peers' cores, before and in the flood | verdict |
| --- | --- | --- | --- | --- | --- |
| 06d821b, the old admission | 4 | 28.7 | 28.0 of 28.7 | 3.80, 3.76 | passed |
| the same | 4 | 29.0 | 31.6 of 29.0 | 3.84, 3.76 | passed |
| the same | 2 | 7.8 | 11.2 of 10.2 | 1.88, 1.86 | passed |
| 1e5babb | 4 | 28.2 | 32.4 of 32.9 | 3.83, 3.86 | passed |
| edd9dd0 | 4 | 26.3 | 34.5 of 32.3 | 3.78, 3.86 | passed |
| the same | 8 | 79.7 | 76.0 of 79.7 | 7.55, 7.57 | passed |
| the same | 3 | 17.2 | 18.8 of 17.2 | 2.86, 2.82 | passed |
| 7f18d8e | 4 | 29.6 | 27.4 of 29.6 | 3.82, 3.74 | passed |
| the same | 2 | 6.0 | 9.7 of 10.9 | 1.86, 1.88 | **failed**: 86 misses were late refusals. [Found and fixed](needless-429s.md#what-that-broke) |
| 99707f1, with that fix | 2 | 8.3 | 11.0 of 11.0 | 1.89, 1.87 | passed |
| the same | 2 | 5.1 | 9.7 of 10.5 | 1.86, 1.86 | passed |
| 1e1fd68 | 4 | 25.3 | 33.8 of 30.7 | 3.80, 3.85 | passed |
| the same | 6 | 40.8 | 55.3 of 62.4 | 5.66, 5.79 | passed |
| 53cda65, whose peer is that of 6b36256 | 4 | 31.0 | 33.3 of 31.0 | 3.84, 3.77 | passed |
| the same | 4 | 31.2 | 34.8 of 31.2 | 3.84, 3.76 | passed |
| the same | 4 | 32.6 | 33.4 of 32.6 | 3.83, 3.76 | passed |
| the same | 4 | 32.4 | 31.9 of 32.4 | 3.82, 3.71 | passed |
| the same | 4 | 20.0 | **9.3 of 20.0** | **2.89, 1.86** | **failed**: the rate, and 113 late refusals |
| the same | 4 | 28.4 | 31.4 of 28.4 | 3.79, 3.76 | passed |
| the same | 4 | 28.8 | 31.7 of 28.8 | 3.78, 3.73 | passed |
| the same | 4 | 29.1 | 30.9 of 29.1 | 3.81, 3.74 | passed |
| the same | 4 | 25.4 | 27.7 of 25.4 | 3.79, 3.74 | passed |

The last nine ran one after another until a set time, whatever their verdicts.

Seven more runs each had four cores of an idle machine. All passed.

| build | last flood, of the best |
| --- | --- |
| 6b36256 | 27.3 of 33.3, 33.5 of 30.7, 27.6 of 27.6, 22.8 of 20.0, 34.5 of 32.5 |
| e02778a | 35.0 of 35.3 |
| b7b337d | 25.4 of 23.2 |

**The first passed narrowly, at 82%.** Its best was its own first flood, the peers had the same cores in both, and the fixed job
was only 6% slower in the second. So two floods of one build can differ by 18% with little change in the machine.

One later run, at 1916b48 on four cores of the shared machine, passed with 29.5 of 28.3.

## The failure among the last nine

Nothing was changed for it. The meter shows that the peers used 2.9 cores when the
best was measured, 2.1 in the next spell, and 1.9 in the flood. In the other eight they used 3.7 to 3.8 in each of those spells. They were already short before
the flood, with 16 analysts, and the fixed job took as long as ever. On 1.9 cores the pact serves about 10 a second, as the runs on two cores
show, so 9.3 is what it could do. **The cause was found afterwards.** For those two and a half minutes, a [trial of the demo](fresh-machine.md) had run 48
peers on two of the drill's four cores. The times of the two logs agree.

The flood was thus six times what the pact could serve. It takes 5 s to see a flood, and the queue by then held 25 s of work.
Hence the late refusals. That is a real limit: **a flood much steeper than threefold gets some refusals at first.**

## The old failure

It did not recur, and its cause is still not proved. The 429s are ruled out. Four cores of this machine never gave over 35 a
second, so its best of 44.3 is the odd figure, and not its flood of 26.6. A change in the machine does move the rate that much:
on six cores the fixed job went from 1.4 to 1.0 ms within one run, and the rate from 35 to 62, though the peers also
warmed up meanwhile.

## A wrong turn

The fixed job was at first a sort in Java. It took 125 to 199 microseconds, which seemed to show that the machine's
speed varies by as much as the failure needed. But it was nearly always slow early and fast late, so it probably measured the
compiler. It is now zlib, which is native.

## With the throttle

`chaos overload` failed both of its runs after [the throttle](pacing-a-crowd.md) was added, each on four cores of a machine whose other cores were full.
The first shared its cores with the tests. It kept 18.1 of 22.6 answers a second, and refused 52 questions at their deadlines.
The second, at c369a4dd, kept 24.5 of 32.3, where 80% is required, and broke no other check. Its best rate came from the flood before the last.
Over 100 questions were open from each flood's fifth second on, so admission did not leave the pact idle. We suspect the machine, and have not shown that.
