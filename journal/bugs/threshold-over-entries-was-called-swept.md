# A threshold over a list's entries was taken for swept

**Fixed.** A missed alarm, with no warning.

**Found by** a model tester, on real processes.

**How it showed.** Two watches wanted two entries to agree: by `IN (SELECT port FROM intel GROUP BY port HAVING count(*) >= 2)`, and by `HAVING count(DISTINCT source) >= 2`. The second entry came after the first. An old contact was never reported, though the list was shown as swept.

**Cause.** A sweep has only the new entries. The proof counted a list's scans to see whether a row needs several, and overlooked that a threshold can count the rows of one scan.

**Fix.** A list has the warning `not_swept` if it is under a threshold that reads no log, or that counts distinct values of anything but a stored column.

**Test.** `SweepTest.aShapeIsSweptOnlyIfThatFindsAllAndOtherwiseSaysSo` and `norAreThese`.

**Cost.** A few sound shapes are no longer swept, such as a count of distinct values that are computed from a log's column.
