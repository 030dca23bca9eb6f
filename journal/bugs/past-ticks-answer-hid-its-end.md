# A past tick's answer did not say that its logs ended early

**Fixed.** Wrong answer. An independent model tester of the clients found it.

**How it showed.** An event's answer had one row. The same SQL, `as_of` and snapshots gave two over HTTP, and nothing in the answers told them apart.

**Cause.** [Such a tick reads no later record](past-tick-read-up-to-the-present.md), on purpose. The answer did not record that it was one.

**Fix.** Its answer has the warning `past_tick`, which states the added condition. The rows are unchanged, so they are those of the SQL only with that condition.

**Test.** `StandingQuestionTest.aPastTicksAnswerSaysWhereItsLogsEnd`.

**Cost.** None.

**Independent attempt.** A model tester found that the warning survives roots of 0.2.0 and `muster_answer`, and that both releases verify such answers.
