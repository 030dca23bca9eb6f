# A short-lived file is lost

**Open.** Lost data. A model found it by reading the code and the manual.

**How it shows.** The log is rotated, and its next file is written and removed before the follower looks again. Those lines are not stored, and there is no gap. The same goes for a second writer that goes on in a deleted file across a restart, which has no test.

**Cause.** The follower polls, and such a file leaves no trace in the folder.

**Likeliest fix.** Watch the folder with inotify, and state a gap for a file that came and went. That cannot help during a stop.

**Test.** `UnusualLogsTest.aFileIsMadeAndRemovedBetweenTwoLooks`, which is expected to fail.
