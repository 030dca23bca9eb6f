# Sharing a site's work between queries

Every query runs at every site. At seven a second and a third of a core, all that a peer does for one
must fit in 47 ms, and the largest site has five times the median's rows. Run straight on the store, the
flagship alone cost the largest site 80 ms. No two queries have the same window, so remembering answers
gains nothing. But all of them read nearly the same rows.

`EngineBenchmark` (with the tests) asks the attack's questions of real stores while they ingest, and
gives the CPU of each step. The machine was shared, with a load of 35 to 190 on 32 cores, and the runs
were minutes apart. Trust factors, not tenths.

## What was tried

One contribution, in ms of CPU, as the mean over sites of all sizes. Loading new batches is included.

| at full size | flagship | any blocklist | top talkers | histogram | look-up | hot join |
| --- | --- | --- | --- | --- | --- | --- |
| 1. DuckDB on the store | 30.4 | 26.0 | 12.1 | 12.7 | 5.3 | 16.5 |
| 2. rows in memory, summaries merged by DuckDB (`910487c`)* | 17.7 | 11.8 | 9.7 | 7.9 | 1.8 | |
| 3. summaries merged by sorting (`8d1587c`) | 8.8 | 7.7 | 6.4 | 7.0 | 2.0 | 3.4 |
| 4. **a group number for each row** (`1849b39`) | 4.4 | 3.7 | 2.8 | 4.3 | 2.3 | 3.8 |
| the largest site, 1 | 79.7 | 70.9 | 31.0 | 30.6 | 10.2 | 35.3 |
| the largest site, 4 | 13.0 | 11.7 | 8.5 | 13.1 | 5.0 | 9.2 |

| at a hundredth | flagship | any blocklist | top talkers | histogram | look-up | hot join |
| --- | --- | --- | --- | --- | --- | --- |
| 1. DuckDB on the store | 3.33 | 2.95 | 1.78 | 2.07 | 1.56 | 2.99 |
| 3. summaries, and sorting when rows are few | 0.66 | 0.52 | 0.32 | 0.76 | 0.32 | 0.68 |
| 4. **a group number for each row** | 0.15 | 0.13 | 0.12 | 0.17 | 0.29 | 0.71 |

\* With plans written by hand, before there was a planner.

**Rows in memory.** A site copies the span of time that queries have lately asked for, and then reads only
new batches. Comparisons with constants are applied there. The size of the history stops mattering.

**Summaries** were the design's idea: partial aggregates that later queries reuse. We did not build one
for each minute, because a minute's 20,000 flows come from thousands of sources, so fifteen of them would
still be a large part of the window. A summary ran from a whole minute up to the newest batch. A query
added the rows before that minute, and those that had arrived since. It was exact for any mergeable
aggregate. But every query still merged the summary with thousands of raw rows, every batch aged all the
summaries, and each port or protocol needed its own.

**Group numbers** share the other half of the work. Most of an aggregate's cost is finding each row's
group, and that does not depend on the window, the filter or the measures. So `KeyIndex` does it once for
each row, and keeps the keys sorted. A query adds into arrays and reads them out in the order in which
they are sent. It scans the whole window, ten times the rows that a summary left, and is still twice as
fast. One index on `src_ip` serves both flagships, top talkers on any port, and the joins. It replaced the
summaries. What we lost: an aggregate over other expressions, such as `subnet(src_ip, 24)` of raw rows,
now goes to DuckDB with the whole window.

**The blocklist** changes rarely. Its searchable form, and any batch that is made from it alone, are kept
until it is replaced.

## Wrong guesses

- **Loading only the columns in use** looked thrifty. But each new column loaded everything again, and a
  `long` for every value took 473 MB for 12 sites. Now all columns are loaded, each block with only the
  bits that it needs: 387 MB for 10 sites, with the indexes. That is about the same for each site, with
  nearly twice the columns.
- **Dropping the copy every ten minutes** was the simplest way to trim it. Among 3,000 sites, some large one
  would then be reloading during every query. The copy is now trimmed in place.
- **A cancelled query threw the copy away**, if it was the one that was loading a batch. We found that by
  reading; under overload it would have fed on itself. A load now goes on, and a window that does not fit leaves the rest alone.
- **We tuned for the optimising compiler, and test peers run without it.** Under the quick compiler alone,
  `Long.numberOfLeadingZeros` was an eighth of the engine's time. The hot loops now avoid calls. Four
  real sites, side by side, then spent 0.204 cores each as they are, and 0.210 and 0.211 with two ways of
  letting the optimiser at the engine. So the flags stayed.

## How we know that it is exact

`SharedWorkTest` runs two sites with the same batches, one with no memory to share in, and demands the same
bytes from both. Batches come late, the blocklist is replaced, retention drops rows, the copy is trimmed,
and memory runs out. While there were summaries, moving one's edge by a microsecond made it fail. It did not find the one
wrong answer that there was, a batch that was committed while DuckDB planned the read. That took a run
under overload.

## On real peers

`bench/compare pooled --sites 12`: the whole pact spends 0.35 to 0.40 s of CPU on a flagship, and one DuckDB
with all the logs 0.26 to 0.27 s. That is 1.33 to 1.47 times, against a target of 2 at 48 sites.

`bench/compare history --sites 4 --gigabytes 1,12`: the flagship waits 0.096 to 0.103 s with 1.2 GB at one
site, and 0.068 to 0.074 s with 12.3 GB. The difference is the machine's load. [Later](long-history.md) we went to 50 GB.

A contribution is now the smaller part. In a pact of four full-size sites, it was 37% of the engine's time.
Merging, splitting and reducing were 54%.
