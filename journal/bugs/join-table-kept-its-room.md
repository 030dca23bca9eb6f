# A join's table kept the room that it had been refused

**Fixed.** Crash. It was found while [sweeping for a list](../the-sweep.md).

**How it showed.** A question for the latest flows of 30 minutes, with `EXISTS` over 800 spelt-out addresses on either side and a further condition, ended a large site's peer with `OutOfMemoryError`.
It held 583 MB of arrays, where operators may have 180.

**Cause.** A join on networks builds its table from the rows of the logs. When that outgrew its share, the executor gave the reservation back, but the table kept its vectors.
Each step below then tried the same table, and could add as much again.

**Fix.** `JoinTable` frees its vectors when it falls back, and reserves before they double. That question is now answered.

**Test.** `JoinTableTest`.

## Windows, and tables that were complete

One peer of 3,000 on real machines ended with `OutOfMemoryError`, after about 12 s in which it used a whole core. It left no heap dump, and its build lacked the fix above, so its cause is not proved.

The same fault was still in windows, in a table that was complete when its reader fell back, and in a join's kept result. With `lag(…) OVER (PARTITION BY proto …)` over 7.7 million rows,
a reducer had 410 MB live while 142 MB were counted. In a heap of 682 MB, with 280 MB of other data, that was an `OutOfMemoryError`. With 200 MB it was not.

**Fix.** An operator that fills lasting room says how to free it (`Resources.onFallback`). `Workspace.attempt` does that before it takes a reservation back. The same reducer now finishes beside 280 MB.

A grouping's kept groups are freed in the same way (`GroupedTest`). [Other ways past the pool](heap-that-was-not-granted.md) have their own file.
