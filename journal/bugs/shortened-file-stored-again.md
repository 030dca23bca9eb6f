# A followed file was stored again after its first lines had been removed

**Partly fixed.** Wrong answer. It was found by attacking [the fix for replaced files](followed-file-stored-again.md).

**How it showed.** After `sed -i 1,60d` on a followed file of 100 lines, the other 40 were stored twice, and no problem was
raised. If the file was shortened in place, that happened later, when it was imported or its archive got a new time.

**Cause.** A log is known by its first records. The follower sought the last stored line in a file that began otherwise only if
the old file had vanished, and did not remember what it had found.

**Fix.** Before the follower lets go of a log, it looks for that log's landmarks in the files that it has yet to read (`Overlap`).
A file that has some becomes a log of its own, of which those lines count as stored. The landmarks must have two different times,
so that equal lines on both sides of an ordinary rotation are all stored.

**Test.** `ChangedFilesTest.aFileThatLostItsBeginningIsKnownFromThenOn`, `aFileLosesItsBeginningAndIsRotatedWhileThePeerIsDown`
and `aFileLosesItsBeginningAndGetsItBack`, which fail without the fix. `aFileIsShortenedToLinesThatAllHaveOneTime` shows what is open.

**Cost.** Reasoned. At a rotation, the first row of each unread file is read, and the whole file if that row is not later than all
stored ones. Each shortening leaves one lasting line in the ledger.

**Still open.** If a followed file is replaced by a copy of its own last lines, and those all have the same time, or the first 64 have the log's newest time, they can be stored twice.
