# A backfill, and each file of a numbered pattern, was a silent sender for a week

**Fixed.** Needless gaps. They were listed as seen, without a test.

**How it showed.** A token shipped old logs for some seconds, and never again. Or a pattern's writer went on from `fw-7.log` to `fw-8.log`. Every answer then had the gap `silent_sender`, for a week.

**Cause.** Any five bursts taught a habit. And only names that differ by a date were one sender.

**Fix.** A token's batch shows no habit if it follows another within a minute and its records are over 20 minutes old, unless the token's clock is found to be wrong. One that ships old records each hour so gets the hour as its usual pause.
A log that gives no record after the one with the next number has begun has gone on as that. It stands for it until its pauses are known, so the end of the series is still missed.

**Not chosen.** Taking all names that differ by digits for one sender: `fw1.log` and `fw2.log` are two firewalls, and one would hide the other's death.

**Test.** In `SenderRecordTest`: `aTokenThatShipsOneBackfillIsNotMissed`, `aTokenThatShipsOldRecordsEachHourIsMissed` and `numberedLogsAreMissedOnlyAfterTheirLast`, which failed before. Two more show that a slow clock and a neighbour's number hide no silence.

**Cost.** A firewall that dies just as the one with the next number begins is taken for replaced. A backfill of the last 20 minutes, and files whose numbers skip, are still missed for a week.

**Attempt to break it.** A model tester showed that both rules hid dead senders, at fb0c3165d. They are replaced.

- A firewall `10.0.0.1.log` was dead and shown so, until a printer began `10.0.0.2.log`. The rule had asked for nothing but the number. Now each host goes on only as its namesake, only if it is not silent, and never where the number ends an address.
  The successor takes over its pauses at once. That replaces the chain in which a log stood for its successors, whose gap vanished unstored if one of those spoke.
- A live token whose records were 25 to 40 minutes late never learned a pause. The rule had asked only for their age. Now a backfill's times must go on over twice as fast as the clock, or go back beyond all earlier ones.

`aNewDeviceWithTheNextNumberHidesNoDeadOne`, `aHostThatDoesNotGoOnInTheNextLogIsMissed` and `aLiveTokenWhoseRecordsAreUnevenlyLateIsMissed` failed before, in six cases.
A series that resumes under the next number after a silence, and a backfill of five or more overlapping files, are now missed for a week. A newcomer still passes for a successor if it begins within the other's three pauses, and both name the same host or none.

A further model tester showed that a log which began beside a live lower number, and soon died, was never missed. When the two turned out to be two senders, its own pauses were dropped with the inherited ones. It now keeps them: `SenderRecordTest.aDeviceThatBeganBesideItsNeighbourIsMissedByItsOwnHabits`.
