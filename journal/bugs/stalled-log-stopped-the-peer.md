# A log that could not be written stopped the peer

**Fixed.** Hang. Found by a model tester.

**How it showed.** The reader of the peer's output stopped, as journald or `tee` can. Once the pipe was full, questions, batches and `/healthz` got no reply.

**Cause.** slf4j-simple writes at once, under one lock, on whichever thread logs. The event loops log too.

**Fix.** `muster peer` puts `QueuedLog` in the place of `System.err`. It queues up to 1 MB of whole lines for one thread, drops the rest, and logs `event=log_dropped` with their number. A peer that leaves waits a second for the queue.

Logback's `AsyncAppender` was the other option, and was not tried. It does not count what it drops, it misses what bypasses slf4j, such as an uncaught exception's trace, and every short command would have to load it.

**Test.** `QueuedLogTest`, and `EventLoopsIT.noLoopTouchesAFile`, which fails if a loop writes to the log.

**Cost.** A peer that is killed can lose its last lines, and a line can appear just after the reply that it describes. The audit log is not affected.
