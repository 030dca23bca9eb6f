# Two `array_agg` or `string_agg` of the same rows did not line up

**Fixed.** Wrong answer. It was Q10 in the review of f9e5d496.

**How it showed.** `string_agg(a, ','), string_agg(b, ',')` over (1, z), (2, a) gave `1,2` and `a,z`. No order of the rows gives that. For ports beside their names,
every group was mispaired.

**Cause.** To make answers repeatable, each such aggregate took tied rows in the order of its own values.

**Fix.** `Ties.inStep` has all of them in one `SELECT` break ties by the same list of all their values. That goes for groups, for grouping sets and for windows. Those with
`DISTINCT` sort their own values, as in PostgreSQL. Directly over `VALUES`, `unnest` or a series of constants, an aggregate keeps the written order (`WrittenOrder`). After a join
it need not, and SQL leaves that open.

**Test.** The cases from "Aggregates of the same rows line up" on in `aggregates.test`, which `SqlFilesTest` runs, fail without the fix.

**Cost.** Each such aggregate sorts by the others' values too. This is reasoned, not measured.

**Attempt to break it.** About 70 questions were run with ties, `FILTER`, `CUBE`, distinct counts, correlation and windows, and the elements lined up in all. In a window
without `ORDER BY`, `string_agg` sorts its values, so its first need not be `first_value`. SQL leaves that order open.
