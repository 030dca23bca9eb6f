# A pattern's new log that came compressed left a gap from 1970

**Fixed.** A needless gap, which every question about the past then had.

**Cause.** The file was deleted unseen, so its writer may have lost lines. That gap begins at the log's newest stored record, and it had none yet.

**Fix.** It begins at the archive's first record.

**Test.** `UnusualLogsTest.aNewLogThatComesCompressedLeavesNoGapBeforeItsLines`, which failed before.

**Cost.** The archive's first line is read once more.
