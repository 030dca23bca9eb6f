# A file that was still empty lost its first lines at a rotation

**Fixed.** Lost data. An independent model tester of the connectors found it.

**How it showed.** A peer that followed an empty file was stopped. Five lines were written, and logrotate moved the file to its `olddir`. They were missing, with no gap.

**Cause.** A file is sought by its first bytes, and an empty one has none.

**Fix.** The position has the inode and time of an empty file. If those change, the file is sought by its inode and read. A later archive in another folder is a gap, also for a file that was only awaited.
So is a file that has gone without a trace while the peer was not looking.

**Test.** `ChangedFilesTest.aFileThatWasEmptyIsRotatedWhileThePeerIsDown`, `ChangedFilesTest.aFileThatWasEmptyAndCannotBeFoundAgainIsReported`.

**Cost.** One commit for each empty file. One that is deleted while the peer is down leaves a gap though it may have stayed empty, and so does one whose device gets another number.
