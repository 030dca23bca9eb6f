# A short sample that was imported made the follower leave out the lines before it

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** The last ten lines of a log of 800 were imported as a trial, and the log was then followed. The other 790 were left out,
and that was reported. One line from the middle, or every seventh line, had a like effect.

**Cause.** A file passed for a stored log if that log's first records were among its own first 1,000.

**Fix.** A followed file is an imported log only if it begins as that does, or if the log's first line now gives another row, as in another
time zone. Otherwise it is a log of its own, and [the comparison of rows](overlapping-imports-stored-twice.md) finds the sample in it.

**Test.** `ChangedFilesTest.aFileIsFollowedAfterItsLastTenLinesWereImported` and `aFileIsFollowedAfterASampleWasImported`, which fail
without the fix.

**Cost.** Reasoned: scattered lines, or fewer than four, could be another device's. So leaving them out is reported, although it is usually
right.
