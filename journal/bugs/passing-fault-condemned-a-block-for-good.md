# A passing fault of the disk made a sound block unreadable for good

**Fixed.** Lost data, in no release. A model tester found it in [the blocks' checksums](zeroed-page-gave-wrong-rows.md).

**How it showed.** One byte of the database read wrongly during one start, and rightly afterwards. Every question that read its block still failed, and the site was told to restore a backup.

**Cause.** A block that failed its CRC had DuckDB's own checksum inverted, and nothing undid that. Reading it twice proves little, since the second reading comes from the page cache. A faulty reading could also give a block its first CRC, which then condemned the sound block.

**Fix.** The database is written to only for damage that DuckDB's checksum would miss. A later check that finds the block matching its CRC again puts the eight bytes back. A block gets a CRC only from a reading that passes DuckDB's checksum.

**Test.** `ScrubbingTest.aBlockThatReadsWellAgainIsSoundAgain` and `aFaultyReadingGivesNoBlockItsChecksum`.

**Cost.** One more pass over each new block, in memory, which was not measured. The store now knows DuckDB's checksum, and `ScrubbingTest` fails if that changes.
