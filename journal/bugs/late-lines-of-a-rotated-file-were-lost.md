# Lines that were added to a rotated file were not read

**Fixed.** Lost data. An independent model tester of the connectors found it.

**How it showed.** `fw.log` was renamed to `fw.log.1`, and one writer began the new file. Fifteen seconds later another, which had not reopened, added ten lines to the old one. They were missing, with no gap.

**Cause.** A follower looked at the rotated files only when it chose its next file, which is at the next rotation. It never looked again at a file in another folder.

**Fix.** At the end of the open file, the follower reads what earlier files have gained, each from its own bookmark. The open file keeps its place: leaving it for the old one would make it wait for a writer that never rests.
The position also names the last file that was finished in another folder. A file that has been read no longer counts as a later file that was passed over.

**Test.** `ChangedFilesTest.aSecondWriterGoesOnInTheRotatedFile`, `PatternFollowerTest.aSecondWriterGoesOnInTheRotatedFile`.

**Cost.** A source of one file lists its rotations every two seconds. A pattern's logs do so only when its listing shows a change.

**Attempt to break it.** An independent model tester of the fixes lost late lines in five more ways, and four are fixed. A file in another folder was known only by its path, and so was lost when it was renumbered or compressed.
That folder is now listed with the rotations, and its files are known by their first bytes, or by the inode if one arrived empty. A new archive is read as soon as it is whole.
Names such as `fw.1.log` count for a file that was rotated while empty. The tests are more cases of the first one above, and `ChangedFilesTest.aFileInAnotherFolderGainsLinesAndMovesOn`.

**The fifth way** was a file that no listing finds, since it has moved far away. A model developer found the same for one that was deleted, as `compress` without `delaycompress` does, and for one that was still empty.
`LeftFiles` now keeps each finished or empty file open until it has rested for five minutes. `/proc/self/fd` gives its present path, or one to read it by if it has none, so it is read like any other rotation.
A path far away is committed, and so outlasts those minutes and a restart. Later files beside it are a gap.
The tests are `aSecondWriterGoesOnInAFileThatWasMovedFarAway`, `aSecondWriterGoesOnInARotationThatNoListingFinds`, `anEmptyFileIsMovedFarAwayBeforeItsWriterHearsOfIt` and
`twoFilesAreMovedFarAwayWhileThePeerIsPaused` in `ChangedFilesTest`, all of whose cases fail without it, and `LeftFilesTest`.

It costs a descriptor for each such file, and a deleted file's room on the disk for those five minutes. A longer time would keep an operator from freeing a full disk.
What is written into a deleted file after such a rest, or while the peer is down, is in no file that anyone can open, and is not seen. Nor is a finished file sought that is moved far away only then.

**Second attempt to break it.** Another independent model tester found three faults, of which two are fixed.

- A pattern dropped a log whose only file was deleted, and so closed that file under its writer: 10 of 20 lines were lost, with no gap. The log now stays while it keeps a deleted file: `PatternFollowerTest.aWriterGoesOnInADeletedFile`.
- A path far away was committed only once the new file had lines, so a restart before that left a false gap. It is now noted at the move: `ChangedFilesTest.aFileThatWasSeenToMoveFarAwayIsFoundAfterARestart`.
- A deleted file stays open for as long as the new one is empty, as it may be on a full disk. Letting it go after five minutes [lost lines](deleted-file-was-closed-under-its-writer.md), which is worse, and was undone.
