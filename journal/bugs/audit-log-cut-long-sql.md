# The audit log kept only the first 2,000 characters of a question's SQL

**Open.** Security. It was found by an independent tester of the operator's commands.

**How it showed.** An analyst put a comment of 2,000 spaces before a question. The entry named the columns that left, but not the filter, and so not whom the question was about. A long `IN` list lost its end in the same way.

**Cause.** `PolicyLedger` cuts all SQL, so that large statements do not use up their site's `audit_bytes`.

**Fix.** One was tried, and undone. It logged SQL whole while that left its site three quarters of the hour's budget. That [kept a peer from starting](long-sql-kept-the-peer-down.md), and broke `GreedyAskerIT`:
a site that sent long statements was then declined by every other, sooner than that test allows. Left to try: log the SQL without its comments and spare spaces, together with a hash of the whole.

**Test.** `GuardedEngineTest.longSqlIsLoggedWhole` is expected to fail.

**Cost.** None, since nothing has changed.

**Still open.** A site's audit log has only the first 2,000 characters of a question's SQL, so an analyst can hide its filter behind a comment. The entry still names the columns that left.
