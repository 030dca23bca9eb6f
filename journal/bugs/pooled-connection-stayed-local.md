# A pooled connection stayed local, and claimed full coverage

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** One block of a notebook ran `SET muster.local = on`, and SQLAlchemy ended it with a rollback. The next question got the same connection, and counted 0 of another site's 40 flows, with a coverage of 1.
The same rollback dropped `muster.as_of` without a word.

**Cause.** After a rollback the port guessed which value the client meant, and kept the stricter. But there are two kinds of client. One knows PostgreSQL, and expects the old value.
The other does not know that its driver began a transaction, and expects the new one. They send the same bytes, so any choice misleads one of them.

**Fix.** The guess is deleted. A rollback restores every setting. If that changes a `muster.` setting, questions fail with `MU004` until it is set or reset. `SET LOCAL` leaves no doubt once its transaction has ended.

**Test.** `SessionHistoriesTest` runs every six steps of `BEGIN`, `SET`, `RESET`, an error, `COMMIT` and `ROLLBACK` beside both beliefs: they agree with the port, or the question fails.
`PostgresServerTest.aTermThatWasRolledBackMustBeGivenAgain` tries each setting through psql.

**Cost.** A program that relied on a setting's outlasting its rollback now gets an error, and must commit the `SET` or give it when it connects.
