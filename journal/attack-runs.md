# The attack load on real machines: following the bottleneck

All runs: one process a site, full-size logs, about a third of a core a site, on 8-core virtual
machines whose processors differ by up to a factor of two and whose network runs through tunnels that
use those same cores. **Each line is one run**, and the machines were not the same ones for the first
row. They show where the time went; they are not a careful comparison.

## 300 sites, 7 questions a second

| build | what changed | churn | p50 s | p99 s | missed | CPU s an answer |
| --- | --- | --- | --- | --- | --- | --- |
| 82fcf09 | the first version | no | miss | miss | 209 of 315 | 41.6 |
| 1849b39 | quick compiler only; groups numbered once at each site | yes | 13.7 | miss | 27 of 420 | 10.6 |
| 1849b39 | a fixed heap, touched at the start, on huge pages | no | 5.05 | 10.2 | 0 of 245 | 8.2 |
| 1849b39 | the optimising compiler for loops over rows only | no | 1.93 | 5.06 | 0 of 245 | 7.6 |
| 58f1c38 | tracks dealt evenly | yes | 5.22 | 14.5 | 0 of 420 | 7.8 |
| ea5d184, before it was rebased onto the faster merge | custodians that are behind are spared new roles | yes | 2.32 | 6.50 | 0 of 420 | 7.4 |

**We expected thin links to give way first.** The simulator said so, with guessed sizes. They never
did: the largest site on 20 Mbit/s sent 11.5. What gave way was CPU, in four places one after another.

1. **The compiler.** 25 JVMs on a machine each compiled the same code: 258 CPU seconds against 93 for
   the engine. The engine's threads had been given a low priority so that they would not starve the
   network, and so the compilers starved them. See [peer-footprint.md](peer-footprint.md).
2. **Page faults.** A quarter of all samples were in young collections, nearly all in one `memcpy`.
   It was the kernel's time: large arrays were promoted into memory that the virtual machine had never
   touched.
3. **The custodians' work.** We had put our effort into the scan at each site. Once that was shared
   between queries, merging, splitting and reducing were 28% of the samples against its 19%, and they
   are serial on a query's path. See [merging-and-packing.md](merging-and-packing.md).
4. **The slowest machine.** The mean machine was 60% busy, and the slowest over 90%. Every query waits
   for all its custodians, so one saturated machine set the wait of most. Plain rendezvous hashing had
   also given one peer there three tracks. Dealing tracks evenly did not by itself help under churn.
   Letting a custodian that is 150 ms behind say so, and giving new roles to its heir, did.

