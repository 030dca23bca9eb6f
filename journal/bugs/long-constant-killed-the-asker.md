# A long text that was used many times ended the asked peer

**Fixed.** Crash or hang. It was found by an independent tester of the clients.

**How it showed.** A subquery gave a text of 900,000 characters, and 1,600 columns used it. The peer ended with `OutOfMemoryError` in 4 s. Some smaller plans got a 422 that called them malformed or unsigned.

**Cause.** The planner puts a constant in the place of each use. The tree shares it, but the plan's bytes do not, and nothing measured them before they were built. The smaller plans had more fields than a peer will parse.

**Fix.** Each text that is written into a plan is charged to [the planner's memory](nested-cubes-killed-the-asker.md). The planner also applies the peers' limit on fields, and rejects the statement with advice.

**Test.** The last case of `PlanningLimitsTest.soMustTheTreeThatAShortStatementGrowsInto`, and `aPlanThatNoPeerWouldReadIsRejectedWithAdvice`.

**Cost.** One more pass over a plan's bytes (reasoned).

**Attempt to break it**, by an independent tester, on eaffaa10. Lists of 60,000 texts, and `VALUES` with 15,000 tagged rows, were still answered with a heap of
341 MB. A list of 20,000 addresses in a `WITH` query that is read eight times is now rejected with advice, where the previous release called its plan malformed.
