# A WITH query that was read twice had other values at each reading

**Fixed.** Wrong answer. It was W3 in the review of f9e5d496.

**How it showed.** `SELECT src_ip, hosts FROM t WHERE score = (SELECT max(score) FROM t)` gave no rows, where `score` was `corr(bytes, packets)` and `hosts` a
distinct count. `score IN (SELECT score FROM t)` kept 1 row of 100.

**Cause.** A `WITH` query is bound anew at each use. One use read `hosts` and the other did not, so they got different plans, and added their doubles in different orders.
The fuzzer never compared or joined on an inexact measure.

**Fix.** `ComputeOnce`, as for [correlated subqueries](correlated-subquery-lost-its-outer-row.md). It finds copies by comparing trees, and aggregates by their rows and keys alone. So it
also mends a relative that has no `WITH`: `HAVING avg(x) >= ALL (SELECT avg(x) ... GROUP BY ...)`, where the same groups are written twice. Two sums that are written over
different tables or conditions are separate values, and may differ in their last digits, as in PostgreSQL.

**Test.** `SharedSubtreesTest.aWithQueryAgreesWithItself` and the three after it, which fail without the fix.

**Cost.** One more stage for such a question. A condition that only some readers apply no longer runs at the sites. This is reasoned, not measured.

**Attempt to break it.** 220 generated questions, each of which compares a `WITH` query with itself, were run over 7,500 flows. They had grouping sets, `LATERAL`, doubly correlated subqueries,
`DISTINCT ON`, `LIMIT` and windows of every frame. f9e5d496 gets 47 of them wrong, and this build none.
