# After 10,000 keys, a late record repeated a local watch's alarms

**Fixed.** Repeated alarms, and a needless skip. It took no fault.

**Found by** a model tester, on real processes. The design had foreseen the repeat.

**How it showed.** A watch of a named list reported 12,000 keys, in three bursts. One late record from the time of the first brought 2,000 alarms again. An import of 200,000 harmless flows over two days then gave `skipped` for those days. With 6,000 keys nothing was repeated, but the skip still came.

**Cause.** A site tells only the times of late records, so all records of those times are swept again. Only the latest 10,000 keys are remembered, and a sweep may have 5,000 rows.

**Fix.** The store remembers what the watch cannot. A `Checkpoint` names a snapshot, the lists' versions, and the times that had been read of it. If reading those times again finds anything, the same question is put to that snapshot, as a replay is. What it gives too is no news, and does not count towards the 5,000 rows.

**Options that lost.** Neither was built. A scan of only the new batches would be cheaper, but is wrong for a threshold, and the rows in memory and the hourly summaries know no batches. Remembering more keys only moves the limit.

**Test.** `AlarmsTest.aLateRecordRepeatsNoAlarmWhoseKeyIsForgotten`, and on real processes `OwnWatchIT.aLateRecordAmongThousandsOfReportedOnesBringsOnlyItsOwnAlarm`.

**Cost.** Such a sweep runs twice. One with over 100,000 rows or 8 MB, old and new together, is still `skipped`. If the store no longer has the snapshot, as after a restore, the remembered keys alone decide.

**Attempt to break it.** For a model tester, 88 late or newly listed matches among 12,000 keys came once each, across a kill and an upgrade.
