# A clock that is far ahead, and then far behind, repeats a watch's alarms

**Open.** A repeated alarm.

**Found by** `AlarmsTest`, with seed 30 alone of the first 106. A model tester traced it. It has not been shown on real processes.

**How it showed.** A key was reported under a clock a day ahead. The clock was then a day behind for three hours, and was put right. The key came again.

**Cause.** Neither of the key's [two dates](clock-behind-repeats-alarms.md) is near its record's time, so the record is news when that time is read again.

**Tried.** Keeping both dates mends a single error. Moving such keys to the end of any leap would mend this one, and was not built: a day's pause looks the same, and true alarms in it would be lost.

**Test.** `AlarmsTest.aClockThatIsFarAheadAndThenFarBehindRepeatsNoAlarm`, which is expected to fail.
