# The audit log kept only the first 2,000 characters of a question's SQL

**Partly fixed.** Security. It was found by an independent tester of the operator's commands.

**How it showed.** An analyst put a comment of 2,000 spaces before a question. The entry named the columns that left, but not the filter, and so not whom the question was about. A long `IN` list lost its end in the same way.

**Cause.** `PolicyLedger` cut all SQL, so that large statements would not use up their site's `audit_bytes`.

**Fix.** SQL is logged whole, and charged for, as long as that leaves its site three quarters of the hour's budget. Logging it whole in every case would let five large statements shut a site's analysts out for an hour.

**Test.** `GuardedEngineTest.longSqlIsLoggedWhole`, which fails without the fix. `evenAfterMuchOfIt` is expected to fail.

**Cost.** Reasoned: long statements can take a quarter of a site's `audit_bytes`, which leaves room for fewer of its other questions in that hour.

**Still open.** Once a site has used a quarter of its hourly `audit_bytes` at another, that one logs only the first 2,000 characters of its questions. The entry still names the columns that left. Raise `audit_bytes` if you need more.

**Attempt to break it**, by an independent tester, on 57565583. A peer of 1g with an unlimited policy answered 300 statements of 900 kB, which made 520 MB of
audit log. Both of its next starts ended with OutOfMemoryError, since a start holds an hour's entries in memory. With statements of 2,000 characters it started.
