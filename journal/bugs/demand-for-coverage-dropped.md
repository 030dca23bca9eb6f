# A demand for coverage was dropped without a word

**Fixed.** Wrong answer. It was Q7 in the review of f9e5d496.

**How it showed.** On the PostgreSQL port, questions were answered over 9 of 10 sites after `--muster.min-coverage=1`, after `SET
require_sites`, and after a rollback of a `SET` that had lowered the coverage.

**Cause.** Whatever a pattern did not match in `options` was skipped, nearly any name could be set, and a transaction kept nothing
to go back to.

**Fix.** `options` is split as PostgreSQL splits it, and what is left over is an error. A name must be Muster's, PostgreSQL's, or
a dotted one that does not resemble a term, in `RESET` too. `Transaction` restores the settings at a rollback, at a savepoint and
after an error. Unlike PostgreSQL it keeps a demand that is stricter, because drivers open transactions unasked and roll back
after a refusal. `SET LOCAL` of a term that no question can use is an error. Over HTTP, a field that is given twice, text after
the body's object, and parameters in the URL of a question were ignored too, and now get a 400.

**Test.** `PostgresServerTest.optionsAreReadAsPostgresReadsThem`, `anOptionThatCannotBeHonouredIsRefused`,
`aTermThatWouldBeDroppedIsRefused`, `noRollbackLowersTheCoverage`, and `QuestionReaderTest.aTermThatWouldBeDroppedIsRefused`,
which fail without the fix.

**Cost.** A client that sets a name which PostgreSQL 15 does not know gets an error, as it would there. A pooled connection keeps
a stricter demand until it is reset. Only the newest 256 savepoints can be rolled back to. This is reasoned.

**Attempt to break it.** The settings, transactions and start-up options were read for a way to lose a demand, and none was found. Five more
sequences were run, with savepoints after an error, `DISCARD`, `AND CHAIN` and quoted names. They kept the demand, and are among the test's cases.
