# A restore put a feed's withdrawn list back in force

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** Even a backup from after the withdrawal did so.

**Cause.** The list was barred by its file's inode and times, which a restore or a new fetch changes.

**Fix.** A feed's copy goes by its content.

**Test.** `BlocklistsTest.aWithdrawnFeedStaysOutUntilItsContentChanges`.

**Cost.** One hash of each fetched list.
