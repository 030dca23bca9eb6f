# Merging and packing rows

A full-size site sends 20,000 addresses for a flagship, and the largest five times as many, perhaps over
20 Mbit/s. A custodian merges 1.5 million such rows, splits them, and then reduces as many. All three
steps are on the path of the answer. The figures are CPU time on a shared machine with a load of 35 to 190
on 32 cores.

## Packing

One site's 19,956 sources, sorted:

| bytes (ms to write) | IPv4 alone | all addresses | with a sum each |
| --- | --- | --- | --- |
| Parquet with zstd, by DuckDB, to a file | 55,033 (3.0) | 81,041 (3.4) | 131,725 (3.4) |
| the same with Parquet's delta encodings | 47,149 (2.0) | 74,395 (1.9) | 131,735 (2.1) |
| **ours** | 43,816 (0.5) | 71,236 (0.5) | 108,869 (0.9) |

Parquet came closer than we had thought. But a custodian writes 64 slices for each exchange, so a file and a
statement for each would cost more than the rows. Ours sorts the rows and packs blocks of 64 numbers.

The first form (`5f25dd3`) gave each block a fixed width, or varints. The second (`1849b39`) codes each gap
or sum by its length. We hoped for a tenth, and got less:

| bytes for each row sent | fixed width, 12 sites | by length, 10 sites |
| --- | --- | --- |
| flagship | 3.92 | 3.64 |
| flagship, any blocklist | 5.10 | 4.81 |
| top talkers | 5.65 | 5.02 |

There is little left. 17,894 random IPv4 addresses hold 43.2 kB of information, and we send 43.8. The tenth
that is IPv6 takes 38% of the addresses' bytes, because its synthetic addresses are nearly random. To send less, a site
must send fewer rows.

Equal rows give equal bytes, in whatever order they were computed, so a site can replay a contribution and
compare digests. That holds up to 16 MB of rows in memory for one exchange, and not for sums of doubles.

## Merging

We first let DuckDB merge. With 12 sites' contributions to the flagship, about 360,000 rows:

| | flagship | any blocklist |
| --- | --- | --- |
| DuckDB's hash aggregate, with plans written by hand (`910487c`) | 112 ms | 128 ms |
| sorting, on the heap (`d92b8d6`) | 38 ms | 62 ms |

Most keys occur once, which is a hash table's worst case: the profile showed it making, moving and
copying groups. And the output had to be sorted anyway. So `Combiner` sorts by radix and adds up neighbours.

Later runs with ten sites put DuckDB at 73 and 114 ms, and sorting at 33 and 55. So the gain is nearer two
than three times. The first figures were taken under the heaviest load.

This is a second way to aggregate, which we had wanted to avoid. It is kept narrow: counts, sums, extremes and
logic over whole numbers. Everything else goes to DuckDB, as does anything that would not fit on the heap.
`MergeTest` holds the two against each other.

## A range at a time, and buckets

A rehearsal with 300 full-size sites showed what one process had hidden. Sorting a cell's rows all at once
made arrays of tens of megabytes, and promoting them made young collections a quarter of all CPU. Merging,
splitting and reducing together cost more than contributing. Three changes followed.

- **Ranges** (`c74e790`). A batch says whether it is sorted. Sorted batches are read side by side, and some
  24,000 rows at a time are sorted and added up. A custodian's merged rows are never on the heap together.
- **Buckets** (`87ff2bc`). A split used to unpack the merge and pack it again. We thought of remembering the
  merged rows instead, but those are the large arrays again. Now a large merge is written as 64 batches by
  hash, and a split hands them out. That works if the number of partitions divides 64, as it does when each
  cell has a reducer. Any other number takes the old way. The seal is a fifth to a quarter larger, since the addresses in
  a bucket are further apart, but 64 slices always were.
- **One merge for each exchange** (`ee0b7f4`). A reducer's aggregates over the same rows and keys are computed
  together.

With a real cell of 47 sites, under the quick compiler alone, side by side, in ms:

| | merge, before | split, before | merge, after | split, after | reduce and finish, after |
| --- | --- | --- | --- | --- | --- |
| flagship | 225 | 140 | 199 | 0.1 | 206 |
| flagship, any blocklist | 374 | 190 | 335 | 0.5 | 322 |
| top talkers | 143 | 95 | 128 | 0.1 | 128 |

The last column read 131, 243 and 88 before. But the benchmark then gave the reducer one dense batch, and now
gives it 64, as a real one gets. We did not measure the old code on those, so we cannot say that reducing got
faster.

## What is still too slow

The aim was 100 ms for each step, and only the split meets it. With the optimising compiler, the flagship's
merge takes 157 ms and its reduction 147; with any blocklist, 237 and 228. The profile is flat: unpacking,
sorting, gathering and packing, about 0.1 microseconds for each row. What remains is to have fewer rows. Most
sources are seen by one site and are dropped by the reducer, and over a third of the second flagship's rows are
blocklists, which mostly repeat each other.

[Halving the engine](halving-the-engine.md) takes this further.
