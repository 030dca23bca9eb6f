# An older database took the newer write-ahead log, and lost batches in silence

**Fixed**, where `log-checksums` describes the whole log. Lost data. A model tester found it, in 0.4.0 too.

**How it showed.** After a kill, `logs.duckdb` alone was replaced by an older copy. An answer then counted 100,500 of 150,500 flows, with no gap or problem, and the newer log was used up.

**Cause.** DuckDB replays a log onto any database. The result had the newest batch and its chain, so marks and witnesses agreed with it. The batches in between were gone together with their lines in the ledger, and nothing was left to compare.

**Fix.** The entries of `log-checksums` include the database's headers. If they describe the whole log under other headers, the log is kept aside and not replayed. The store is then simply an older one, whose loss shows as usual. A newer database no longer gets the log's batches again either.

**What stays.** A log that is longer than its entries say looks like one whose checkpoint a crash has cut short, and DuckDB gets it. So it does if `log-checksums` is missing, or was put back with the database. A hole in the ledger would show those, but retention leaves holes too.

**Test.** `SwappedDatabaseTest`.

**Cost.** Nothing at an ordinary start.
