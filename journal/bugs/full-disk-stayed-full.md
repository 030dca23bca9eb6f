# Once logs had filled the disk, dropping them did not let batches in again

**Fixed.** Crash or hang. It was S5 in the review of f9e5d496.

**How it showed.** On a disk of 200 MB, retention dropped half of the rows, and a batch of one row still got a 507.

**Cause.** The store counted only the file system's free bytes, and not the free blocks inside its file, which seldom shrinks.

**Fix.** Batches and compaction count both, as long as 2 MB are free for the write-ahead log. Within 64 MB of the reserve, checkpoints come
after 1 MB of log and not 16, so that they do not use the reserve up. An opening cuts off what a failed write has left at the file's end.

**Test.** `RetentionTest.roomThatIsFreedInsideTheFileCountsAsLongAsTheLogFits` tests the rule. No test in the project fills a real disk and
then frees it by retention.

**Cost.** Reasoned. A nearly full disk gets more checkpoints, so batches are slower there.

**Attempt to break it.** A harness filled and freed a tmpfs at random, so that batches, checkpoints, compaction and retention
failed midway, and killed the process 17 times. Writing always resumed, and all of 5,500 batches were there once. Freeing the disk
by retention alone was only read.
