# One JVM for all the simulations

**The problem.** `.ci/run` took 18 minutes at 6b7b54058, and 33 at 4c1af743a on a slower machine. The simulations were half of all the jobs' time: 9,070 of 18,700 s.

**The wrong guess** was that the line's frames, or ticks, had made a seed dearer. Each column is one JVM with the same options:

| | 6b7b54058 | 4c1af743a |
| --- | --- | --- |
| Seeds 1 to 16 of `mixed`: frames | 1,427,000 | 1,410,000 |
| allocated | 29.9 GB | 24.7 GB |
| the simulating thread's CPU | 149 s | 131 s |
| Founding 100 sites: events, and frames | 413,747 and 144,348 | 413,136 and 144,090 |

So the protocol was not the cause. The machine was slower, and the suite made the least of it:

- 58 JVMs each began cold, and all but three had only the quick compiler, since [the optimising one did not repay a short class](one-pool-of-tests.md). Warm, it is three to four times as fast.
- Tests were dealt to shards by their places in the class, so the recorded cores and times no longer fitted them.
- `FrameBudgetsTest` had no recorded cost. It started last, and the run waited 200 s for it.
- Simulations ran at nice 10, which is also the rank of a peer's engine, and the fuzzers and static checks ranked above that.

| CPU seconds | six cases of `LostAggregatorTest`, from cold | eight seeds of `mixed` |
| --- | --- | --- |
| The quick compiler and G1, as before | 108 | 97 |
| with the serial collector, huge pages and compact headers | 92 | |
| and the optimising compiler | 115 | |
| and less inlining | 84 | 56 cold, 26 warm |

The profile is flat: no method of ours has 2% of a seed. A role's `review` has a third, the root's a fifth, because each event has it work everything out anew.
A quarter of a founding was `CatchUp.hasQuorum`. It now stops at the first range that fails either condition, which saves 13% of the allocation, and less time than the noise. The trace is the same.

**Chosen.** One JVM runs the tests of all simulation classes side by side, on three eighths of the cores. Every job that has no clock runs at nice 19. No seed, case or assertion changed.
All classes but `ScenariosTest` and the two that drive the real engine took **2,504 s of CPU, where their 53 jobs had taken 7,110 s** (elapsed, some on several threads). The longest test took 170 s.
`ScenariosTest` had the optimising compiler already, so it gains only the collector, and two compilations fewer. That was not measured.
Each figure is of one run, on a machine that others kept full, and the 7,110 s are of another day.

**What it costs.** One short class takes more CPU than it did, and a run says nothing of the simulations until all have ended.

**Not built.** `LostAggregatorTest` founds the same pact of 100 sites in each case, at 5 s a time. Copying a founded world would need a copier of lambdas.
