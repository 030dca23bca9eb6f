# A file that was still empty lost its first lines at a rotation

**Fixed.** Lost data. An independent model tester of the connectors found it.

**How it showed.** A peer that followed an empty file was stopped. Five lines were written, and logrotate moved the file to its `olddir`. They were missing, with no gap.

**Cause.** A file is sought by its first bytes, and an empty one has none.

**Fix.** The position has the inode and time of an empty file. If those change, the file is sought by its inode and read. A later archive in another folder is a gap, also for a file that was only awaited.
So is a file that has gone without a trace while the peer was not looking.

**Test.** `ChangedFilesTest.aFileThatWasEmptyIsRotatedWhileThePeerIsDown`, `ChangedFilesTest.aFileThatWasEmptyAndCannotBeFoundAgainIsReported`.

**Cost.** Two commits for each empty file. One that is deleted while the peer is down leaves a gap though it may have stayed empty, and so does one whose device gets another number.

**Attempt to break it.** An independent model tester of the fixes found three faults, which are fixed. The tests are in `ChangedFilesTest`.

- The gap of a log that had never had a record began in 1969, which was a regression. It now begins with the empty file: `theGapOfAnEmptyFileBeginsWithThatFile`.
- The empty file that an ordinary rotation leaves was not noted, since the follower still held the earlier one. The note is now kept whichever file is open: `theEmptyFileThatARotationLeftIsMovedWhileThePeerIsDown`.
- Any unread rotation passed for the file. An uncompressed one must now have its inode: `aLaterRotationIsNotTakenForTheFileThatWasEmpty`.

**Rotated out of existence.** An archive has a new inode, so a later one passed for the file that was empty. But rotations are deleted from the oldest on: while one is left that the log had before the stop, none after it is missing.
If all of those have gone, there is now a gap: `anEmptyFileIsLostOnlyIfAllOlderRotationsHaveGone`. That gap is needless if the stop had exactly as many rotations as are kept.
A running peer [keeps the empty file open](late-lines-of-a-rotated-file-were-lost.md), and so finds it anywhere.

An independent model tester of that fix still lost lines with no gap: a later day's empty archive, or a stale `fw.log.bak`, passed for an older rotation that was left.
Only the last rotation that the log had now counts: `noOtherFilePassesForAnOlderRotationThatIsLeft`. If just that one is deleted by hand during a stop with a compressed rotation, the gap is needless.

A `fw.log.bak` that was newer than the last rotation still hid the loss. Only files that are named as the new rotations are, but for their digits, are deleted in turn, so the last of those now counts:
`norDoesACopyThatIsNewerThanTheLastRotation` and `aNewerCopyIsNoReasonForAGapWhileTheLastRotationIsLeft`. The gap is needless if the rotations' names change, as to `dateext`, during such a stop.

**The last two forms.** The file was empty when the peer stopped, and the log had never been rotated. It is rotated out of existence and a later rotation is compressed (`aLaterArchiveIsNotTakenForTheFileThatWasEmpty`),
or `copytruncate` copies it far away (`aFileThatWasEmptyIsCopiedFarAwayAndTruncated`). Each leaves the same files as an ordinary stop, so both now leave the gap [`unwatched`](../proving-continuity.md), as those stops do.

**Independent attempt.** In 60 histories with logrotate and newer copies, a model tester had all 20 losses reported, and no false report.
