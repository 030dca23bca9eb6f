# A late flow was missed if its entry had left the list

**Partly fixed.** A missed alarm, with no word.

**Found by** a model tester, on real processes.

**How it showed.** A host met an address while a feed listed it. The feed dropped the address, and the flow was stored 15 s later, well inside the watch's window. Exporters always deliver late.

**Cause.** An entry was let go once all that was *already stored* of its time had been read.

**Fix.** For an hour the account remembers which version was held up to which time. A late record of such a time is not paid for by the present tick. It is asked for by one that ends then, with the entries of then.

**An option that lost.** Simply holding entries for an hour is one line, but an address that was delisted as harmless would raise alarms for that hour. It was not built.

**Test.** `AlarmsTest.anEntryThatHasLeftMatchesTheLateRecordsOfItsTimeAndNoLaterOnes`. The seeded runs now demand such matches too.

**Cost.** For an hour after a list has changed, records from before that cost a past tick.

**Still open.** A record that comes later still is matched against the present list, and the watch does not tell of that. `AlarmsTest.andThoughTheyAreOverAnHourLate` shows it. No fix has been tried. One would have to keep the entries that have left for as long as the logs, and within the lists' 32 MB.

**Attempt to break it.** For a model tester all ten late flows of departed entries were reported, across a kill, with no false alarm.
