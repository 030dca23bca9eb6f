# A neighbour's log was taken for a followed file that had vanished

**Fixed.** Wrong rows.

**How it showed.** `FileFollowerTest` once stored 7,500 rows for 6. Its file had been replaced during a stop, and another test's folder beside its own had a `conn.log` that began with the same lines.

**Cause.** A file that is not among the rotations was sought by its first kilobyte alone, in the log's folder and those below and beside it. The oldest match was read on.
So `kern.log` passed for `ufw.log`, and another log was even preferred to the true file in `olddir`. If the match lacked the last stored line, it counted as an edit and was read whole, so a long banner or a header was enough.

**Fix.** Such a file is the log's only if its inode, with its birth time, has had the log's name. A copy or an archive has a new inode, so it must lie where a rotation would have put it, with no other log to belong to, and have the last stored line.
If none is stored yet, the known beginning must include a record. Anything else is not read, and leaves the gap `missed_file`. `FileChooser.ownStrays` decides it for reading on, for late lines, and for the proofs that nothing was lost.

**Test.** In `ChangedFilesTest`: `anotherLogWithTheSameLinesIsNotTakenForAFileThatVanished`, `norIsThatLogsArchive`, `norIsAnArchiveThatSharesOnlyItsBanner` and `theFileItselfIsFoundBesideAnotherLogWithTheSameLines`. Nine of their cases were run before the fix, and failed.

**Wrong guess.** The first fix took only rotations' names. `PatternFollowerTest` then had needless gaps, where a link to the day's file is followed and that file is compressed.

**Cost.** A file that is *copied* to a name that is no rotation's during a stop, and then deleted, leaves a gap, where its last lines used to be found. So does a move to such a name where the file system keeps no birth times.

**A twin that has gone too.** Its archive lies just where `olddir` would have put this log's, and was read. So at each live file's first batch the bookmark now names the other logs that begin alike, and their archives are never taken.
`norIsItOnceThatLogHasGoneToo` shows it. That costs one look at the neighbouring folders for each file. A pattern's logs do not look through their own folder, which would take time by the square of their number.

**What is left.** A twin that was not seen then, has all the stored lines at the same places, and vanishes together with the log during a stop. If it also came during the stop, its files are those of an ordinary rotation. [The fault model](../../docs/fault-model.md#what-it-cannot-notice) says so.
