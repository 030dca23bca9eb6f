# After a site's restart, a standing question missed changes for an hour

**Fixed.** Owed answer. It was found by an independent tester of the clients.

**How it showed.** A count of 100 had been reported over all three sites. One site missed a tick. The next ticks, again over all three, saw 107, 114 and 121, and made no event.

**Cause.** A row remembered only the sites of the last answer that had its reported values, which was the one that lacked a site. No later answer had those sites, so each change was put down to coverage.

**Fix.** A row also remembers the fullest answer that had its reported values, and the latest answer that had its key. A change against either, over the same sites, is news.

**Test.** `ReportedRowsTest.aSiteThatHasReturnedExplainsNoChange` and `aSiteThatStaysAwayExplainsOnlyOneChange`.

**Cost.** A standing question's file takes about 150 bytes more for each row (reasoned). Files without these fields are still read.

**Attempt to break it**, by an independent tester, on eaffaa10. A site that held some of the rows was paused twice, the count changed while it was away, and the
asking peer was then killed and restarted. The returns raised no false event, and the changes during the pause and after the restart were reported. After a
report over fewer sites, the first answer over all of them is not reported, as the documented rule says.
