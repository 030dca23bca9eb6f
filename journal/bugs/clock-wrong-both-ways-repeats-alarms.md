# A clock that was far ahead, and then far behind, repeated a watch's alarms

**Fixed.** A repeated alarm.

**Found by** `AlarmsTest`, with seed 30 alone of the first 106. A model tester traced it. It has not been shown on real processes.

**How it showed.** A key was reported under a clock a day ahead. The clock was then a day behind for three hours, and was put right. The key came again.

**Cause.** Neither of the key's [two dates](clock-behind-repeats-alarms.md) was near its record's time, so the record was news when that time was read again.

**Fix.** No date is trusted for this. Times that a clock has gone back over are compared with [the snapshot of which they were read](forgotten-keys-are-swept-again.md). The second date is gone, and so is the guess whether a leap was a correction or a pause. Only a local watch needs this, since the pact declines a peer whose clock is far off.

**A wrong guess.** It seemed a limit, since a day's pause looks like a correction. But what differs is whether the record was there before, and its batch's number says so.

**Test.** `AlarmsTest.aClockThatIsFarAheadAndThenFarBehindRepeatsNoAlarm`. The tests of the two dates pass unchanged.

**Cost.** Until the clock has passed its former time, a tick with news is asked twice.
