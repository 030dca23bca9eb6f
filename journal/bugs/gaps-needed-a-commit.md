# A collector's losses showed only once it could commit them

**Fixed.** Wrong answer. It was known from the design of [gaps](dropped-flows-left-no-trace.md).

**How it showed.** While a site's disk was full, answers lacked its new flows and listed no gap. After a crash they listed none either, for what had been in memory or for the time until the restart.

**Cause.** A gap was a row of a batch, and records are lost just when batches fail.

**Fix.** `Unstored` keeps the times of all that a listener has dropped, queued or not yet decoded. Each snapshot adds those to its stored gaps, through `UnstoredGaps`.
Queued rows matter most: a quiet site takes hours to fill its queue, and drops nothing until then.
Each second, `Downtime` writes the span that a crash would cost over a note of 20 bytes, which needs no new room. The next start makes a gap from there to the present.
A backup has the note too, so a restored site lists the time since its backup.

**Options.** Committing gaps from the store's reserve fails on a disk that others have filled. A batch each second as a heartbeat would change an idle site's snapshot all the time.
Taking the last commit for the start of the downtime would give a quiet listener a gap of days, and miss queued flows that are dated before it.
Committing that gap at the start was built first, and `checks/limits` failed: a site that had only tried another copy of its disk was then `recovering` with the sound one. So it waits for the site's next batch.

**Cost.** Every restart of a listening peer leaves a gap. If a run stores nothing at all, the gaps before and after it become one. A file system that copies on write may refuse the note when it is full. The gap then begins at the last note that it took.

**What no peer can know.** In one history, an exporter sends nothing while the peer is down. In the other, it sends a flow that began earlier, counted from its arrival, than any before it.
The disk is the same in both, so the gap reaches back only by the longest delay that the run has seen. That is capped at an hour, or one record from a wrong clock would put a warning on every answer.

**Test.** `UnstoredRecordsTest`, in which `theGapOfACrashReachesBackAsFarAsFlowsHaveBeenLate` pins that limit, and `FlagshipOverRealLogsIT`.
