# A chart drew 8 of 62 records

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** A beacon of 31 minutes seemed to have begun four minutes ago.

**Cause.** Each record had its own port, and so was a series. Only the eight largest series are drawn.

**Fix.** Ungrouped rows get no chart over time if it would leave some out.

**Test.** "single records are no series" in `cases.js`, which `ConsoleIT` runs.

**Cost.** Those answers have only their table.
