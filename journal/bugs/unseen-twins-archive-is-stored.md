# Another log's archive was stored as a followed log's

**Fixed.** Wrong rows. A model found it by reading the code and the manual.

**How it showed.** A twin of the log appeared in the next folder while the peer ran. During a stop both logs vanished, and the twin left an archive. Its later lines were stored as this log's, with no doubt.

**Cause.** Twins were [noted only at a file's first batch](neighbours-log-was-taken-for-a-rotation.md), and the archive lay where `olddir` would put this log's.

**Fix.** The follower looks for twins again every ten seconds, and remembers those of its file that have gone since.

**Not chosen.** A doubt for each copy outside the log's folder. Every compressed `olddir` would get one.

**Test.** `UnusualLogsTest.aTwinThatCameWhileThePeerRanIsNotTakenForARotation`, which was expected to fail.

**Cost.** One look at the neighbouring folders every ten seconds, for each log that is open.

**What is left** is [a limit](../../docs/fault-model.md#what-it-cannot-notice). In one history, the log grows during a stop, and logrotate copies it to `other/fw.log.1` and deletes it. In the other, somebody copies it to `other/fw.log` during the stop, adds the same lines, and rotates that, and the log is deleted. The files are the same to the byte.
