# Abandoned queries of the catalogue stalled every `SELECT 1`

**Fixed.** Hang. An independent model tester of the guards found it, at 6c7137c4.

**How it showed.** One token sent eight slow queries of the catalogue, and hung up. Another's `SELECT 1`, with a timeout of 2 s, then took 40 s.

**Cause.** All waited in one queue for the child process, with no deadline and no way to cancel.

**Fix.** They are awaited as questions are, so one leaves the queue at its deadline, on a cancel, or when its client [hangs up](hanging-up-on-the-sql-port-cancelled-nothing.md). The peer answers a pool's `SELECT 1` itself.

**Test.** `PostgresServerTest.abandonedQueriesOfTheCatalogueHoldUpNobody`.

**Cost.** With a `statement_timeout` under about a second, the first query of the catalogue can fail while the child starts.
