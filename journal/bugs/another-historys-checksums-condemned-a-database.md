# The checksums of another history condemned a sound database

**Fixed.** Lost data, in no release. A model tester found it in [the blocks' checksums](zeroed-page-gave-wrong-rows.md).

**How it showed.** Two histories followed one copy of the state folder, and got the same two batches in either order, as when they are sent again after a restore. The first one's `logs.duckdb` was put back. Three of its five blocks of data were condemned.

**Cause.** The file of CRCs named its checkpoint by DuckDB's header, which has only counts and places, and so was the same in both. DuckDB's checksum ignores the order of words, so each entry seemed to be of the block that was there.

**Fix.** A checkpoint's name also covers the checksums of DuckDB's own blocks. Those hold the ledger's statistics, with the times of its commits.

**Test.** `ScrubbingTest.theChecksumsOfAnotherHistoryCondemnNothing`.

**Cost.** A checkpoint reads eight bytes of each such block. They change in place, so the name of the checkpoint before cannot be worked out. After a crash in the middle of a checkpoint, or just after one, the CRCs therefore begin afresh, and miss damage that is there already.
