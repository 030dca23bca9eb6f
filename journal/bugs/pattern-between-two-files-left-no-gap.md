# A pattern's log that was between two files at a stop lost a file with no gap

**Fixed.** Lost data, and a regression from 0.2.0. An independent model tester of the connectors found it.

**How it showed.** `logs/*.log` was rotated with `nocreate` and `rotate 2`. The peer was stopped before the next file was made, and three more were written and rotated. It then had 500 of 600 rows, with no gap and no report.

**Cause.** A pattern finishes a rotated file though no other follows it, since the name may never come back. The position then names no file, and losses were noticed only in the search for the one that it names.

**Fix.** When such a log has got files unseen, the last one that was read is sought. If it is gone with the last rotation, and there are new rotations, there is a gap. So there is if later files lie in an `olddir`.

**Test.** `PatternFollowerTest.aLogIsBetweenTwoFilesAtAStop`, and `aLogComesBackAfterItsRotationsHaveExpired` against a false gap.

**Cost.** As without a pattern, the gap is needless if the stop had exactly as many rotations as are kept.
It is also needless if all the log's rotations have expired and its next file is rotated before it is seen, or if a folder beside it has later rotations of an unfollowed log of the same name, and no live file.

**The rest.** The check skipped a log that had no stored record. It now goes by the last finished file: `PatternFollowerTest.aLogThatHasHadNoRecordIsBetweenTwoFilesAtAStop`.
A log with no rotation left has no proof, and gets the gap [`unwatched`](../proving-continuity.md). Either gap comes once the log has a new file, since most of a pattern's names never come back.

**Independent attempt.** A model tester showed the open cases and those two needless gaps on a real peer. It also found a regression, which is fixed: the rotations of a followed log of the same name in the next folder gave a false gap at a restart (`theRotationsOfALogInTheNextFolderAreNoLostFiles`). Restarts with `compress`, `delaycompress`, `dateext` and `olddir` lost nothing and left no gap.
