# A wrong clock deleted all the logs of a pact's only member

**Fixed.** Lost data. It was K14 in the review of f9e5d496.

**How it showed.** After a minute with a clock a year ahead, none of 100 acknowledged flows was left.

**Cause.** A lone member trusted its clock, as did members that shared a bad time server, and the mark could move by any amount.

**Fix.** Retention goes by `RetentionClock`, which gains no more than the peer has run, and is saved in `logs/clock`. It makes up a jump
only when the peer has run for the retention's age since. That also keeps a slow clock at the first start from making a new store look old.

**Test.** `RetentionClockTest.aClockThatIsAheadAtAStartGainsNothingThoughItDatesABatch` and
`aLongStopIsMadeUpAfterAWeekOfRunningButALaterJumpIsNot`.

**Cost.** A stop looks like a jump. After one, records are kept longer by its length, until the peer has run for `days`, or twice that if it
was already waiting. The limit on size is not delayed. One small file is written each minute.

**Attempt to break it.** A clock that stayed a year ahead for `days` was run, and was then believed, so that the latest records
would have been dropped too. A jump is now made up only as far as the newest record
(`RetentionClockTest.aJumpThatTheRecordsDoNotShareIsNeverMadeUp`, which fails without that); the test of a long stop gained such a
record, and kept its assertions. The fix had also [delayed the limit on size](size-limit-waited-after-a-stop.md).
