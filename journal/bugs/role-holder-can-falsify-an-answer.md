# A member that holds a role could falsify an answer

**Fixed.** Security, and wrong answers.

**How it showed.** An aggregator, reducer or root changed the rows that it merged, and signed for them. Every signature and digest of the answer was in order.
In a pact of 3,000, a member aggregates its cell for one question in 32.

**Cause.** Each step was computed by one member. The signatures said who made which rows, and not that they follow from the step's inputs.

**Fix.** Another member does every step again, and the asking peer demands its signature: see [checking steps](../checking-steps.md).
Members that collude can still falsify a step, as [docs/security.md](../../docs/security.md#what-a-liar-can-still-do) says.

**Tests.** `RoleScriptsTest.noAnswerHasRowsThatAnAggregatorInvented` and the tests after it, `AnswerInspectorTest`, `FalsifiedStepsTest` and `FalsifyingMemberIT`.
