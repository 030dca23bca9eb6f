# Merging and reducing in ranges and slices

## The problem

A profile of the hunt put merging and reducing at 200 to 320 ns a row, and at nearly half of what one flood adds to an answer.

`RecordedCell` keeps what 47 full-size sites send for 240 of the hunt's questions (246 passes), and `CellBenchmark` replays all that follows. One site is flooded.
A mean pass has 964,000 rows, of which 847,000 are left after two aggregators have merged them. A profile of that showed three causes.

- **Reducers held everything.** A distinct count or a join built one hash table over a million rows, and went to DuckDB when that did not fit. Hashing was 25% of the time and DuckDB 22%.
  `horizontal_scans` took 7 s.
- **Only a plain first column could be merged as it was read.** With a region's name first, a merge took 2.6 s.
- **Every loop ran under the quick compiler.** Packing and unpacking alone took about 100 ns a row.

## What was built

- **One order for all keys.** Sites always sorted by the exchange's keys, but could say so only of a plain first column. Now no batch claims anything. `KeyRanges` cuts any batches by any key,
  and the readers check the order as they go. If a batch is out of order, the step starts again from sorted copies.
- **Ranges.** About 8,000 rows from all the batches are sorted, combined, dealt and packed while they are in the cache.
- **Slices.** A stage that runs on every partition is right for any number of partitions. So a reducer cuts its inputs at the same keys, or at the same prefixes, and runs the whole stage for each 100,000 rows.
  Joins, windows and distinct counts are then bounded without knowing it. HAVING applies to each slice, and `SliceOutput` ranks the slices' leaders again.
- **Distinct counts by sorting**, since the rows are nearly in order. An aggregate that only repeats the exchange's merge picks its columns.
- **Four buckets for each cell**, up to 64, where there were always 64. A batch that goes to one partition, or to all, is no longer unpacked.

## What it gains

Times are the engine's thread CPU for a mean pass, in ms, with a 682 MB heap and each build's own JVM options. Other work kept the machine at a load of 20 to 40, and one build took from 97 to 134 ms.
These runs took turns, with no profiler.

| | 3acf31bf | now | gain |
| --- | --- | --- | --- |
| flooded; two aggregators and two reducers | 482, 498, 492 | 107, 114, 97 | **4.6** |
| of which merging and splitting | 194, 203, 200 | 56, 59, 50 | 3.6 |
| of which reducing and finishing | 289, 295, 292 | 51, 55, 47 | 5.7 |
| garbage, MB | 247 | 88 | |
| the seals, kB | 3,699 | 3,217 | |
| no flood; one aggregator of 46 sites with 64 buckets, and one reducer | 228, 236, 246 | 94, 101, 95 | **2.5** |

So with the flood a row takes 57 ns to merge and 60 to reduce. In a calm cell of a full pact it takes 90 and 99. **The aim was 40, and the calm cell also misses the least gain that was asked for, of three.**
It had few fallbacks to lose, and both its steps have 46 or 64 batches open. Once ties are broken by every column, 245 of the 246 answers have the same bytes in both builds. The other has doubles.
At a flooded site, sorting and packing take about 5.5 ms of a question, by one profile. A profile of real peers gave 33 at 3acf31bf.

Each step, from single runs, two or three at a time, and so slower:

| step | merging | reducing | all |
| --- | --- | --- | --- |
| at the start | 210 | 323 | 555 |
| kernels, ranges and slices, under the quick compiler alone | 226 | 191 | 429 |
| the optimising compiler for the kernels | 145 | 200 | 358 |
| 8 buckets for 64, and one set of totals for all ranges, with the totals' own kernels (not measured apart) | 82 | 118 | 208 |
| sorts, joins and windows in memory | 78 | 78 | 158 |

## The limit

A row has about 2.3 numbers that vary. In the cache, packing one takes 5.3 ns and unpacking it 3.9, which is about 40 instructions on a shared core. Sorting takes 6.5 ns a row.
That is 28 ns for a merge and 15 for a reducer, before any sum, hash or operator. The rest of the profile is flat: no method has 5%. Memory is far from the limit, at 4 packed bytes a row.

What is left: unpacking less than a page at a time, since 47 open pages outgrow the cache (about 4%); sparing the rows of unique keys the totals (3%); merge joins, and a merge of a union's sorted inputs, for two shapes (4%).
Those are estimates from the profile. A large gain needs fewer rows, which is the planner's work.

## What failed, or was not built

| option | result |
| --- | --- |
| A quicker format, such as Elias-Fano | Not built. Audit logs hold digests of the packed bytes, and a replay must give them again, so the old writer would have had to stay. The format is 19% of what is left. `PackingTest` pins it |
| Unpacking by unaligned loads; that, with lengths and numbers in one loop | 4.1 ns for 4.1; 3.4 for 4.0, which is 1% of the whole |
| Packing two numbers at once; keeping their lengths | 5.4 ns for 5.3; 5.8 for 5.4 |
| Lengths from a double's exponent, as before | 20 ns for 45 under the quick compiler, which has no instruction to count zeros, but 11 for 5.8 under the other. **So these kernels depend on the optimising compiler** |
| Sorting entries of 32 bits | 7.1 ns for 6.4. The loops are bound by instructions, and not by the cache, as we had guessed |
| Slices of 30,000 rows, to stay in the cache | Reducing took 90 ms for 78. Starting a stage's operators takes 0.6 ms |
| Slices while sorts were still DuckDB's | The flagship's reducers took 377 ms for 206: a statement for each slice. A stage that still has a step of DuckDB's pays that |
| Ranges of 4,096 rows; grouping a slice in ranges too | No gain |
| In the calm cell, ranges of 16,384 and 32,768 rows | 94 and 96 ms for 92 |
| There, a quarter of the room for unfinished pages | No gain, and 3% more bytes |
| Making every operator stream | Not built. Each would have needed its own design, and a relation with two readers would be merged twice |
| A reducer for each 64,000 rows, in place of 16,000 | Taken back. At 64 cells the least block already asks for as many, and small pacts lost their several reducers |

Rows that all have one key cannot be cut. If they do not fit, the step still goes to DuckDB. Nor is a stage sliced if it runs once, or if its keys are doubles.

## How it is checked

`EnginesAgreeTest` holds each site's rows and bytes, each merge and each answer to DuckDB alone, on flooded logs with odd values. `SlicedStageTest` adds unsorted batches and a full heap.
That a slice may stand for a partition was also checked once against PostgreSQL, with slices of 40 rows and ranges of 8: `DifferentialTest`'s 2,000 questions, `HintsTest` and `OwnHostsTest` all agreed.

We planted 13 bugs, and ran the one test class that should catch each. Eight were caught. Five were not, and each now has a test that does catch it:
an IPv6 prefix taken as unsigned; no check of an unmerged batch's order; leaders that were kept twice; an IPv4 address of 33 bits; and a key that ends one page and begins the next.
