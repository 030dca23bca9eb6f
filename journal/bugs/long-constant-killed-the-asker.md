# A long text that was used many times ended the asked peer

**Fixed.** Crash or hang. It was found by an independent tester of the clients.

**How it showed.** A subquery gave a text of 900,000 characters, and 1,600 columns used it. The peer ended with `OutOfMemoryError` in 4 s. Some smaller plans got a 422 that called them malformed or unsigned.

**Cause.** The planner puts a constant in the place of each use. The tree shares it, but the plan's bytes do not, and nothing measured them before they were built. The smaller plans had more fields than a peer will parse.

**Fix.** Each text that is written into a plan is charged to [the planner's memory](nested-cubes-killed-the-asker.md). The planner also applies the peers' limit on fields, and rejects the statement with advice.

**Test.** The last case of `PlanningLimitsTest.soMustTheTreeThatAShortStatementGrowsInto`, and `aPlanThatNoPeerWouldReadIsRejectedWithAdvice`.

**Cost.** One more pass over a plan's bytes (reasoned).
