# A deleted file was closed while its writer still had it

**Fixed.** Lost data. An independent model tester of the connectors found it.

**How it showed.** A quiet log was deleted, or rotated and compressed, and an empty file took its place. Its writer was not signalled. The lines that it wrote after five minutes' rest were never stored, and there was no gap.

**Cause.** There were two. The follower let go of its open file once that was deleted and had rested, [so as to free a full disk](late-lines-of-a-rotated-file-were-lost.md). That was a regression from 0.2.0.
And a file that had grown since it was opened was finished as soon as its archive appeared, and like any finished file was closed after five minutes' rest. Nor was it read while that archive was the open file.

**Fix.** The letting go is removed. A finished file is closed only once the live one has lines, since nothing else shows that a writer has moved on. Its late lines are also read while its archive is open.
A file that was rotated while empty is kept in the same way if it is the oldest that is kept, so a silent log does not gather descriptors.

**Test.** `ChangedFilesTest.aWriterComesBackToADeletedFileAfterALongRest`. It replaces the test that demanded the letting go.

**Cost.** A deleted file keeps its room on the disk until the new one has lines, or the peer is restarted.
A pattern's log that has no live file still closes its deleted file after five minutes' rest: most such names never come back, and their files would fill the disk. What is written into it later is not seen.
