# Another log's archive is stored as a followed log's

**Open.** Wrong rows. A model found it by reading the code and the manual.

**How it shows.** A twin of the log appears in the next folder while the peer runs. During a stop both logs vanish, and the twin leaves an archive. Its later lines are stored as this log's, with no doubt.

**Cause.** Twins are [noted only at a file's first batch](neighbours-log-was-taken-for-a-rotation.md), and the archive lies where `olddir` would put this log's.

**Likeliest fix.** Look for twins again later, and state a doubt for a copy that is found outside the log's folder.

**Test.** `UnusualLogsTest.aTwinThatCameWhileThePeerRanIsNotTakenForARotation`, which is expected to fail.
