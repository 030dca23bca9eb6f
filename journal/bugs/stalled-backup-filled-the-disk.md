# A stalled backup filled the site's disk, and the store stayed shut

**Fixed.** Crash or hang. It was found by an independent tester of the operator's commands.

**How it showed.** A backup hung while it copied the logs, and batches went on. Each row took 220 bytes where it takes 8, and a disk of 700 MB was full after 30 MB of logs. Batches were refused even after the backup had ended.
On a larger disk the write-ahead log grew too long to be replayed in the room that was left, and the peer did not start again.

**Cause.** The store put off its checkpoints for as long as a backup held its lock.

**Fix.** It makes them again once the write-ahead log is longer than the free room beyond the reserve. The backup notices that, fails with the reason, and leaves the earlier archive alone.

**Test.** `HotCopyTest.aCopyGivesWayWhenTheLogIsLongerThanTheRoomThatIsLeft`, which fails without the fix.

**Cost.** Reasoned: a slow backup of a busy site with a nearly full disk can fail, and must be run again.

**Attempt to break it**, by an independent tester, on 57565583. A backup was suspended while it held its lock, and batches went on until the store made a
checkpoint after all, at 68 MB of write-ahead log. The peer was then killed. It started with every row, the backup failed with its reason, and the earlier
archive restored whole.
