# A deleted file was closed while its writer still had it

**Fixed.** Lost data. An independent model tester of the connectors found it.

**How it showed.** A quiet log was deleted, or rotated and compressed, and an empty file took its place. Its writer was not signalled. The lines that it wrote after five minutes' rest were never stored, and there was no gap.

**Cause.** There were two. The follower let go of its open file once that was deleted and had rested, [so as to free a full disk](late-lines-of-a-rotated-file-were-lost.md). That was a regression from 0.2.0.
And a file that had grown since it was opened was finished as soon as its archive appeared, and like any finished file was closed after five minutes' rest. Nor was it read while that archive was the open file.

**Fix.** The letting go is removed. A finished file is closed only once the live one has lines, since nothing else shows that a writer has moved on. Its late lines are also read while its archive is open, and while there is no live file.
A file that was rotated while empty is kept in the same way if it is the oldest that is kept, so a silent log does not gather descriptors.

**Test.** `ChangedFilesTest.aWriterComesBackToADeletedFileAfterALongRest`. It replaces the test that demanded the letting go.

**Cost of that.** A deleted file keeps its room on the disk until the new one has lines, or the peer is restarted.
A log that is rotated right after each write is seldom seen with lines, so its deleted files gather: 11 were still open after 12 rotations and five minutes' rest, against none before.

**The rest.** Two kinds of deleted file were still closed after five minutes' rest: that of a pattern's log with no live file, and one that was deleted while empty.
A file is now closed only when [Linux says that it has no writer](../proving-continuity.md), which replaces the guess from the live file's lines, and so deleted files no longer gather.
The tests are `aWriterComesBackToAPatternsDeletedFileThatHasNoSuccessor` and `aWriterComesBackToTheSecondFileThatWasDeletedWhileEmpty`. A restart under such a writer is a gap at once.

**Independent attempt.** A model tester showed both open cases on a real peer, and found a third, which is fixed. With `nocreate` and `compress`, late lines waited for the next file, and a crash meanwhile lost 5,010 of them with no gap: `lateLinesAreStoredThoughTheArchiveIsFinishedAndThereIsNoNewFile`. Archives that end in half a line, equal lines, a second rotation and crashes lost and doubled nothing.
