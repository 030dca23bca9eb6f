# After 10,000 keys, a late record repeats a local watch's alarms

**Open.** Repeated alarms, and a needless skip. It takes no fault.

**Found by** a model tester, on real processes. The design had foreseen the repeat.

**How it showed.** A watch of a named list reported 12,000 keys, in three bursts. One late record from the time of the first brought 2,000 alarms again. An import of 200,000 harmless flows over two days then gave `skipped` for those days. With 6,000 keys nothing was repeated, but the skip still came.

**Cause.** A site tells only the times of late records, so all records of those times are swept again. Only the latest 10,000 keys are remembered, and a sweep may have 5,000 rows.

**Tried.** Nothing was built. Skipping such times, as a watch without lists does, would trade the repeats for the late record's own alarm. The cure is a sweep of only the batches that are new, which no scan can ask for yet.

**Test.** `AlarmsTest.aLateRecordRepeatsNoAlarmWhoseKeyIsForgotten`, which is expected to fail.
