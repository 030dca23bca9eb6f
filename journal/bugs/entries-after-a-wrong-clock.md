# After a wrong clock, new entries were never swept

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** An entry was swept under a clock that was a day ahead, and then left the feed. Once the clock was right, no new entry was swept.

**Cause.** Entries were dated, and the watch's mark was a date.

**Fix.** A list's versions are numbered, and marks are numbers. A list that is removed and added again has another lineage.

**Test.** `NamedListsTest.anIndicatorIsNewOnceWhateverItsScoreAndTheClock`, and `AlarmsTest`.

**Attempt to break it.** A model tester ran 90 further seeds of `AlarmsTest`, and set a real peer's clock back by a day and then right. New entries were still swept. An alarm was [repeated, and in one seed lost](clock-behind-repeats-alarms.md).
