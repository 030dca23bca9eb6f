# Withdrawn lines that 0.1.0 had followed came back after a restore

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** 0.1.0 followed a file. After the upgrade, a batch of 20 of its lines was withdrawn, and an earlier backup was restored. All 20 were in answers again.

**Cause.** Bars were made from the lines' hashes, and that release kept none.

**Fix.** Such a batch is barred by its rows. A follower skips a line that gives the very same row. It holds one with only the same time, addresses and ports, or of a named device, or if an equal row stayed.

**Test.** `RemovalHistoriesTest.linesThatWereStoredWithoutHashesStayOut`.

**Cost.** Sixteen bytes for each such row, and a scan of the logs for equal ones. That release's imports look like followed files, so followers skip their withdrawn rows too.
