# Under a wrong clock, the limit on size spared the newest logs, or hid those that were yet to come

**Partly fixed.** Lost data. It was found by two independent testers of the operator's commands.

**How it showed.** With a limit of 100 MB and a clock that was a day slow, 169 MB of logs stayed whole. With one that was a day ahead, and that also dated the records, the limit moved the retention mark into tomorrow.
Once the clock was put right, all current rows were acknowledged as `expired_rows`, and were in no answer.

**Cause.** The limit moved the mark as far as the last minute by the machine's own clock.

**Fix.** It goes by a time that more than half of the clocks have reached, among the site's own and those of its linked members. A site that hears none counts on from the last such time, or from the time that retention believed at its start.
The only member of a pact has no such help. A slow clock beside right records looks to it just like a right clock beside a flood from a device whose date is ahead, and dropping by the records' dates would then [hide every current record](acknowledged-below-the-retention-mark.md).
Likewise, a clock and records that are both ahead look just like a stop of that length, after which the limit [must not wait](size-limit-waited-after-a-stop.md).
Counting the last minute back from the newest record was tried. The open test then passed, and `itGoesByTheGivenPresentAndNotByTheMachinesClock` failed, since the mark went past the present and hid every current record. With one mark in time, the store must choose, and it takes the side that refuses batches openly.
A mark that hid records only in earlier batches would escape that choice. It has not been built, since a manifest's `retained_from` could then no longer say which records an answer covers.

**Test.** `RetentionTest.itGoesByTheGivenPresentAndNotByTheMachinesClock`, `RetentionClockTest.theLimitOnSizeGoesByTheMembersTimeEvenAfterTheyFallSilent` and `HealthReportTest.theLimitOnSizeGoesByATimeThatMostClocksHaveReached`.
`RetentionTest.norDoesItWaitForALoneMachineWhoseClockIsSlow` is expected to fail.

**Cost.** Reasoned: a site that starts after a long stop and reaches no member spares as much of its newest logs as the stop was long, until it reaches one.

**Still open.** The limit on the size of the logs needs most clocks to be right. In a pact of one or two, a slow clock lets the logs pass the limit, and a disk that fills refuses batches. In a pact of one, a clock that is ahead,
and dates enough records to fill the limit, makes the site count new rows as `expired_rows` until that date has come.
