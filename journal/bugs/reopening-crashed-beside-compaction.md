# A batch that failed during a compaction could end the peer with SIGSEGV

**Fixed.** Crash or hang. It was U1 in the review of f9e5d496.

**How it showed.** On a disk without inodes, the process died in DuckDB, under `Database.close`. Once, a result set gave 0 for a sum while
its connection was being closed.

**Cause.** Closing the database closed connections on which other threads had statements open. DuckDB then rolled back, and ran the
statement's queued tasks on what it had freed.

**Fix.** `ConnectionPool` lends proxies, and so knows every statement. Closing forbids new statements, cancels the open ones, and closes a
connection only when its owner has closed them all. No second instance is opened until then. A reading that ends after the closing has begun
throws, so nobody uses its result. A shutdown takes the same path.

**Test.** `LackOfMemoryTest.aFailureCancelsRunningStatementsAndClosesNoConnectionUnderThem`.

**Cost.** Reasoned. A reopening waits for cancelled statements to end. If one takes over five seconds, the batch is refused, and the next
tries again.

**Attempt to break it.** Two harnesses forced 321 reopenings beside compaction, retention and questions, by lack of memory and on
a full tmpfs. No process crashed, and no reading that succeeded had a wrong count.
