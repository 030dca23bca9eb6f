# A long local question lost its end in the audit log

**Fixed.** Security. An independent model tester of the guards found it, at 6c7137c4.

**How it showed.** A local question had 900 harmless addresses, and then a filter on one own host. The log ended in `/* ... cut ... */`, before that host.

**Cause.** It was [a fixed bug](audit-log-cut-long-sql.md) again, on the second path that local questions took.

**Fix.** Both kinds of question make their first entry in one place, with `packed_sql`.

**Test.** `AuditedPolicyTest.aLocalQuestionIsOnTheDiskWholeBeforeItRuns`.

**Cost.** A long local question takes its compressed length in the log.
