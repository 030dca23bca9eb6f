# Cheaper stages for shapes that nobody tuned for

## The problem

A site's own stage is the largest part of an answer's cost, and questions outside the hunt cost three to five times as much as the hunt's. The aim was a third of the cost, on both, at all three sites.
**It was missed.** The hunt gained 3 to 10%, and `bench/practice.sql` 1.2 to 1.9 times. The large gains were on single shapes that had been hundreds of times too slow.

Times are thread CPU from `bench/site`, with a batch each second for each log, on a shared machine whose load was between 20 and 45 on 32 cores. Rivals ran at once on one core, which adds about a quarter to both.
One build differed by up to 12% between cores, and shapes that a change could not touch differed by as much on one core. None is of a real peer. In every comparison, each pass sent the same rows.

## All together

Each pair is one seed: the mean question before, and then after. The last of each row on `practice.sql` is of the final build. The others still [grouped the logs again for joins](a-second-order.md#tried-and-left-out), which made little difference.

| ms | median | largest | flooded |
| --- | --- | --- | --- |
| `practice.sql` | 13.9, 11.4; 12.4, 9.6; 15.3, 11.9 | 52.0, 34.2; 56.1, 37.0; 52.1, 33.3 | 57.6, 33.0; 64.6, 34.5; 55.1, 33.1 |
| its garbage, MB | 12, 9 | 40, 20 | 53, 30 |
| the hunt | 5.2, 4.9 | 12.1, 10.9; 10.9, 10.1 | 23.3, 22.6 |
| its garbage, MB | 2.8, 2.8 | 5.7, 5.5 | 11.9, 11.8 |
| `varied.sql`, nearly all of it by one shape | 37.0, 18.9 | | |

`practice.sql` guided this work, so a new file of shapes may gain less.

## Each change by itself

For the largest site on `practice.sql`, in one run each, with only that change turned off.

| change | mean question without and with it, ms | its shapes |
| --- | --- | --- |
| [A second order](a-second-order.md) | 43.6, 36.2 | |
| Pruning: by every key of a join, by the blocklist before a grouping, and by the sketch below a function of a total (`Ranking`) | 36.4, 32.4 | Against the old build: `remote_administration` 160 to 13, `heaviest_pairs` 119 to 29, `largest_sessions` 68 to 14, `calls_to_listed_networks` 43 to 20 |
| Hashing all rows unless most keys are their code's first, and sorting keys from the last digit | 37.3, 36.2 | As bare loops over 1.4 million rows: 15.9 to 9.5 for numbering, and 10.3 to 5.2 for sorting |
| One row for a subnet that is only listed | 35.0, 35.0 | The eight shapes that use it: 259 to 241 together. That is near the noise |
| A bit for each distinct value of a few groups (`SeenBits`) | not timed apart | `site_census` 48 to 22 |
| Labels of a `CASE` as numbers | not timed apart | `size_classes` 39 to 23, with the second order |
| Widening to the start of an array, and sums without a check for each row | not timed apart | Bare loops: 1.0 to 0.3 or 0.46 ns a row for a combination, and 1.26 to 0.74 for a count and a sum. **A whole question showed no gain** |

## Cliffs

We wrote 70 more questions from hunting practice, knowing the engine, and asked them at the median site. Most were cheap. These were not, and their first figures are single askings.

| question | before, ms | now | cause, and cure |
| --- | --- | --- | --- |
| `EXISTS (… b.site = f.site AND (src_ip <<= network OR dst_ip <<= network))` | 27,100 | 12 | Every pair of rows was tested. `SplitAlternativeMatches` split such joins only for attached lists, and now does within a site too |
| `avg(bytes * 1.0 / packets)` | 8,500 | 53 | Pieces of 27 digits fell back to DuckDB, which spelled each quotient out four times. `SortableQuotient` gets them by long division |
| `avg(bytes * 8 / (duration_ms / 1000.0))`, over 150 s | 1,420 | 43 | The same, for a divisor that is a quotient by a power of ten |
| `stddev(bytes * 1.0 / packets)`, over 150 s | 2,740 | 122 | Other pieces stay in memory, and are computed once for each distinct value |
| the entropy `sum(p * ln(p))` of exact shares, over 150 s | 5,160 | 500 | The same |
| `max(bytes * 1000.0 / duration_ms)` | 823 | 190 | Long division. It is still compared as a text |
| the median and deviation of `extract(epoch FROM gap)` | 293 | 97 | Decimals pass through windows and extremes as whole numbers |
| a ranking of rows by a quotient, `NULLS LAST` | 94 | 48 | The estimate kept every NULL, and rounded each row to check its size |
| `count(DISTINCT (dst_ip, dst_port))` | 34 | 6 | It was DuckDB's |

**Still slow:** a key that is a computed text, such as `host(dst_ip) || ':' || dst_port` (700 ms), since each step interns every text again; the last three exact forms over a whole window at a large site, which take seconds; and groupings with no address, such as by both ports (60 ms).

## Why no loops are generated

We expected one loop for each question to be the main gain. But a peer's kernels reach the optimising compiler only after some calls, so new code would run cold, and composing loops from objects is inlined no better than now.
So we measured what fusing could give, for a sum of bytes by source, in ns a row:

| | |
| --- | --- |
| the kernels as they were: codes 0.63, their digit 0.05, bytes 1.12, totals 1.26 | 3.1 |
| bare variants of them, like those that are now used: 0.39, 0.05, 0.76, 0.74 | 1.9 |
| one fused loop, with the count in the sum's high bits | 1.2 |
| 7 bytes a row at 30 GB/s | 0.23 |
| the engine, with a filter on the port and packing 83,000 groups | 7.5 |

Fusing would save 0.7 of 7.5. The limit is instructions and not memory: on a shared core each scalar pass takes 0.4 to 1.2 ns a row, and the compiler uses vectors for no filter, no look-up and no widening of a `char`. It does for a `short` (0.11 ns).
The profile is flat. Kernels are 40% of the median site's time on the hunt and 60% of the largest's, and no method has much over 4%. A third would need vector instructions, or fewer rows.

## Tried, and left out

| option | numbers | verdict |
| --- | --- | --- |
| Numbering pairs of keys once for each segment | Not built. Numbering and sorting are about a fifth of `practice.sql`. The largest site has 660,000 pairs of addresses in 1.4 million rows, so each set of keys would keep about 20 MB, and every batch changes their order | A guess of 11% did not repay the memory |
| A key and its number in one word of the table; claiming slots before numbering them; finding known keys first | 9.5 to 11.8 ms for 1.4 million rows, against 9.5 | No gain |
| The JDK's vectorised sort for keys | 8.7 ms, against 5.2 | Slower |
| Flags by vectors, and then their set bits, for a filter | 0.75 to 1.07 ns a row, against 0.82 | The flags were not vectorised |
| The sketch below a HAVING | `ports_of_a_pair` 31 to 54, `refused_and_then_let_in` 22 to 40 | Too few heavy groups pass, and the sketch is wasted |
| Four open segments in place of twelve | The median site's hunt: 4.57 ms for 4.62 | No gain |
| A pool of scratch arrays | Not built. Allocating is about 5% of the median site's time, and no one place makes over 7% of the garbage | An array that outlived its job would give a wrong answer |

## Planted bugs

We planted eight in the new paths, one at a time. `ResortedLogsTest` and `GroupingTest` caught seven. The last compared the low halves of IPv6 addresses with their sign, and `AddressDictionaryTest` has a case for it now.
