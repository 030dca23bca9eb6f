# An empty database took a newer write-ahead log

**Fixed.** Lost data. A model found it by reading [the fix for older databases](older-database-took-a-newer-log.md).

**How it showed.** A `logs.duckdb` with no batch was put back beside a newer log that `log-checksums` did not cover. The store opened with the log's batches alone, and with no gap.

**Cause.** The test for a hole needed a batch on either side of it.

**Fix.** If the database's blocks have no line of the ledger, the first line's row number must account for all earlier batches. Comparing its sequence number with 1 would have set aside a sound log whose first lines retention had deleted.

**Test.** `SwappedDatabaseTest.andIfTheOlderDatabaseHasNoBatchAtAll`, and `aStoreWhoseBatchesAreAllInALogWithoutChecksumsLosesNone`.

**Cost.** None.
