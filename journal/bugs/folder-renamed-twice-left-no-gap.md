# A folder that was renamed twice during a stop lost a file in silence

**Fixed.** Lost data. An independent model tester of the connectors found it.

**How it showed.** While the peer was down, the log's folder was renamed to `run1`, and its successor to `run2`. The lines in `run2` were missing, with no gap.

**Cause.** The follower found its file in `run1`, and looked for later files only there.

**Fix.** After a stop or a pause, an unread file of the log's name in any folder nearby is a gap, if it was made after the found file's last line, or lived wholly between that file's birth and the live one's. It is not read, since it may be another host's.

**Test.** `ChangedFilesTest.theFolderIsRenamedWhileThePeerIsDown`.

**Cost.** Another host's log of the same name, which no source follows and which began during the same stop, gives a needless gap.
