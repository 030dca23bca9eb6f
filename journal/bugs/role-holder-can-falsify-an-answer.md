# A member that holds a role can falsify an answer

**Open.** Security, and wrong answers. security.md has always admitted it.

**How it shows.** An aggregator, reducer or root changes the rows that it merges, and signs for them. Every signature and digest of the answer is in order.
In a pact of 3,000, a member aggregates its cell for one question in 32.

**Cause.** Each step is computed by one member. The signatures say who made which rows, and not that they follow from the step's inputs.

**What was considered.** Two members could compute each step, and the root compare their digests. That doubles merging, transit and the members that see a site's rows,
while 3,000 sites cannot yet carry their intended load. A command that redoes an answer's signed steps would find the culprit only afterwards. Neither was built.

**Test.** `RoleScriptsTest.noAnswerHasRowsThatAnAggregatorInvented` is expected to fail.
