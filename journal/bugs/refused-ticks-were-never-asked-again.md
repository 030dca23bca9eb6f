# A standing question's refused ticks were never asked again

**Fixed.** Owed answer. An independent model tester of the clients found it.

**How it showed.** One site of three was down for 30 s, and another stored a matching record meanwhile. The events were `unanswered` and `recovered`, with no rows and no `skipped`.

**Cause.** A refused tick went neither into the backlog nor among the past ticks.

**Fix.** It is remembered as a past tick that lacked everything, so it is asked again once another is answered, or reported as `skipped` if it has been forgotten by then. In the backlog, it would have held up the present after each outage. At first it [held up late news](refused-tick-held-up-the-others.md) instead.

**Test.** `StandingQuestionTest.refusedTicksAreAskedAgainOnceOneIsAnswered` and `refusedTicksThatAreNoLongerRememberedAreReportedAsSkipped`.

**Cost.** An outage's ticks are asked twice, at the pace of other past ticks.
