# A follower that was behind a quickly rotating log never stored another line

**Fixed.** Crash or hang. It came with [the fix for shortened files](shortened-file-stored-again.md), and was never released.

**How it showed.** On a busy machine, a peer that had been killed stored nothing for a minute after its restart, and a test of real processes failed.
Its source said that the log "was rotated while it was being opened".

**Cause.** Before it lets go of a log, the follower looks for that log's lines in every unread file. It read the whole of a file whose lines all had the
log's newest time, and came to the live file last. By then that had been rotated, so the step failed, and began again with one more file to read.

**Fix.** The live file is looked at first. A file is taken for a new one if none of its first 64 lines is a landmark, or older than the log's newest row.

**Test.** `RealLogsIT.killingAPeerThatFollowsAFileLosesAndDoublesNoLine`, which failed without the fix only when it was short of processor time. No test shows the bug every time.

**Cost.** Reasoned: [a shortened file](shortened-file-stored-again.md) may not be recognised if it begins with 64 lines of the newest time.

**Attempt to break it.** It was only read. The first form of the fix gave up on a file even after it had met a landmark there, which would have stored lines twice. That is mended.
