# Each reopened database leaked heap

**Fixed.** Hang. Found by a model tester.

**How it showed.** After 11,700 moving averages in 23 minutes, a peer of 680m had a heap full of uncounted records, and refused even `count(*)`.

**Cause.** DuckDB's driver adds each function that is registered to a static list, for good. A `Workspace` registers 79 whenever it reopens its database, which is every three minutes, and after each statement that lacks memory.

**Fix.** `AddedFunctions.register` clears that list. Nothing reads it, and the functions' callbacks are held by their database.

**Test.** `WorkspaceTest.aClosedDatabaseLeavesNoFunctionsOnTheHeap`. In the tester's run, no record stayed after 994 answers.

**Cost.** None.
