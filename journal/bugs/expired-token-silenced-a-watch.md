# An expired token silenced its watches

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** An analyst's token expired, and her watch paused. The webhook heard nothing, and health had no problem.

**Cause.** A pause made no event, and the check of permissions would have held that back too.

**Fix.** A pause is posted as `unanswered` with the code `paused`. That one event has no rows, and goes ahead of those that may no longer be posted, if the URL is listed or its analyst could last call any. A watch that is paused, expired, unanswered or cannot post is the problem `watch_failing`.

**Test.** `StandingQuestionTest.aQuestionThatLosesItsTokenSaysSoOnceAheadOfTheRowsThatItMayNoLongerPost`.
