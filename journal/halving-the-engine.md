# Halving the engine's CPU

The surge at 3,000 sites needs about 22 answers a second, and got 11. Once the thin links are relieved,
CPU is the limit, and the engine is half of it. We aimed to halve the engine, and reached 0.53.

All figures are CPU time with the JVM options of a full-size test peer. The machine was shared, with a
load of 40 to 125 on 32 cores, so old and new ran at the same time. Runs differ by about 5%.

## Measuring the right input

`EngineBenchmark` gave a reducer one cell's rows. A real one gets a sixty-fourth of every cell's, with other
overlaps, other page sizes, and all 3,000 sites of a hot key. `ExchangeBenchmark` makes that input
from 3,008 sites' logs. It found at once what the old benchmark could not: **the hot join took 2.2 s of CPU
on one reducer.**

| ms | before (`9829eda`) | after |
| --- | --- | --- |
| merge: flagship, any blocklist, top talkers | 126, 203, 97 | 76, 128, 61 |
| reduce: the same | 127, 219, 106 | 65, 100, 46 |
| reduce: hot join | 2,236 | 31 |
| contribution, mean site: flagship, any blocklist, top talkers | 4.7, 3.8, 2.8 | 2.6, 1.9, 1.7 |
| contribution: histogram, look-up, hot join | 5.0, 2.1, 3.6 | 2.3, 0.9, 2.3 |
| **one answer of the mix, in s**: 3,000 contributions, 64 merges, 64 reducers | **21.8** | **11.5** |

Contributions are from `EngineBenchmark` with 8 sites. The last line is worked out from the others.
The reducers' answers are the same as before, and no contribution grew.

## Work that is no longer done

**Pairs of sites** (`315fb4d`). `w.site <> f.site` joined 3,000 rows with 12,000. But a row's matches are all the
rows of its key, less those of its own site. `UnequalPairs` takes that difference wherever one side is
partial counts and sums, for any column. Sites send what they did before. Spreading the key over 64
reducers would have hidden the wait and kept the CPU, so we did not build it. The price is two more hash
tables when no key is hot: with 8 sites, the later stages went from 4.8 to 8.2 ms. Extremes cannot be subtracted, and `<` is not covered.

**Groups that HAVING or LIMIT will drop** (`fac4ea3`, `96ee812`). A reducer copied a million groups into DuckDB,
which kept a few. `Sifting` drops them on the heap. `JoinKeys` then takes the few that pass to the
other side of the join, below the search of the blocklists. That step alone took the second flagship's
reducer from 160 to 101 ms.

**The rows that two windows share** (`96ee812`). Half of a contribution was adding up the whole window. Counts
and whole sums can be undone, so `SlidingTotals` keeps the last totals for each filter, and adds or
subtracts only the rows between the old edges and the new. The [summaries](sharing-between-queries.md) failed at
this, because merging them meant sorting. With group numbers it is an addition in an array.

**DuckDB for a look-up** (`96ee812`, `a8b9d82`). A total without keys, a comparison with a constant and the
site's name are now computed on the heap. So are the groups of one address, which need no index.

## Work that is done faster

- A column that holds one number only notes it. For IPv4 that is two or three of five fields.
- Ranges were found a page at a time, with a search in every other batch. A reducer's pages are short, so
  that was 64 searches for 350 rows. Now whole pages are taken, and each batch is cut once for each range.
- A coded block has all its lengths first, so that unpacking one number does not wait for the last.
- Keys whose differences fit in one word are sorted once, in room that is used again: about 7%.
- Ranges of 8,000 rows, rather than 24,000 or 60,000: about 5%, for 0.4% more bytes between custodians.
- Optimising `JsonRows` took a quarter of the compiler's time in a test peer, which now leaves it alone.

## Tried, and dropped

These were changes of a few lines, and were never committed.

| | outcome |
| --- | --- |
| fixed widths from custodian to reducer, whose links are fast | 6 to 8% less CPU for 12 to 15% more bytes, which the transport must then carry |
| radix digits of 8 or 14 bits, for 11 | no difference |
| writing a coded block in two loops without branches | merges 8 to 12% slower |
| separate totals for each length of window | 9% of a histogram, 1% of the mix |
| reading a batch without copying it first | no faster |

## Wrong guesses, and what is left

- We expected tight loops to bring a merge from 85 to under 40 ns a row. It takes 50 to 70, and the profile is flat
  again: about a quarter each for sorting and packing, and a sixth for unpacking.
- We suspected that light questions wait behind merges. A peer has two workers, and its longest step was
  the hot join. We did not measure the wait itself.
- Sites could deal their own rows into buckets, so that custodians only pass them on. That would save the
  whole merge. But each site's blocklist would reach the reducers, and addresses in a bucket pack worse
  on the thin links. It was not built.

`SharedWorkTest` demands equal bytes with and without sliding totals, while both edges move and batches come late.
Moving an edge by a microsecond makes it fail. The SQL fuzzer found no difference in 8,000 queries.
