# After many long statements, a peer ran out of memory at every start

**Fixed.** Crash or hang. It was found by an independent tester of the store. The first fix of [audit-log-cut-long-sql](audit-log-cut-long-sql.md) caused it.

**How it showed.** A site with 1 GB of memory and `unlimited = true` answered 300 questions of 900 kB each, which made 520 MB of audit log in one hour. Each later start ended with an `OutOfMemoryError`.

**Cause.** `AuditFiles.read` held all entries of an hour in memory, to sort them and to join each question's start to its end. The peer's start, replays, `muster verify` and `muster audit` all read through it.

**Fix.** The fix that caused it was undone, and an entry now has at most 11,000 bytes of SQL. An hour with much long SQL is read in parts.

**Test.** `AuditFilesTest.anHourOfLongStatementsIsNotHeldInMemoryAtOnce`. `GreedyAskerIT.aFloodOfQuestionsNeitherErasesItsSendersTraceNorStopsOtherAskers` fails if long SQL is logged whole.

**Cost.** The older bug is partly open. In an hour that is read in parts, `muster audit` keeps the order only for each asking site, and can show the start of a question beside its end.
