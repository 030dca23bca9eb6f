# An entry that left a list between two ticks was never sought

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** A feed had an address for three refreshes, all between two ticks. A host had met it the day before.

**Cause.** Only a list's present version was kept.

**Fix.** A list keeps the entries that have left until every watch has read past that version. Ticks read them too, since their records may not have been read yet. If they do not fit, the watch posts `sweep_failed`.

**Test.** `NamedListsTest.anEntryThatHasLeftIsKeptUntilEveryWatchHasReadIt`, and `AlarmsTest`.

**Cost.** An entry that has just left can still raise an alarm, usually for two intervals, and for up to two hours while the site has records that are dated ahead. Letting it go at the next tick lost a match in 5 of 160 runs of the oracle.

**Attempt to break it.** A model tester traced a seed in which an entry was [let go too soon](clock-behind-repeats-alarms.md), under a clock that had been set back. No other of 90 further seeds lost an alarm.
