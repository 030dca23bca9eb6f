# Under churn, a standing question reports no fall

**Open.** A wrong answer.

**Found by** a model tester, by reading.

**How it showed.** If every answer lacks other sites, a count that falls from 100 to 10 is not reported. Nor is a rise of under a quarter.

**Cause.** An answer does not say which site gave what, so a missing site could explain any fall.

**Tried.** [Asking the last two ticks again](changes-were-hidden-or-invented.md) settles it when coverage holds still for two questions. Reporting every fall of a quarter was not built: one missing site halves a count of two. Asking both ticks of just the common sites, by name, is still to be tried.

**Test.** `StandingQuestionTest.aFallIsFoundThoughEveryAnswerLacksAnotherSite`, which is expected to fail.
