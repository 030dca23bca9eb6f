# After a full disk, large questions got a 422 until a restart

**Fixed.** Broken promise. An independent model tester of the core found it, at 9550106e6.

**How it showed.** A store first spilled while its disk had 20 MB left. After 2 GB were freed, the same grouping got a 422 that blamed memory. A restart cured it.

**Cause.** DuckDB takes its limit on spills from the room at the first spill, and keeps it while the database is open. It calls meeting that limit "Out of Memory". Compaction sorts in the same database, under the same limit.

**What failed.** Opening the database with a limit passed a test that read the setting back, and the tester's script still failed. DuckDB 1.5.6 reports such a limit and does not apply it. The workers' 8 GiB was given in the same way.

**Fix.** The store and the workers set their limits with `SET`. Only the disk limits the store, and a full disk is an I/O error, which gives a 503 or 429.

**Test.** `SpillTest`, on a tmpfs. It is skipped where a user may not mount one.

**Cost.** A spill can take the last of the disk until its statement fails. A worker's statement that spills over 8 GiB now gets a 422.
