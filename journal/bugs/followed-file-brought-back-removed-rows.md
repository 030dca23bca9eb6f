# After a restore, a followed file brought back erased and withdrawn rows

**Fixed.** Wrong answer. Three independent model testers found it, at 6c7137c4.

**How it showed.** Lines came after the backup, and were erased or withdrawn. After the restore they were in answers again, and nobody was told.

**Cause.** The removals were repeated once, on what the backup had. Only then did the follower read the lines again.

**Fix.** A removal leaves hashes, in the store and in the journal, by which its records are left out whenever they come. So does a withdrawn blocklist, for its unchanged files.

**Test.** `RemovalHistoriesTest.removedLinesStayOutAndOthersStayIn`.

**Cost.** See [standing removals](../standing-removals.md).
