# An older database took the newer write-ahead log, and lost batches in silence

**Fixed.** Lost data. A model tester found it, in 0.4.0 too.

**How it showed.** After a kill, `logs.duckdb` alone was replaced by an older copy. An answer then counted 100,500 of 150,500 flows, with no gap or problem, and the newer log was used up.

**Cause.** DuckDB replays a log onto any database. The result had the newest batch and its chain, so marks and witnesses agreed with it. The batches in between were gone together with their lines in the ledger, and nothing was left to compare.

**Fix.** The entries of `log-checksums` include the database's headers. If they describe the whole log under other headers, the log is kept aside and not replayed. The store is then simply an older one, whose loss shows as usual. A newer database no longer gets the log's batches again either.

That file may be missing, or have come back too, as when an older folder is copied over the present one. So a log that it does not cover is replayed in memory, and kept aside if its first line of the ledger does not follow the last in the database's blocks. A search for any hole in the ledger was not chosen, since retention leaves holes too.

**What stayed.** The second test needed a batch on either side of the hole, and so [overlooked a database with none](empty-database-took-a-newer-log.md).

**Test.** `SwappedDatabaseTest`.

**Cost.** Nothing at an ordinary start.
