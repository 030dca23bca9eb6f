# Erased rows came back by a post, and withdrawn bytes by the next report

**Fixed.** Wrong answer. It was a documented limit, which an independent model tester showed at 4152a8b68.

**How it showed.** A repeat of an erased address's 40 rows to `/v1/tables`, without a key, stored them all. After a collector's report of 7,000 bytes was withdrawn, the flow's next report added 7,500 for 500.

**Cause.** Posted rows passed `Admission` by. A flow's running total was withdrawn with its batch.

**Fix.** `PostedRows` takes them through `Admission`, in parts as they are read. Rows that are newer than every erasure need no look-up, so they still go to the batch log. A collector's totals stay as a floor. An import's still go with it, so that its file can be imported again.

**Test.** `PostedRowsTest` and `RunningTotalsTest.theNextReportDoesNotBringBackWhatWasWithdrawn`. That replaces a test which demanded the fault.

**Cost.** A posted batch with rows from before an erasure goes to the database, and not to the batch log. A backup that is older than the withdrawn report has no such floor, and that flow's time lies in the gap `lost_logs`.

**Attempt to break it.** A model tester posted rows beside an erasure, and found that [a withdrawal could leave them](withdrawal-of-a-post-left-its-rows.md), which is fixed. The collector's totals were not tried.
