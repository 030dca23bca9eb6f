# Only listed optimizers of DuckDB run

## The problem

DuckDB's optimizer gave wrong rows in four reviews running: [a correlated `EXISTS`](bugs/exists-with-not-equal-as-a-value.md), [a window's input](bugs/duckdb-computed-a-windows-input-twice.md),
[a top-N's bound](bugs/largest-flows-wrong-after-a-cast.md), and [two rewrites about NULL](bugs/or-with-a-test-for-null-lost-rows.md). Each time one pass was turned off, or one expression disguised.
That left 30 passes on whose gain nobody had measured, and would have turned on each new one at an upgrade. Muster's planner has already pushed conditions down and chosen the joins, so most have little to do.

## What was chosen

1. `DuckDbSettings.open` asks DuckDB for its passes, and turns off all that are not listed. The parser's database runs none.
2. A stored scan ends in `OFFSET 0`, through which no condition moves. Below it stand only the store's own conditions, and comparisons of a stored whole number with a constant (`PushedConditions`).
   Every other filter stands on a fence of its own, inside a `CASE`. Every sort key is disguised, because a top-N's bound passes through fences.

| listed pass | without it | with it, ms |
| --- | --- | --- |
| `filter_pushdown` | a rare address over a week: 211 | 82 |
| `unused_columns` | a week's count: 56. Two ports: 89 | 25; 50 |
| `in_clause` | 300 ports over a day: 733 | 28 |
| `top_n` | the 100 largest flows: 1,834 | 46 |
| `build_side_probe_side` | a blocklist joined with a week: 334, 388, 397 | 87, 92, 88 |

## Every pass

`OptimizerBenchmark`: one site with 0.1 GB of compacted history and 30 recent minutes at scale 0.3. It keeps no rows in memory, so DuckDB computes one question of each of the hunt's shapes.
"Week" is 14 look-ups, sweeps and scans. "Upkeep" is appending, compacting, two withdrawals and retention. Figures are milliseconds of CPU, summed over the least of three runs for each piece of work, with the passes in three shuffled orders.
The base was seven passes: the five above, `join_order` and `column_lifetime`. The fences were in place.

The machine was busy, and the same list differed by up to 30% between its three places in a run. **So this table shows only gains above that.** The benchmark's compaction had almost nothing to move, though its withdrawals write the table anew.

| passes | hunt | week | upkeep |
| --- | --- | --- | --- |
| the seven, early in each run | 3,107 | 1,094 | 1,016 |
| the seven, in the middle | 2,290 | 830 | 910 |
| the seven, at the end | 2,808 | 1,139 | 966 |
| the 30 of 0.3.0 | 2,561 | 1,027 | 936 |
| without `build_side_probe_side` | 2,690 | 1,029 | 952 |
| without `column_lifetime` | 2,396 | 1,142 | 978 |
| without `filter_pushdown` | 2,563 | 1,345 | 821 |
| without `in_clause` | 2,406 | 1,655 | 913 |
| without `join_order` | 2,477 | 929 | 739 |
| without `top_n` | 2,732 | 3,850 | 911 |
| without `unused_columns` | 2,662 | 1,361 | 940 |
| with `common_aggregate` | 2,713 | 1,134 | 989 |
| with `common_subexpressions` | 2,925 | 1,177 | 874 |
| with `common_subplan` | 2,683 | 1,094 | 941 |
| with `compressed_materialization` | 2,535 | 984 | 826 |
| with `cte_filter_pusher` | 2,502 | 1,093 | 916 |
| with `cte_inlining` | 2,401 | 1,046 | 853 |
| with `deliminator` | 2,666 | 1,149 | 972 |
| with `duplicate_groups` | 2,643 | 1,182 | 974 |
| with `empty_result_pullup` | 2,537 | 1,093 | 872 |
| with `expression_rewriter` | 2,414 | 928 | 887 |
| with `extension` | 2,290 | 1,090 | 932 |
| with `filter_pullup` | 2,361 | 996 | 936 |
| with `join_elimination` | 2,675 | 1,124 | 915 |
| with `join_filter_pushdown` | 2,477 | 1,093 | 1,050 |
| with `late_materialization` | 2,422 | 1,079 | 874 |
| with `limit_pushdown` | 2,777 | 1,124 | 885 |
| with `materialized_cte` | 2,337 | 1,109 | 906 |
| with `regex_range` | 2,359 | 917 | 940 |
| with `reorder_filter` | 2,416 | 1,088 | 860 |
| with `row_group_pruner` | 2,698 | 1,186 | 1,048 |
| with `sampling_pushdown` | 2,952 | 1,442 | 1,016 |
| with `statistics_propagation` | 2,738 | 1,054 | 904 |
| with `sum_rewriter` | 2,587 | 1,089 | 872 |
| with `top_n_window_elimination` | 2,542 | 1,154 | 919 |
| with `unnest_rewriter` | 2,422 | 1,043 | 850 |
| with `window_self_join` | 2,588 | 1,174 | 1,046 |

The results were the same under every list, but for five questions whose `LIMIT` may cut through ties. Those differed without `top_n` or `join_order`, and were not compared row by row.

Three questions with joins were then added, since nothing had exercised those passes.

| pass | what it gained | |
| --- | --- | --- |
| `column_lifetime` | three joins: 191, 220, 178 with it, and 208, 149, 213 without | off |
| `join_order` | three joins: 170 and 209 when added to four passes, against 169 and 187. With the other two passes of joins, 89 and 141 | off. It has no statistics behind the fences, and the planner orders joins across sites |
| `statistics_propagation` | a week by TCP flags: 68 against 103. Nothing else repeated | off. It prunes by statistics through any fence |
| `expression_rewriter` | nothing that repeated | off. It has 22 rules, of which three have given wrong rows here |

## What it costs

The statements and passes of 0.3.0, and the new ones with `column_lifetime` still on, ran side by side three times each. They were not run alternately on a quiet machine.

| ms of CPU | 0.3.0 | now |
| --- | --- | --- |
| the hunt's shapes | 3,081, 2,935, 3,155 | 3,455, 3,216, 2,738 |
| the week's 17 questions | 1,416, 1,219, 1,350 | 1,487, 1,508, 1,337 |
| of which the latest 100 flows | 51, 56, 48 | 84, 107, 86 |
| of which three joins | 135, 119, 127 | 191, 220, 178 |
| upkeep | 970, 1,032, 939 | 979, 1,006, 919 |

`FollowerBenchmark` with 20 million hashes, run alternately twice, followed 58,310 and 66,207 lines a second with the list, and 60,851 and 65,938 with the 30 passes. It imported 41,111 and 47,406 again, against 47,427 and 47,743.

Seventeen of ingest's statements were timed alone, on made-up tables of 3 million running totals, 1.2 million batches, 20 million hashes and 300,000 held records. Figures are the least of three runs, in ms of CPU.

| statement | all passes | the list | with a range (`Sql.isAmong`) |
| --- | --- | --- | --- |
| a bookmark's look-up, under the store's lock | 8 | 128 and 186 | 7, as two statements |
| forgetting or moving the hashes of dropped held lines | 4; 4 | 126; 102 | 2; 2, without the look-up of their batches |
| the eight of running totals, together | 679 | 687 | |
| a search of held records that finds none | 1 | 26 | unchanged |
| a withdrawal's search of the hashes | 2 | 51 | unchanged |

The shippers' statements already had ranges, and were not timed.

The hunt's usual questions run in memory, and are not affected.

**Constants are no longer folded,** and that reaches the store's own SQL. A literal is a cast until the rewriter has seen it, so DuckDB skips no row group for an `IN` or an `OR`, and tests a list inside the scan, number by number.
1,000 numbers over 5 million rows took 4.9 s in place of 14 ms, and 31 ms as a subquery. So the store's three long lists are now subqueries (`Sql.numbers`), two of them beside a range.
Without `join_filter_pushdown`, such a subquery reads the whole column: 31 ms against 4. A table's earliest time is no longer read from statistics, which cost nothing measurable at 5 million rows.

## Options that lost

| option | why not |
| --- | --- |
| Turn off the two passes at fault | `filter_pushdown` is worth 2.6 times on a look-up, and the next bug would be in another pass |
| The list without the fences | A list of 300 ports was then tested inside the scan: 682 ms against 25. And DuckDB would still choose what to test on statistics and compressed blocks |
| Only a `CASE` around other conditions | DuckDB moves any condition on one column into the scan, by its source. Not built |

## Wrong guesses

- That the fences would cost much, since every needed column is now read before the other conditions are tested. Scans with such conditions took the same time or less.
- That a fence stops everything. A top-N's bound and a join's filter both pass through a `LIMIT`.
- That the failing sort of 10,000 rows was cured with its pass. [It was not](bugs/sort-of-segments-ran-out-of-memory.md).

## Tests

`LongRunsAgreeTest` asks 99 questions, with generated conditions in 24 kinds of place, of six sites whose columns have long runs of NULL or of one value. It holds them to PostgreSQL with the list and with no pass, before and after compaction.
With the statements and passes of 0.3.0, six of them differ. One longer run of 20 pacts, 1,980 questions in those four ways, found no difference. It had `column_lifetime` on.
