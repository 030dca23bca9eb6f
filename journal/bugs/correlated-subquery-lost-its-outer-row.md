# A correlated subquery counted 0, or its outer row vanished, if it read an inexact measure

**Fixed.** Wrong answer. It was W1 in the review of f9e5d496.

**How it showed.** "Flows above their source's own baseline" was wrong in 72 rows of 100, with `stddev(bytes::float8)` beside `count(DISTINCT site)`.
With `LATERAL`, those rows were missing.

**Cause.** Decorrelation copies the outer rows, and joins the subquery's result back on the outer values. The copy lost the measures that it did not
need, got another plan, and added its doubles in another order. The two values differed in the last bit, so the join found no match.

**Fix.** Before any rewrite, `ComputeOnce` compares the aggregates and windows that have an unsettled column (`Ties.unsettled`). Those that are alike, and
are read more than once, become `Node.Shared` leaves of one `Computation`. That is optimized once, for the columns that any reader needs and the conditions
that all apply. It ends in an exchange, so every reader receives the same rows, in any stage and either engine. This covers all that the binder copies: outer
values, `WITH` queries, grouping sets and the NULL test of `IN`. Of the later copiers, `SplitAlternativeMatches` now shares such a side. `SplitDistinctAggregates`,
`RestrictToListedRows`, and the ranking and range hints no longer apply to one. The other rules, the join hint and own hosts already checked for it, or copy only scans.
DuckDB copied subtrees too: see [its own file](duckdb-computed-a-windows-input-twice.md).

**Test.** `SharedSubtreesTest.aCorrelatedSubqueryFindsItsOuterRow` and `DifferentialTest.unsettledValuesAgreeWithThemselves`, which fail without the fix.

**Cost.** Reasoned, not measured. Such a question takes one more stage. Its shared rows leave the sites even if they are grouped by site, and get no hint and no
work on own hosts. A ranking gets no hint if it reads a window or has a `HAVING` on a sum of doubles, and neither does a comparison with such a sum. The plan's format is unchanged.

**Attempt to break it.** The questions of [the `WITH` queries](with-query-differed-from-itself.md) cover this too, and all agreed. A sum of doubles or an unordered window over an attached
list is still computed by each site for itself. With a list of 100,000 rows, five sites got the same bits with and without rows in memory, since each computes it on one thread.
