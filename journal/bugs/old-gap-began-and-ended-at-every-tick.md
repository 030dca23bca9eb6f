# One old gap began and ended at every tick

**Fixed.** Needless warnings.

**Found by** a model tester, on real processes.

**How it showed.** While records came two minutes late, a webhook was told 20 times in 40 s of one old gap, and 19 times of its end.

**Cause.** One set of codes served both present and past ticks.

**Fix.** A gap is told once. Nor does it end because its site is missing.

**Test.** `StandingQuestionTest.aGapAtAFurtherSiteIsToldAndAnOldOneIsNotToldAgain`.
