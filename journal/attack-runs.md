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

## 1,512 and 3,000 sites

With the faster merge, and on other machines, which were faster: a site used 0.08 of a core where the
rehearsals' had used 0.18. We cannot say how much of the gain is which.

| sites | build | steady p50 | steady p99 | surge, answers a second | surge, missed | surge, healthy covered |
| --- | --- | --- | --- | --- | --- | --- |
| 1,512 | 980cdd3 | 1.72 s | 3.54 s | 11.6 | 112 of 1,061 | 98.7% |
| 3,000 | 2c93b53 | 1.99 s | 4.02 s | 11.0 | 131 of 967 | 99.15% |

**The surge is missed.** 200 analysts at 11 answers a second wait 18 s, by Little's law. Sites used
only half of their CPU. We infer that the limit is the largest sites on thin links: they send
12 Mbit/s at 7 questions a second, so they are full at 11.6. Every large question then waits for its
ceiling.

Between the two runs we moved the ceiling 1.5 s earlier, and stopped collecting once the last possible
round had begun. **It did not visibly help.** All but one of the misses at 3,000 were sent in the surge's
first 40 s, and then there was 1 in 285. Our guess is that 200 questions sent together reach their
ceilings together, and their merges queue. The lasting cure is to send less:
[filter-pass.md](filter-pass.md).

## 3,000 peers on one machine

`wide` has a hundredth of the data and a hundredth of a core for each peer, so frames are the whole
cost. We ran it late, and it collapsed at 2 questions a second: 106 of 200 missed, and in three runs on
another machine 110 to 117 of 120. The loops took 24 of the 32 cores, and the engine 6.

The profile was flat: sending, TLS and some handshakes. By arithmetic, three of our own remedies fed on
load. Each peer that was behind told 110 neighbours so every second; each custodian that was spared or
succeeded shook hands with every cell; and calls were probed before a reply could have come.

Now a peer keeps quiet if a fifth of its neighbours have already reported as much; only heavy roles are
spared or pre-linked; probes wait for a usual reply; and a partition must be worth its slices. All four
went in together (92522ce), so we do not know each one's share. In one run, 2 of 140 missed,
with a median of 8.8 s. That is still far from the goal of 3 s, and the loops still take most of the
machine. **The attack load has been run since only at 240 sites** (steady p99 2.4 s). The changes make a stall slower to
notice. The test that a stall is noticed within 1.1 s failed on them, so the wait before a first probe
was cut again, from 1.5 usual replies to 1.25; `wide` was measured with 1.5.

## The surge, a second time

240 full-size sites on the same ten machines, one run for each line. The machines share their hosts: a
fixed loop took 0.17 to 0.43 s on them at the start, and up to 0.6 s later, so **the lines differ by the
machines' mood as well as by the build**. Answers a second include the start and the draining.

| build | what changed | surge, answers a second | missed | healthy covered | CPU s an answer |
| --- | --- | --- | --- | --- | --- |
| convoys alone | [convoys.md](convoys.md) | 10.9 | 184 of 1,004 | 99.64% | 4.1 |
| with fac4ea3 | faster merges; the furthest behind are spared | 13.7 | 141 of 1,192 | 99.64% | 3.5 |
| with a8b9d82, c199699 | sliding totals; new admission | 18.1 | 22 of 1,308 | 99.63% | 2.8 |
| e975061 | quicker restarts, second chances; another seed | 16.3 | 24 of 1,089 | 99.74% | 3.2 |
| d447078 | fewer probes when busy; the machines at their slowest | 14.2 | 184 of 1,116 | 99.54% | 3.7 |
| 191d44b | light optimising; six machines on options that lost | 18.6 | 9 of 941 | 99.91% | 2.9 |

**We had blamed the links alone, because the mean site used half its CPU.** With the links out of the way
nothing moved: the slowest machine was 99% busy, and others 56%. A mean hides the one machine that every
query waits for. Its CPU went to the engine (49%), the loop (34%) and the compilers (15%).

- **The engine** was nearly halved: [halving-the-engine.md](halving-the-engine.md).
- **Sparing** a custodian was switched off whenever many were behind, which is always so in a surge. It is
  now relative: at most a sixth may be half as far behind. That at once gave roles to thin links, which a
  test with crashes showed as 22 refusals. An heir must now be on a fast link.
- **Probes** were about two fifths of the frames in a surge. While a tenth of its neighbours are behind, a
  peer now renews once a second at most, and appoints no understudies. Frames for each query fell from
  2,060 to 1,730. Successions did not fall (2.2 for each query), and we did not find out why.
- **Restarts** took 10 to 20 s on a full machine, and the benchmark counts a site as healthy after 15. A site
  with logs now rehearses in the background. A custodian asks a site that was still starting again, and gives
  a newcomer half as long again as its cell took.

### What the compilers cost

24 JVMs on a machine each compile the same code. Options were compared within one run, two or three
machines each. Since machines differ, the figures are relative to the CPU of the same peers' loops, which
these options do not touch. 1,050 questions from the start:

| options for the optimising compiler | its own time | the engine's |
| --- | --- | --- |
| the usual, for row loops only | 0.56, 0.60 | 0.75, 0.81 |
| no speculation | 0.49, 0.57 | 0.86, 0.89 |
| and less inlining | 0.26, 0.30 | 0.87, 0.96 |
| **and few loop optimisations** | **0.16, 0.20** | **0.82, 0.84** |
| and no replacing of running loops | 0.10, 0.11 | 1.28, 1.37 |

In other runs, the quick compiler alone made the engine 1.8 times slower. Letting the optimiser at Netty
doubled its time, and at everything made it five times as much; the loops gained less than that cost.
We guessed that code which is barred from the optimiser stays in its slow, counting form, and that lower
thresholds would help the loops. They made no difference that we could see.

All this is the price of a test that lasts minutes. These options were [later removed](peer-footprint.md#what-ships).

### At 3,000 sites, and where a slow question waits

At 191d44b the full size still missed: 13.0 answers a second, and 111 of 1,384 refused, though 99.94% of
the healthy sites were now covered. The steady p99 was 4.9 s. Small questions waited 10 s in the surge and
large ones 16, so we guessed that merges were waiting for CPU behind other processes' scans, and gave them
threads of their own (`Workers`).

**The guess was mostly wrong**, which we learned only by logging the time of every step on 240 sites. For
large questions that took over 15 s, the medians were, in seconds from the asking:

| niceness of scans, of merges | the typical site has scanned | the last has | last cell collected | answered |
| --- | --- | --- | --- | --- |
| 12, 3 | 1.8 | 14.9 | 15.4 | 17.7 |
| 2, 1 | 1.8 | 11.4 | 16.1 | 18.6 |
| **6, 2**, and shorter convoys | 0.7 | 12.2 | 14.7 | 17.3 |

The queue is at the largest sites on the slowest machines. They need several times the mean site's CPU, and
at a low priority got only what their neighbours left over. At a high one, the wait moved to the loops and
the convoys. **These runs do not show that two sets of threads help**: each is one run, none had the single
set beside it, and the machines were up to 2.3 times apart. We kept the middle all the same (a193f23,
7ab4f80), which was a mistake. It made [the overload drill fail](admission.md#two-sets-of-engine-threads), and 174b423 took it out.

The same logs showed two faults in the convoys, which are in [their entry](convoys.md#on-real-machines).
Sealing a second later, to cover more sites, gave more refusals instead, and was taken back (5078f2e).
So was starting to listen before the site had read its recent logs: we suspect it of adding 0.4 s to the median small
question at 3,000 sites, where some site is always starting.

### The last run at a third of a core

At 5078f2e, which still had the two sets of threads, the steady p99 was 4.25 s. **The surge was missed
again**: 200 of 1,511 questions, all but one of them large. After the first 30 s the pact gave 15 to 17
answers a second, against 11 before the convoys, and covered 99.94% of the healthy sites. But over half of the
misses were among the questions of the first 20 s, and the share of misses is no better than at 2c93b53.

Few sites were late, and small questions waited 8 s, so the large ones lose their time after the sites
have answered. We did not log their steps at this size. Two things were near their limits: the median
machine used 6.8 of its 8 cores, and each sent about 600 Mbit/s through a tunnel that had carried 440 in a
test. An answer moved 590 MB, against 450 when the pact is calm.

Convoys shorten only the thin first hop. What would help next is fewer rows at the custodians, which is what
[the filter pass](filter-pass.md) does, and fewer cells collected twice.

The steps were logged later, and did not bear this out: see [the-burst.md](the-burst.md).
