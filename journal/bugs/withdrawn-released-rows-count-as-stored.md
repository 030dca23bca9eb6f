# Released rows that were withdrawn count as stored

**Fixed.** Wrong answer. An independent model tester of the fixes found it at 2fa091d94.

**How it showed.** A followed JSON file had a mapped field first in line 11, so ten records were [held and then released](misspelt-mapping-gave-null.md). The operator withdrew the batches that had rows, and imported the file.
The import said "10 already stored", and answers had 1 row of 11, with no gap. `--replace` of such a file is refused. 0.2.0 did not hold these records, and passes.

**Cause.** A record's hash stays with the batch that held it, whatever the cause, and its rows go into a later one. Withdrawing that one forgets no hash.
Records that are dropped as `unmatched_mapping` keep their hashes too, if their batch also held records for another cause, or has lost one to an erasure or to retention.

An import also counts records as stored while they are still held, but answers then have a gap.

**Fix.** A held record has the number of its line. Its hash, and its batch's sharers, move with its rows, and a dropped `unmatched_mapping` record's hash goes.
Releasing by a `Settlement`, in place of parsing again, had been tried first, and gives the same batches.

**Test.** `SourcesTest.anImportBringsBackReleasedRowsThatWereWithdrawn` and `withdrawingTheBatchThatHeldReleasedRowsLetsNoImportDoubleThem`.

**Cost.** Eight bytes for each held record, and two statements for each batch of released rows. Records that 0.2.0 held have no number, so their hashes stay where they are. So does that of a line without its newline.
