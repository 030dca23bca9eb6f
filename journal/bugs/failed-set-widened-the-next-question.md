# After a failed SET, an unasked rollback or a pool's reset, a question went to every site

**Fixed.** Disclosure, and a wrong answer. A model tester of the ports found it, at 4152a8b68.

**How it showed.** `SET LOCAL muster.kind = 'hospital'` failed for want of an `s`, psql went on, and the next question was in an ISP's audit log. `pandas.read_sql` rolled back after a mistyped column, and the corrected question lost its `SET LOCAL muster.sites`.
asyncpg's pool sends `RESET ALL` after each use, so a `SET` in its `init` held for one question.

**Cause.** A setting was in doubt only if a rollback had changed its session's value. A change that never happened left no trace, and the end of a transaction cleared the doubt about a `SET LOCAL`.

**Fix.** One rule: a term is in doubt whenever the client may believe in another value than the one in force, and then questions get `MU004`.

- `TermAttempts` reads the terms that a request means to change from its raw text. So it also sees a statement that is malformed, is not UTF-8, or is skipped after an earlier error. A misspelt name counts for the nearest term.
- Every rollback leaves a `SET LOCAL` in doubt, until that term is next set in any way.
- `DISCARD ALL`, and a `RESET ALL` that follows an `UNLISTEN` in one request, are a pool's. They doubt what they change, and settle nothing.

**Not chosen.** Doubting a rollback only after an error, as the tester proposed: pandas also rolls back after errors that never reach the server. Failing the whole transaction with `25P02`, as PostgreSQL does: it does nothing for psql outside a transaction, which is the common case.

**Test.** `PostgresServerTest.aTermThatCouldNotBeSetMustBeGivenAgain` and `noRollbackLowersTheCoverage`, and `lose_no_scope` in drivers.py, with the real asyncpg and pandas. Two older cases had asked after a failed `SET`. One now demands `MU004`, and the other sets the term again.

**Cost.** A program that ends a `SET LOCAL` with a rollback, as SQLAlchemy's `connect()` does, and then asks without one, gets an error. It must commit. So does the next user of a pooled connection on which a term was set.

**Attempt to break it.** A model tester sent 43 sequences of statements to a real pact, and found [further forms, and needless refusals](failed-set-was-overlooked.md).
