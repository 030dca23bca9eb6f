# Dropped held records, and some removals by 0.2.0, can come back

**Open.** Wrong answer. An independent model tester of the fixes to removals found it.

**How it showed.**

- Held records were backed up and then dropped. After a restore, the next record released them.
- Lines that 0.1.0 had followed, and 0.2.0 had withdrawn, came back after the upgrade and a restore.
- A blocklist that 0.2.0 had withdrawn was in force again when its file was rewritten.
- Raw sFlow that 0.2.0 had erased was stored by another import, once its file had a new date.

**Cause.** Drops are not in the journal of withdrawals. The upgrade makes bars only from the bookmarks of 0.2.0's followers.

**Fix.** None has been tried yet.

**Test.** Three cases of `RemovalHistoriesTest` are expected to fail. The sFlow has no test.
