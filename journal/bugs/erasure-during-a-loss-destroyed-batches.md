# An erasure during a loss destroyed acknowledged batches

**Fixed.** Lost data. Two independent model testers showed it at 4152a8b68.

**How it showed.** A site started with an older database, and reported the loss. An address that was in no record was erased. Once the newer database was back, 1,000 of 1,500 acknowledged rows were left.

**Cause.** The purge emptied the batch log to be rid of the erased bytes, though that file had the only copy of the batches beyond the loss. Two steps of the opening did the like to the write-ahead log: they deleted it if the database was missing, and cut it at a damaged transaction with sound ones behind.

**Fix.** Only the acceptance of a loss gives up anything. The purge leaves the batch log while a loss is marked, and the opening keeps a copy of the write-ahead log for as long. Refusing removals meanwhile was no option, since the operator must repeat lost ones before accepting. Retention goes on: it drops only what it would drop from the newer disk, and a full disk would cost new logs.

**Test.** `BatchLogTest.anErasureWhileALossIsMarkedLeavesTheBatchesBeyondIt` and `aStartWithoutTheDatabaseKeepsItsLogUntilTheLossIsAccepted`.

**Cost.** The bytes of removed rows can stay in those files until the loss is decided.

**Attempt to break it.** A model tester took the database away, stored and erased during the loss, and put it back with the log that was kept aside: all 150,500 rows counted. An older database in its place [went unnoticed](older-database-took-a-newer-log.md), which is fixed.
