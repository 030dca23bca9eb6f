# A correlated EXISTS with `<>` was wrong wherever it was used as a value

**Fixed.** Wrong answer. It was Q3 in the review of f9e5d496.

**How it showed.** "Which denied sources had been at another site before?" counted 0 for 154. With an equality, a `<>` and a `<`, matches were
lost. With an equality and a `<>`, a NULL on the outer side matched. It hit subqueries in the select list, in `FILTER` and under `OR`.

**Cause.** The engine writes a mark join as a correlated `EXISTS`, and the optimizer `deliminator` of DuckDB 1.5.6 rewrites that wrongly.
The fuzzer seldom correlated a subquery by more than one condition, and seldom used one as a value.

**Fix.** `DuckDbSettings` turns that optimizer off, in the store and in the workers' databases, and the lab's reference does the same.
Since [only listed optimizers run](../listed-optimizers.md), it is off by not being listed.
`Lowering` also writes the `<>` of a mark join as a negated equality, which a peer of an earlier build computes rightly.

**Test.** The cases "A subquery with <> that is used as a value" in `subqueries.test`, which `SqlFilesTest` runs, fail without both parts of the fix.
So does `DifferentialTest.subqueriesThatAreUsedAsValuesAgree`. That class also runs its statements with all of DuckDB's optimizers off.
`DuckDbSettingsTest.aNullIsUnequalToNothingInACorrelatedExists` fails without one part.

**Cost.** A mark join in DuckDB now always finds the distinct outer values first, which is one more hash table.
With 150,000 flows, three in ten from one source, turning the optimizer off cost nothing that one run could show. The negated equality took the
time from 15 s to 29 s with a `<>` and a `<`, and from 11 s to 18 s with a `<>` on times.
The plan version is unchanged, so no site is left out as `outdated`. Questions get the fix once the peer that asks them has been upgraded.

**Attempt to break it.** 900 generated questions agreed with PostgreSQL. They had `EXISTS`, `IN`, `ANY`, `ALL` and outer joins, nested, over rows, addresses, times, quotients and NULLs.
But in a pact of both builds, the earlier engine still computed this build's plans wrongly, so the planner's part was added. Of 90 questions, f9e5d496 gets 23 wrong, and its engine with this planner none.
