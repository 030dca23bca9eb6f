# What a peer's JVM costs, and which options it gets

A test runs 48 to 3,000 peers on one machine, and the target gives each site a third of a core. So
whatever the JVM spends on itself is multiplied, and is taken from the queries. The options are in
`cli.launching.PeerJvm`. [The last section](#what-ships) says which remain; the others are history.

All figures are from one 32-core machine that other work kept at a load of 40 to 150. CPU time is
more telling than wall time there. Each figure is from a single run.

## The problem

Three things showed it.

- A peer spent 5.5 s of CPU on starting.
- The first question to a fresh pact took 990 ms, and later ones 44. Under churn some site is always
  fresh, and a question waits for its slowest site.
- A rehearsal with 300 full-size sites found the optimising compiler (C2) still taking 9 to 11 ms of
  each site's CPU for each query after four minutes, and 1.1 GB resident in each peer.

## Starting, and the first question

Eight processes with a hundredth of the data; then 300 flagship questions, one after another.

| options | CPU to start | first question | CPU per site and question | private memory when idle |
| --- | --- | --- | --- | --- |
| serial collector, compact headers | 5.5 s | 986 ms | 30.1 ms | 144 MB |
| quick compiler (C1) only | 2.9 s | 680 ms | 17.5 ms | 111 MB |
| ahead-of-time cache | 4.3 s | 244 ms | 24.3 ms | 116 MB |
| cache, without its recorded profiles | 3.3 s | 368 ms | 27.2 ms | 114 MB |
| cache, C2 at 20 times its thresholds | 3.2 s | 254 ms | 19.3 ms | 115 MB |
| **cache, C1 only** | **2.2 s** | **256 ms** | **15.8 ms** | **93 MB** |

The cache is the JDK's own, recorded from a three-site pact that answers a few questions. Making it
takes 10 s or more, once for each build, so a pact of fewer than ten processes does not make one.

**A wrong guess.** I expected the cache to save memory, as one file mapped by all. At first it saved
almost none: 130 MB private against 134. The JVM maps it at a random address and patches it, which
copies its pages. With `ArchiveRelocationMode=0` that became 109. This gives up address randomisation
for the cache, which is why a real site's peer does not use it.

## Full-size sites

I guessed that C1 alone would lose once there were rows to crunch, and first landed a rule that gave
large sites C2 at raised thresholds (`df9c5ab`). Then I ran five pacts side by side, so that all had
the same noise: four full-size sites each, the benchmark's mix at 7 questions a second, ingest on.

CPU of the whole process, in ms for each site and question:

| options | questions 1-280 | 281-560 | 561-840 | of the last: engine, loop, C2 | resident |
| --- | --- | --- | --- | --- | --- |
| both compilers, heap from 28 MB | 50.0 | 38.2 | 38.8 | 17.9, 6.4, 9.5 | 1,372 MB |
| **C1 only** | **37.6** | **29.7** | **29.3** | 18.9, 5.8, 0 | **516 MB** |
| C2 at 20 times its thresholds | 42.8 | 32.2 | 31.2 | 18.4, 7.1, 0.4 | 567 MB |
| the same, less inlining, two malloc arenas | 42.7 | 32.7 | 31.9 | 19.2, 7.2, 0.2 | 569 MB |
| C2 for code that handles rows, C1 for the rest | 45.4 | 32.7 | 35.3 | 17.3, 6.8, 5.7 | 582 MB |

All but the first had a young generation of 64 MB, in a heap from 192 MB.

C2 made the engine's threads at most 1.6 ms quicker, and cost more than that. Raising its thresholds
is worse than turning it off, most likely because code that waits for C2 keeps counting its own
branches. So C1 alone replaced the rule (`5a92f00`).

That holds for a test, which lasts minutes. A real peer runs for months, so `./muster peer` keeps
both compilers. The price in tests is that ingesting CSV is about three times slower, and that the
JDK's SHA-256 loses its fast form; peers now hash with a native library instead. The comparison was
made while DuckDB did most of the engine's work, and is worth repeating when that moves into Java.

**The memory was not C2's.** I had put 800 MB resident down to the compiler and to malloc, and
limiting malloc's arenas changed nothing. It was the heap. Starting it small had made the young
generation about 12 MB, so a query's garbage lived through a collection and was kept as old: the heap
had grown to 1,009 MB to hold 76. With a 64 MB young generation it stayed at 185 MB, with a quarter as
many collections.

A peer also answers the flagship question to itself before it listens (`peer.WarmUp`). At full size,
the first question then took 705 ms rather than 964; the rest is roles that a peer cannot play alone.

## The first questions to a fresh pact

In runs that start from empty sites, the slowest hundredth of the waits were the first questions,
not the faults: 3 s or more against a median of 0.6 s, with 60 processes on 8 cores.

I suspected classes that the cache lacked. A log of class loading showed about twenty in each
process, so that was wrong. A profile of the first eight questions has no single culprit. With ten
sites to a process, 21% is the compiler, 17% is reading recent rows into memory, and the workers'
databases are under 2%. The rest is ordinary code, much of it not yet compiled. The warm-up had run
one step of one question, on a store that was still empty.

CPU seconds of one process, in pacts of 10 to 12; mostly single runs, on the shared machine:

| | to start | questions 1-8 | 9-100 |
| --- | --- | --- | --- |
| before | 2.2 | 0.29 | 1.4-1.7 |
| compiling at a tenth of the thresholds | 2.8 | 0.39 | 1.8 |
| eager compiling, from a recording of 60 questions | 3.3 | 0.23 | 0.8 |
| a rehearsal, and that recording without eager compiling | 2.8 | 0.28 | 1.3 |
| both | 3.7 | 0.17 | 0.9 |
| **both, from a recording of 10 questions** | **3.0** | **0.15** | **1.2** |

*Eager compiling* (`AOTCompileEagerly`) compiles at the start whatever was hot in the cache's
recording. The *rehearsal* (`Rehearsal`) takes five questions through all the engine's steps, on
made-up logs in a store that it then deletes. The longer recording does more for later questions,
but I allowed the start to grow by only a third. Less inlining saved 0.3 s at the start, and made
the engine a tenth slower on larger data, so I left it.

Also, the code cache is small when C1 runs alone, and filling it set off a full collection of 65 ms
during the first questions. It now has its usual size.

Means of three runs each, before and after, taken in turn or side by side:

| | 16 sites, one to a process | 60 sites, ten to a process |
| --- | --- | --- |
| CPU to start | 2.38 to 3.11 s | 4.15 to 4.48 s |
| CPU, questions 1-8 | 0.28 to 0.15 s | 1.07 to 0.75 s |
| CPU, questions 1-100 | 1.74 to 1.29 s | 5.41 to 4.95 s |
| median wait, questions 1-8 | 0.24 to 0.19 s | 0.42 to 0.31 s |
| resident when ready | 193 to 213 MB | 255 to 269 MB |

The second column is from a rehearsal with twice the rows. Eight later questions cost 0.09 and
0.30 s, so with ten sites to a process most of the excess is still there. Each site reads its recent
rows at the first question, and rows that arrive after the start cannot be read before it.

**The cache kept C2 away from row loops.** It is recorded with C1 alone, and a peer that replays
its profiles leaves those methods with C1 for good. After 100 questions to three full-size sites, 87
of the engine's row methods had reached C2 with the old recording, 48 with a longer one, and 107 with
no replay. The engine's CPU for questions 17-92 was 1.48, 1.66 and 1.36 s. So full-size peers no
longer replay profiles, at the price of 0.8 s more compiling over those 100 questions.

## 3,000 peers on one machine

The first try, at 50 to a process with a hundredth of the data, was not ready after 200 s. Each
process had used 74 s of CPU, 7 of them collecting garbage, and five ran out of their 20,000
descriptors.

Three things changed before the second try, so I cannot say how much each gave:

- the options above;
- a process loads all its sites' logs before any of them dials. Before, its sites came up over 66 s,
  and the early ones kept dialling the late;
- the links no longer abandon a handshake that is under way when the overlay dials again.

```
./muster cluster up --dir /tmp/pact --sites 3000 --per-process 50
```

was then ready in 77 s, with 25 s of CPU and 790 MB in each process. Half of that CPU is on the loops,
and a profile of them is led by TLS handshakes, sockets and signatures. The median peer has 116 links,
but a few have nearly 700, and the worst process held 10,441 descriptors. I did not find out why, and
did not try 100 to a process.

## Full-size test peers

After the engine's loops over rows moved into Java, the quick compiler alone was no longer best for
full-size sites, and a growing heap cost a quarter of their CPU in page faults. They now get a fixed
heap and the optimising compiler for those loops only. The runs are in [attack-runs.md](attack-runs.md).

## What ships

All the options above were for test peers alone, so a benchmark measured a peer that no user had. Now `PeerJvm` chooses the options for
`muster peer` and for test pacts, from the CPU and memory that the peer is given. Each option had to earn its place again.

The variants ran side by side, as pacts of three full-size sites on four cores of a shared machine. Each line gives three seeds. The figures are
cores for each site, at a fixed rate of questions, so less is better.

| | `attack`, first 120 s, 3 a second (6b2b7e8) | `hunt`, first 40 s, 1.5 a second (b00a5cf4) | `hunt`, the next 100 s |
| --- | --- | --- | --- |
| what `muster peer` had: both compilers, a growing heap, no cache | 0.213, 0.214, 0.214 | 0.320, 0.302, 0.315 | 0.143, 0.147, 0.126 |
| what test peers had: light optimising of row loops, a fixed heap, the cache | 0.133, 0.131, 0.132 | 0.177, 0.162, 0.179 | 0.097, 0.105, 0.090 |
| that, with both compilers for everything | 0.190, 0.190, 0.194 | | |
| that, with the usual optimising of row loops | 0.149, 0.146, 0.148 | | |
| that, with a growing heap and no huge pages | 0.145, 0.144, 0.150 | 0.198, 0.182, 0.182 | 0.108, 0.118, 0.098 |
| that, with no cache | 0.138, 0.131, 0.137 | | |
| **that, with the quick compiler alone** | **0.117, 0.114, 0.118** | **0.142, 0.125, 0.132** | **0.092, 0.100, 0.087** |

The `hunt` runs left out the floods and the classes `heavy` and `two_steps`. The `attack` runs filled the cores, and some of their questions missed.

I expected the optimised row loops to win once the peers were warm and had no CPU to spare, as they had [on real machines](attack-runs.md#what-the-compilers-cost).
So I gave each site exactly a third of a core, and kept a question in flight for each site. These are answers a second:

| | light optimising of row loops | quick compiler alone |
| --- | --- | --- |
| `hunt`, 6 sites, first 100 s (b00a5cf4) | 5.66, 4.95, 4.95 | 5.80, 4.98, 4.95 |
| `hunt`, 3 sites, first 90 s (6a1ee2ab) | 6.08, 5.68 | 6.88, 6.53 |
| `attack`, 3 sites, first 75 s (6a1ee2ab) | 8.84, 8.70, 8.60, 8.51 | 9.88, 10.23, 10.24, 9.97 |
| the same, the next 75 s | 13.13, 12.96, 12.85, 12.65 | 12.80, 13.37, 13.21, 13.13 |

**They never won**, and they lost a seventh in the first minute, when an attack finds the peers cold. So the compiler directives and twelve tuning
options are gone; 20cc3250 has them. A peer with less than a core gets the quick compiler alone. These runs lasted under three minutes, in pacts too small
for much merging. A peer that has been busy for hours may do better with both compilers, and that was not measured.

We tried once more when the engine had become half of a peer's CPU, since its loops run twice as fast under the optimising compiler once they are warm: 18.5 against 35.8 ms for
a site's part of a hunt question. This time the cache was trained on larger, skewed logs, so that those loops could be compiled at start from its profiles (`706d2665`). Ten full-size
sites of each kind ran side by side, twice. These are CPU seconds for an answer:

| | `attack`, first 40 s | `attack`, steady | `hunt`, first 40 s | `hunt`, steady |
| --- | --- | --- | --- | --- |
| **the quick compiler alone** | 0.38, 0.46 | 0.31, 0.38 | 1.01, 1.02 | 0.86, 0.85 |
| light optimising, from the cache's profiles | 0.45, 0.53 | 0.29, 0.37 | 1.23, 1.23 | 0.84, 0.80 |

It lost a fifth when cold, and gained a twentieth when warm. With the full optimising compiler, or with more inlining in the quick one, 72 to 89 of the first 120 questions were missed.
What did help was to avoid what the quick compiler is bad at. It has no instruction for counting leading zeros, which took 7% of all CPU in packing rows; `Bits.length` now takes 2.5 ns instead of 16.7.

The cache does little for a peer that is running, and much for one that is starting. In CPU seconds for each peer, with four small sites and the quick compiler:

| | until ready | the first ten questions | wait for the first, s |
| --- | --- | --- | --- |
| no cache | 3.75, 3.83, 3.91 | 0.63, 0.61, 0.58 | 0.42, 0.42, 0.40 |
| the cache | 2.40, 2.47, 2.42 | 0.51, 0.55, 0.52 | 0.18, 0.19, 0.18 |
| **the cache, compiled eagerly** | 3.17, 3.15, 3.15 | 0.33, 0.36, 0.34 | 0.15, 0.16, 0.16 |

A cache fits only the JVM that made it, so a release cannot bring one. `muster prepare` records it from a throw-away pact, in 11 s.
`ArchiveRelocationMode=0` is gone, since a real site should keep its address randomisation.

Memory is taken at the start only if `MUSTER_MEMORY` sets it aside. A container's limit will not do as the sign, since several programs may share it.
**The rest of the memory is not bounded by that setting.** Peers that were given 1,365 MB had about 1,200 MB resident under `attack`, and up to 1,925 MB under `hunt`.
