# An honest aggregator could lose the signatures that would clear it

**Fixed.** Security. It was K17 in the review of f9e5d496.

**How it showed.** It was found by reading. An aggregator that cannot show the sites' signatures behind its seal
counts as having lied, yet it signed seals whose signatures it had not kept.

**Cause.** `PolicyLedger.sealed` dropped the receipts without a word if the asker's `audit_bytes` were used up or
the log had no room. Otherwise it wrote them a second after the seal was shown.

**Fix.** A seal is neither shown nor signed until its receipts are synced. If they cannot be logged, the aggregator
resigns, and the next one collects its sites. An asker's last seal may overdraw its budget. So a peer that could
contribute can nearly always aggregate too. [policy.md](../../docs/policy.md#the-audit-log) says how long receipts are kept.

**Test.** `AuditedPolicyTest.anAggregatorIsToldWhetherItsReceiptsAreOnTheDisk`, and the role script
`seal-waits-for-its-receipts.txt`.

**Cost.** Each seal waits for one sync. An aggregator resigns only after it has collected, so its sites then
send their rows again, and charge the asker for that copy. Both are reasoned.

**Attempt to break it.** The fix had made a new bug: an aggregator whose disk hung never showed its seal, and with no other cell ahead of it the question was refused.
It now resigns if its log has not answered in a fifth of the deadline, or in 1.5 s if that is more (`RoleScriptsTest.aggregatorsWhoseLogsHangAreReplaced`). Used-up budgets were only read: an asker that has spent
its `audit_bytes` at every aggregator of a cell loses that cell, whose sites would by then decline it too.
