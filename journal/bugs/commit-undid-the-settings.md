# `COMMIT` undid the settings in silence

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4. 3acf31bf has it too.

**How it showed.** An analyst set `muster.as_of` to yesterday, mistyped a column, went on asking, and committed. The same question then counted today's 3 flows, and not yesterday's 40.

**Cause.** The port lets a transaction go on after an error, unlike PostgreSQL. But it still turned the `COMMIT` into a rollback, as PostgreSQL does.

**Fix.** `COMMIT` keeps the settings. If nothing has succeeded since the error, the client may expect PostgreSQL's rollback, so the changed terms are [in doubt](pooled-connection-stayed-local.md) and must be given again.

**Test.** `PostgresServerTest.aTransactionThatWentOnAfterAnErrorCommitsItsSettings`, and `SessionHistoriesTest`.

**Cost.** One error, for a client that commits straight after a failure.
