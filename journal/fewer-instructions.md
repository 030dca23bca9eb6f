# A site's stage, with fewer instructions

## The problem

After [sorted minutes](sorted-minutes.md) and [grouping by ranges](grouping-by-ranges.md), no site's own stage had gained what was wanted. The profile was flat: no method had more than 8%.
Kernels took 62% of a flooded site's time, 55% of the largest's and 34% of the median's.

The machine was shared, and one build took from 10 to 18 ms at different times. **So rivals ran at once, pinned to one core.** They then meet the same noise, and evict each other's caches as peers on a slow machine do.
Builds that did not differ in effect agreed to 2% at the two larger sites, but only to 10% at the median one. Times are thread CPU for a mean question of `bench/site`, without the start-up cache. None is of a real peer.

## What it gained

Seeds 5, 6 and 7, on which nothing was tuned, had 450 questions each. The builds took turns, at a load of up to 180. The newer one also plans some questions otherwise, and sends up to 7% more rows or 2% fewer.

| ms | 3acf31bf | now | factor | wanted, at least | this work alone, side by side |
| --- | --- | --- | --- | --- | --- |
| median | 11.9, 11.9, 10.2 | 4.6, 4.5, 4.5 | 2.6, 2.7, 2.3 | 3 | 5.1 to 4.2 |
| largest | 49.2, 40.5, 44.9 | 12.1, 12.3, 11.2 | 4.1, 3.3, 4.0 | 4 | 13.9 to 11.5 |
| flooded | 156, 150, 187 | 20.8, 19.7, 25.0 | 7.5, 7.6, 7.5 | 8 | 26.2 to 20.4 |
| merging and reducing a calm cell | | | about 2.6, from [2.5](merging-kernels.md) | 3 | 116 to 111 |

**So only the largest site reached its goal, and only in two runs of three.** On `bench/varied.sql`, in one run, the median site gained 5.6 times and the largest 3.8.
One of the 86 shapes was slower at one site: `verdicts_on_an_address` at the median one, with 2.2 ms for 2.0. Given the same 621 plans, each site sent the rows that it did before this work.
[Later figures](an-ordinary-site.md#against-3acf31bf) are a little better.

Each step, in one run side by side. The changes in one line were not measured apart.

| step | median | largest | flooded |
| --- | --- | --- | --- |
| Packing four numbers at a time, which by itself saves 15 to 35% of the encoder. Decoding an address from one reading of its code. Widening runs of rows without their list. Searches with seven probes at a step. Truths and texts tested as stored numbers. Short tables for lists of ports | -8% | -8% | -14% |
| Sorting a flood's keys by the array of each source's first. Testing groups once before a ranking by a quotient. A kernel for a network's subnet. Loops for streams in setting up | -4% | -5% | -3% |
| Runs of codes without their list. Remembering filters by their numbers alone, which halves `password_spraying` | +3% | -2% | -4% |
| **Serial numbers in the order of first coming**, and not of addresses. A flood's minute then reads one short stretch of the table of codes | -6% | 0 | -6% |
| Probing with a branch while keys recur. One pass for a condition that is known by code. A kernel for a scout's bucket | -4% | -6% | -1% |
| Pruning a window of a few sources to its leaders | -1% | -2% | +1% |

## Wrong guesses

We took the scans to be waiting for memory. They are mostly not: on a shared core a loop takes about 0.2 ns for each instruction, in the cache or out of it.

| guess | median | largest | flooded |
| --- | --- | --- | --- |
| Touching each cache line of a page's columns first | +1% | +1% | -1% |
| Ranges of 131,072 codes, for longer reads | | +3% | +6% |
| Ranges of 16,384 rows, for smaller hash tables | -1% | +2% | +1% |
| Finding known keys side by side before adding the rest | -1% | +1% | -1% |
| Shrinking a hash table after a large range | +2% | 0 | 0 |
| The optimising compiler for all operators and rows, not counting the compiling | +9% | -5% | -11% |
| The quick compiler inlining twice as much; a third as much; no compact headers | -3%; +7%; 0 | | |

Cutting a merge's ranges by lanes, and not by comparing rows, took 139 ms for 138. It is in 1e7a58d77.

## The Vector API

Bare loops over a million rows, with 512 bits. They were not put into the engine.

| ns a row | plain | vectors | plain, first three million rows | vectors, the same |
| --- | --- | --- | --- | --- |
| a filter on a range | 1.5 | 0.12 | 10 | 419 |
| widening a run | 0.50 | 0.14 | 25 | 312 |
| looking codes up | 1.5 | 1.7 | 40 | 202 |

Filters and widening are about an eighth of a site's stage, so it might save a tenth. **But with an incubator module, JDK 25 leaves the linked classes out of the start-up cache** ("archivedBootLayer not available"),
and warns at every start. A peer's first minute is its weakest, so we left it. Try again when the module has left the incubator.

## Distance from the memory's bandwidth

The limit is an estimate: the stored bytes of 1.4 million rows at 30 GB/s, which one idle core reads. Under this load one read 5. Times are of whole questions, with every pass and packing, over the three seeds.

| family (shape) | bytes a row | limit, ms | largest: ms, times the limit | flooded: the same |
| --- | --- | --- | --- | --- |
| by source (`top_talkers`) | 7 | 0.33 | 6.9, 21 | 21, 63 |
| by source, with a blocklist (`flagship`) | 9 | 0.42 | 7.8, 19 | 35, 84 |
| by source and port (`ports_per_source`) | 7 | 0.33 | 31, 94 | 50, 150 |
| by port (`ports_heating_up`) | 5 | 0.23 | 13, 55 | 15, 67 |
| by time (`moving_average`) | 5 | 0.23 | 3.0, 13 | 3.1, 13 |
| sent in another order (`sources_each_minute`) | 7 | 0.33 | 25, 77 | 79, 240 |
| top groups (`top_conversations`) | 13 | 0.61 | 32, 52 | 26, 43 |
| top rows (`biggest_flows`) | 3 | 0.14 | 6.1, 44 | 7.4, 53 |
| a join (`flows_soon_after_a_denial`) | 11 | 0.51 | 123, 240 | 53, 100 |
| a look-up (`indicator_hits`) | a search | near 0 | 2.8 | 2.8 |

## What is left

- About 2 ms of every question is code that runs once, and is out of the cache each time. That is nearly half of the median site's stage. No method of the engine has 0.6% of the stage there; calls through interfaces have 7% together.
- A row still passes through some ten loops, each with its checks of bounds. Unchecked access would drop those, but rows come from other members, so we did not try it.
- A plan of several passes groups the same rows in each.
- The first question after a batch still adds it, and makes its roll-ups. That is 2% of the stage, and 17 ms at the largest site. At ingest it would take the same CPU, even when nobody asks.

## Planted bugs

We planted ten, one at a time: in bounds, tables of ports, the encoder, codes of texts, runs, serial numbers, conditions by code, a band's search, ties at a bar, and keys that may be NULL. Each was caught by the test that was run for it.
