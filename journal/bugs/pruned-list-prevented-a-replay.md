# An asker could keep sites from replaying what they sent

**Fixed.** Security. An independent model tester of the engine found it, at 6c7137c4.

**How it showed.** A `WITH` query tested an attached list in a column that nothing read. `muster replay` of its answer failed with `there is no table "iocs"`.

**Cause.** The audit log kept a plan only if it had a hint or a list, and any other was made again from its SQL. But the planner had pruned the list.
A site cannot tell from a plan whether its SQL gives it again: the asker's statistics and version shape it, and a hostile asker can send any plan under any text.

**Fix.** Each release is logged with its plan. The field keeps its name, `hinted_plan`. Such an answer from 0.2.0 still cannot be replayed, since its plan was never kept.

**Test.** `AuditedPolicyTest.thePlanThatRanIsLoggedSinceItsSqlNeedNotGiveItAgain`.

**What it cost.** The asker pays for each plan in `audit_bytes`, and the log fills sooner. Five minutes of the dashboard in `WorkingDayIT` took 31 KB at the cheapest site, and now take 53 KB. The dearest site charges 1.4 MB an hour, of 4 MiB.
