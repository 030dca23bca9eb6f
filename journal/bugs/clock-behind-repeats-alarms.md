# A clock that is a day behind for hours repeats a watch's alarms

**Open.** A repeated alarm, and a missed one.

**Found by** `AlarmsTest`, in 2 of 80 seeds. It has not been shown on real processes.

**How it showed.** A local watch's clock was set back by a day, and put right hours later. An alarm came twice. With seed 16, a late record was neither reported nor skipped. That was not traced: probably its entry left the list meanwhile, and was let go.

**Cause.** After an hour the watch believes a clock that was set back, and redates its keys. Otherwise a key that was seen under a clock far ahead would be no news until that time. When the clock then jumps forward, the day between is read as new.

**Tried.** Redating at once repeated alarms after brief errors too. Keeping both dates of each key, and the entries that have left, is still to be tried.

**Test.** `AlarmsTest.aClockThatIsADayBehindForHoursRepeatsNoAlarm`, which is expected to fail. `-Dalarms.seeds=17` shows the missed one.
