# A finished file's last record was never stored without its newline

**Fixed.** Lost data. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** Five files of ten JSON records, without a last newline, gave 45 rows. Nothing was reported.

**Cause.** Such a line was taken only once its file had been rotated away.

**Fix.** After ten quiet seconds it is stored as an import stores it, in a batch that gives way if the line grows. The bookmark stays before
it, and names it. A line that may have lost a value is a gap instead.

**Test.** `PatternFollowerTest.aLastLineWithoutItsNewlineIsStoredOnceHoweverItGoesOn` and `aLastLineThatMayBeCutIsAGapUntilItIsWhole`.

**Cost.** A writer that pauses in the middle of a line can cause a withdrawal of one row, or a passing gap.
