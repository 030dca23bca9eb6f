# A window on a flow's end blinded the sweep

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** With `ts + duration >= now() - …` beside a plain bound, the list was shown as swept, and an old call was not found.

**Cause.** Only a bound that read nothing but `ts` was removed.

**Fix.** Every comparison of a record's time that moves with `now()` is removed, also under `OR`. If anything that moves is left, the list is not swept, and says so.

**Test.** `SweepTest.aSweepIsTheQuestionWithoutItsWindow`.
