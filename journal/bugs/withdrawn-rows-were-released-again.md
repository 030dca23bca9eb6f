# Withdrawn rows were released again from a backup that still held them

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** A shipper's 20 records were held, backed up, released and withdrawn. After a restore, the next shipped record released them again.

**Cause.** Only a file's line hashes tied a releasing batch to the held records.

**Fix.** `ReleasedRecords` notes a mark of each record with its new batch, also if a collector has read it again. A withdrawal saves the marks. Its repeat drops those held records, and withdraws a batch that released none but them.

**Test.** `RemovalHistoriesTest.releasedRowsStayOutOfABackupThatStillHoldsThem` and `soDoThoseThatACollectorHasReadAgain`.

**Cost.** A side table with a row for each released record. What 0.2.0 released has no marks.

**An independent model tester broke the first fix.** A collector's records can give a batch for each table, and all were ascribed to the first. Withdrawing that one lost the other's records at a restore.
Each record now belongs to the batch that has all its rows. One that gives rows of both tables, or a running total, belongs to none, and a restore can still release it again.
