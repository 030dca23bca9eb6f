# After many long statements, a peer ran out of memory at every start

**Fixed.** Crash or hang. It was found by an independent tester of the store. The fix of [audit-log-cut-long-sql](audit-log-cut-long-sql.md) caused it.

**How it showed.** A site with 1 GB of memory and `unlimited = true` answered 300 questions of 900 kB each, which made 520 MB of audit log in one hour. Each later start ended with an `OutOfMemoryError`.

**Cause.** `AuditFiles.read` held all entries of an hour in memory, to sort them and to join each question's start to its end. The peer's start, replays, `muster verify` and `muster audit` all read through it.

**Fix.** It hands over what it holds whenever that has more than 16 million characters of long SQL. Statements of up to 2,000 characters do not count, so other hours are read as before.

**Test.** `AuditFilesTest.anHourOfLongStatementsIsNotHeldInMemoryAtOnce`, which fails without the fix.

**Cost.** Reasoned: for such an hour, `muster audit` lists the entries in order only for each asking site, and may show a question's start as well as its end.

**Attempt to break it**, by an independent tester, on 29cbc3e3. A site with 1 GB answered 120 questions, half of them with 600 to 700 kB of ASCII or three-byte
characters, and was then killed. It started again, `muster audit` listed each release once, and two starts besides, and `muster verify` found the signatures
behind four answers from across that hour.
