# Searching a week of logs

All figures are from a shared machine, and from two-way logs at a site that masks its own hosts.

## The problem

An outside test asked a site with 10 GB for one address over a day, which took 15 s, and for five addresses over a week, which got no
answer in 60 s. Rows lay in the order of their arrival, so every such question scanned its whole window. With 50 GB, which is about 1.5 billion rows,
we wanted a rare address within 1 s, the busiest attacker or 500 indicators within 5 s, a day's ranking within 10 s, and `count(*)` within 2 s.

## Three layouts

We stored the same eight hours of a 50 GB history, 65 million flows, in three ways. The figures are processor seconds with a warm cache, from
the last of three or more runs. The Parquet trial is in 02caae74, and was then removed. The segments were still in the order of their addresses then.

| | Parquet in order of arrival, with Bloom filters | Parquet sorted by outside address | **DuckDB segments, with summaries** |
| --- | --- | --- | --- |
| disk, GB | 1.44 | 1.06 | 1.5 |
| a rare address, on either side | 2.3 | 1.9 | 0.20 |
| the busiest attacker, by port | 2.7 | 2.1 | 0.31 |
| 500 indicators | 4.9 | 3.7 | 0.77 |
| top sources | 2.9 | 2.3 | 0.49 |
| histogram by port | 2.3 | 2.3 | 0.20 |

This is not entirely fair to Parquet. Its question joined the two sides by `OR`, for which DuckDB used neither the filters nor the statistics, while the segments
get one scan for each side. Separate scans should help its rare address. They could not help the rest: a Bloom filter cannot skip the busiest attacker, who is in every row group,
nor test a network, and no synopsis makes a day's ranking cheaper. A week is 21 times these figures.

We also preferred tables in the store's own database to files beside it for a reason other than speed. Moving an hour is then one transaction, so a crash or a running
query needs no protocol of ours. A row keeps its batch number, so a snapshot is still a condition on rows. An old store needs no migration but compaction itself.

**The index is the summary.** Hourly totals by source and by destination are needed for rankings anyway, and with two more columns, the first and last
page, they say where an address lies. Unlike a Bloom filter they have no false positives, and can be tested against a network.

## What DuckDB would and would not skip

One hour of 8 million rows, reading about one page in 32. A full scan of the same columns took 30 ms.

| how the pages are named | pages of 512 rows | pages of 2,048 rows |
| --- | --- | --- |
| a join on `rowid` (reading a fifth of each page) | 131 ms | |
| `page IN (...)` | 55 ms | 47 ms |
| a bitmap, beside a range | 120 ms | 60 ms |
| a bitmap alone | 48 ms | **13 ms** |

A page of one vector makes the column a constant, so the test runs once. `Pages` uses a range or a list where whole row groups can be skipped, and otherwise the bitmap.

## Wrong guesses

- **That the bitmap would be tested first.** DuckDB keeps a condition that can fail out of the scan if there is any other. The 500 indicators were then tested on all rows, in 7.7 s for those
  eight hours. With the bitmap in a subquery of its own it took 0.8 to 1.0 s.
- **That sums should be 128 bits.** DuckDB did not compress them, and they were two thirds of a summary. A 2 GB history took 2.7 GB, and 2.2 GB without them.
- **That slices could run at the lowest priority.** Beside other processes, a look-up that needed 0.2 s of processor waited 3.6 s. They now run at niceness 15, and the workers at 10.
  [An earlier entry](long-questions.md) had found the same for merges.
- **That the order of rows affects only speed.** A plan can read it with `row_number()`, and so [rank masked hosts by their real addresses](attacking-the-policy.md). Addresses are now in the order of
  a keyed hash, and groups that are masked late are sorted by their pseudonyms. A network's hosts no longer lie together. One bit is still shown: IPv4 hosts come before IPv6 hosts.
- **That a transaction fixes what a scan sees.** See below.

## A scan that lost rows

`SnapshotTest` once counted 61,500 rows of 101,500, on overloaded cores. Plain JDBC then showed the same without Muster: beside 3,839 checkpoints that removed deleted rows,
2 of 31,049 readings missed just as many live rows as were removed. Our explanation, which we did not confirm in DuckDB's code, is that a scan which begins at that moment takes the old row groups and the new count.
Retention could always have met this. Compaction deletes every hour, and a short count there would have lost logs.

DuckDB removes rows only in a checkpoint that has no older transaction beside it. So a reading now cannot begin while a commit or a checkpoint runs, and the store asks for a checkpoint only when no reading is open.
Compaction also rolls back unless it deletes exactly as many rows as it has written.

## Slices and lanes

A slice is a period of time, and not a set of segments. Each slice is a transaction of its own, and rows may move between two of them, but a row's time never changes.
`ScanEstimate` counts from the list of segments how much a statement will read. A long one leaves the first lane within milliseconds, where it used to spend 200 ms.
We first took the estimate from the index, which was exact, but made every long look-up read the index twice.
