# A late record was missed if its ticks were a question's first, and had been refused

**Fixed.** Owed answer. An independent model tester of [the fix for refused ticks](refused-ticks-were-never-asked-again.md) found it.

**How it showed.** A standing question was started while a site was down. The site came back, and 10 s later stored a record from the outage. Neither its row nor `skipped` was posted.

**Cause.** Late records counted only from the first tick that had been answered in its own time.

**Fix.** They count from the first that is remembered, even if it was refused.

**Test.** `StandingQuestionTest.aLateRecordOfTheFirstTicksIsReportedThoughTheyWereRefused`.

**Cost.** None.
