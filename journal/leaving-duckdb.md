# Sorts, windows, doubles and texts without DuckDB

## The problem

A statement of DuckDB's costs some milliseconds before it reads a row, and rows must be decoded and copied to reach it. On the hunt it took 2.1 of 12.5 ms at the median site, and 7.7 of 51 at the largest.
That is about the whole budget of a site whose scans and groupings have become kernels. So I planned every spelling of four sets of questions, and counted those with any step in DuckDB:

| questions | at a site | in a merge | at a reducer or the root | anywhere | after sorts and expressions | after windows, joins and aggregates |
| --- | --- | --- | --- | --- | --- | --- |
| the hunt, 181 | 28 | 32 | 173 | 174 | 62 | 0 |
| `unseen.sql`, 15 | 0 | 4 | 15 | 15 | 0 | 0 |
| the cookbook, 27 | 6 | 7 | 27 | 27 | 10 | 0 |
| the first 30 of `varied.sql` | 20 | 12 | 30 | 30 | 20 | 0 |

These are plans without hints. I expected to write percentiles, set operations and grouping sets, but the planner already makes those of groupings, unions and windows.
I did not expect a `count(*)` over no columns to be DuckDB's, or the last sort of ten rows.

## Choices

**A CASE is lazy, and a repeated call is computed once.** The planner compares exact quotients as doubles, and falls to digits only when they nearly tie. With every branch computed for every row, as before,
each row would have paid for the digits, and each guarded division would have fallen back. A branch is also compiled only when a row first reaches it. Cheap branches are still computed for all rows.

**Decimals are rewritten as whole numbers** (`Decimals`). Rows hold a decimal as text. A new field would have changed the wire, and a `BigDecimal` for each row costs about a microsecond.
The rewrite needs no kernel of its own, and constants cancel: the seconds of an interval, times a million for a variance, are again its microseconds.

**Functions give DuckDB's bits.** Sites may use different engines for one question, and a double can be a key. Logarithms and powers therefore call the C library, as DuckDB does.
Fifteen significant digits take a product, a fused multiply-add and a division, where DuckDB prints and parses.

**Sums of doubles do not.** DuckDB's depend on the order of the rows, and a scan's order now depends on when minutes were merged. The options were a canonical order of the scan (about 5 ms), an exact
accumulator (over 500 bytes a group), or bins (36 bytes). I took bins, which give the same bits in any order. A covariance comes from such sums, with each product exact.
Since the engines can now differ, a shared relation with such a sum, or with ties, is settled in one engine before anyone reads it. I found that by reading, and no test provokes it.

**A window over whole partitions is a grouping and a join**, and needs no sort. Others sort one range of sources at a time, and break ties by the other columns so that a replay matches.

**A ranking by an average is pruned by doubles** (`TopEstimates`). Its exact key is a text of 57 digits, which takes microseconds a row. Its own gain was not measured.

## Numbers

Thread CPU of the largest site's own stage, in ms, from 2 to 10 questions of each shape, on a busy machine. The columns have different draws of each shape, and the later ones also have the new scans and groupings and
[optimised kernels](optimising-the-kernels.md). Trust factors of two.

| shape | before | first version | now | what the last step was |
| --- | --- | --- | --- | --- |
| `beacons` | 1,240 | 208 | 175 | a counted decimal is not spelled out |
| `correlation_of_size_and_duration` | 832 | 192 | 118 | a kernel for extremes of doubles |
| `spread_of_packet_sizes` | 112 | 74 | 54 | the same |
| `biggest_flows_of_each_port` | 65 | 85 | 24 | leaders in one pass, and a join's ports given to the scan |
| `gateway_addresses` (`host(src_ip) LIKE`) | 3,161 | 158 | 100 | |
| `first_octet` | 1,596 | 168 | 75 | |
| `sessions` (`lag`) | 289 | 60 | 41 | |
| `deny_rate` (decimals) | 252 | 20 | 20 | |
| `labels` (texts as keys) | 899 | 450 | 250 | |
| `log_histogram` | 62 | 47 | 32 | |
| `bytes_per_second` (the greatest exact quotient) | 9,100 | 9,482 | 3,874 | nested exact arithmetic as one kernel |

Where no step is named, the last two columns differ mostly by noise.

## What is left

- The correlation needs about 8 bytes of a million rows, which memory gives in 0.3 ms. It takes 400 times that: two scans, a join, nine binned sums and a dozen expressions.
  The plan shifts values by their least so that DuckDB's sums do not cancel. Binned sums need no shift, so a plan without it would save half.
- An exact quotient for every row still takes about 2 µs. An extreme of quotients could be pruned by estimates, as a ranking is.
- A computed text is hashed again for each page, since each vector has its own dictionary.

## Tests

`OperatorsAgreeTest` asks some 60 questions of a table of awkward values, and demands DuckDB's answer to the last bit with no step in DuckDB and no fallback. It found
[a wrong count in DuckDB](bugs/empty-frame-had-a-negative-count.md). `EnginesAgreeTest` asks `varied.sql` on flooded logs.

I planted eight bugs, one at a time: in rounding, a range frame, a band's edge, the bins, the order of texts, NULL keys, the least address, and the floor of a decimal. Seven were caught.
Rounding a half was not, so `DoublesTest` now has a case for it.

A flood of 1.15 million sources showed that hash partitions multiply: three groupings, one over another, each read its input once for each partition, and took over two minutes. The upper one now falls back.
