# FILTER did not protect an aggregate's argument from overflow

**Fixed.** Owed answer. It was W6 in the review of f9e5d496.

**How it showed.** With one flow of 4 GB at any site, `sum(bytes * bytes) FILTER (WHERE bytes < 1000000)` failed with an overflow. PostgreSQL answers it.

**Cause.** An aggregate's arguments are computed before its filter is applied, so the binder wraps them in a `CASE`. It left that out where `Terms.cannotFail` held,
and that ignores overflows of 64 bits.

**Fix.** Every computed argument and sort key of an aggregate with a `FILTER` is wrapped, over groups and over windows. The other users of `cannotFail` compute a term before a
`WHERE` or a join has removed its row. SQL allows an error to be noticed there, PostgreSQL does the same, and docs/sql.md says so. So those are not bugs.

**Test.** The cases "FILTER protects from an overflow too" in `aggregates.test`, which `SqlFilesTest` runs, fail without the fix.

**Cost.** One more `CASE` for each such argument. This is reasoned, not measured.

**Attempt to break it.** Percentiles, `corr`, variances, `DISTINCT`, quotients, intervals, windows and joins were run with an argument that overflows outside the filter. All agreed with PostgreSQL.
