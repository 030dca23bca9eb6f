# One question of many filtered aggregates took a peer past its memory

**Fixed.** Any member could stop a peer. A model tester's stress runs found it in 0.3.0.

**How it showed.** 3,000 terms of `count(*) FILTER (WHERE dst_port = N)` took a peer with 3 GB past 6 GiB. The time grew as the square too.

**Cause.** For each `FILTER`, DuckDB keeps a vector of every aggregate's input, outside its limit. `StatementSize` counted them linearly.

**Fix.** `Measures` writes a filter as a `CASE` around the operand, which gives a NULL that every aggregate ignores.

**Others of the kind.** 29 shapes were asked at two or three sizes each, over 20,000 stored flows, with a heap of 1.5 GB. The growth of the process was set against what `StatementSize` counts.
It includes what DuckDB holds within its limit, so it overstates what must be counted. Each figure is from one run on a busy machine.

| shape | MB taken, and counted | change | afterwards |
| --- | --- | --- | --- |
| 3,000 filtered counts | over 6,000, on a real peer | `CASE` | 222 MB for 3,200 |
| 200 `IN` lists of 8 numbers, joined by `OR` | 405 and 17; failed after 9.7 s. 800 took over 30 s | DuckDB made a join of each, and each join carried all earlier marks. Only the first 8 are now hashed | 41 MB in 0.9 s; 3,200 lists take 585 MB in 6.5 s |
| one `IN` of 80,000 numbers; of 16,000 addresses | 184 and 92; 179 and 29 | linear, but counted too low | 3 kB and 12 kB for each |
| 80 windows with different partitions | 406 and 149 | each has vectors for the results of all earlier ones | counted so |
| 240 distinct aggregates; 240 ordered ones | 485 and 290; 755 and 381 | linear, but counted too low | 2.2 MB and 3.8 MB for each |
| 800 filtered extremes of addresses | 193 and 62 | linear, but counted too low | 10 operations for each |

These grew linearly, and took within 60 MB of what was counted: `CASE` arms, `AND`s, `OR`s, keys of a grouping or a sort, windows of one order, joins, `EXISTS`, scalar subqueries, unions and nested limits.

**Left open.** The asker's own planner is slow for long chains of joins: 60 self-joins took 3.8 s to plan, and 30 took 0.9 s. Windows with different partitions still take time as the square of their number, since each sorts the results of the earlier ones.

**Test.** `WideQuestionsTest`. `LongRunsAgreeTest` holds filtered aggregates, and lists that are not hashed, to PostgreSQL.
