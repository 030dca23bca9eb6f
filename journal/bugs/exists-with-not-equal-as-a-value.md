# A correlated EXISTS with `<>` was wrong wherever it was used as a value

**Fixed.** Wrong answer. It was Q3 in the review of f9e5d496.

**How it showed.** "Which denied sources had been at another site before?" counted 0 for 154. With an equality, a `<>` and a `<`, matches were
lost. With an equality and a `<>`, a NULL on the outer side matched. It hit subqueries in the select list, in `FILTER` and under `OR`.

**Cause.** The engine writes a mark join as a correlated `EXISTS`, and the optimizer `deliminator` of DuckDB 1.5.6 rewrites that wrongly.
The fuzzer seldom correlated a subquery by more than one condition, and seldom used one as a value.

**Fix.** `DuckDbSettings` turns that optimizer off, in the store and in the workers' databases, and the lab's reference does the same.
The system property `muster.duckdb.disabled_optimizers` turns off more of them, so that a suspect one can be tested.

**Test.** The cases "A subquery with <> that is used as a value" in `subqueries.test`, which `SqlFilesTest` runs, fail without the fix.
So does `DifferentialTest.subqueriesThatAreUsedAsValuesAgree`. That class also runs its statements with all of DuckDB's optimizers off.

**Cost.** A mark join in DuckDB now always finds the distinct outer values first, which is one more hash table. This is reasoned, not measured.
No release has been made, so the plan version is unchanged. A site that runs an older build is still wrong about such a join until it is upgraded.
