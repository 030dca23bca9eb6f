# A folder that was renamed twice during a stop lost a file in silence

**Fixed.** Lost data. An independent model tester of the connectors found it.

**How it showed.** While the peer was down, the log's folder was renamed to `run1`, and its successor to `run2`. The lines in `run2` were missing, with no gap.

**Cause.** The follower found its file in `run1`, and looked for later files only there.

**Fix.** After a stop or a pause, an unread file of the log's name in any folder nearby is a gap, if it was made after the found file's last line, or lived wholly between that file's birth and the live one's. It is not read, since it may be another host's.

**Test.** `ChangedFilesTest.theFolderIsRenamedWhileThePeerIsDown`.

**Cost.** Another host's log of the same name, which no source follows and which began during the same stop, gives a needless gap.

**Attempt to break it.** An independent model tester of the fixes rotated the log inside the second folder, so that the file of its name was empty, and there was no gap.
Rotations now count too, unless they are another source's: `ChangedFilesTest.theLogIsRotatedInsideAFolderThatIsPassedOver`. So an unfollowed host's rotation can also give the needless gap.
