# A rotation to another name of the pattern left a false gap

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** Under `*.log`, `fw.log` became `fw_20270108.log`. Every line was stored, yet answers had a `missed_file` gap.

**Cause.** The old name's follower did not look at other sources' files, so it took its own for gone.

**Fix.** It lets go of a file that has its beginning and its last line under another source's name. That source goes on from the same
bookmark.

**Test.** `PatternFollowerTest.noHistoryWithoutADeletionLosesALineOrLeavesAGap`.

**Cost.** Reasoned: none.
