# A follower stored its lines again if they had been imported together with other devices'

**Fixed.** Wrong answer. It was found by an independent tester of followed files.

**How it showed.** `cat a.log b.log c.log` was imported, and b.log, which had grown, was then followed. If another device's clock was ten
seconds ahead, b's 500 imported lines were all stored again. So they were if only the follower had a default action.

**Cause.** [The comparison of overlapping files](overlapping-imports-stored-twice.md) took two logs for two devices whenever each had rows
of its own in the period that they share. But a joined file has the other devices' rows there, and the followed one has its new lines.

**Fix.** That rule is undone wherever the import may have been joined from the followed file (`StoredCopies.mayBeJoined`). That is so if
most of the rows from the first equal one to the last are equal, and are too many for retries, or if lines that name their host are known
to be the same. Such rows are in doubt, so they are left out and reported.

**Test.** `ChangedFilesTest.aFileIsFollowedAfterItWasImportedWithThatOfADeviceWhoseClockIsAhead`, which fails without the fix.

**Cost.** Reasoned: the report is a false alarm if the file was indeed joined. A second device that shares a long run of rows with an
imported one, or its name and some lines, [has those left out](overlapping-imports-stored-twice.md), which is reported.

**Attempt to break it**, by an independent tester, on 29cbc3e3. Eight kinds of joined import (merged by time, halves, a quiet device, a burst, 30,000 lines,
filtered ones) were followed afterwards, each with three kinds of header. All were exact with a plain host and tag. With BusyBox or RFC 5424 headers, an import
that had only a third or a fifth of the lines was stored again, which was reported, and which 04c164d5 got right.
