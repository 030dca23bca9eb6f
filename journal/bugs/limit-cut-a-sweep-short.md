# `LIMIT` cut a sweep short

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** A watch with `LIMIT 50` reported 50 of 300 old contacts, and the entries counted as swept.

**Cause.** One window's limit was applied to the whole past.

**Fix.** A sweep drops the last `LIMIT`. A question with any other is not swept, and says so.

**Test.** `SweepTest.aSweepIsTheQuestionWithoutItsWindow` and `norAreThese`.
