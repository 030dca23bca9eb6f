# An answer whose ID is a parameter has no columns to describe

**A limit.** Owed answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** With asyncpg, every statement with `muster_answer($1)` failed.

**Cause.** The driver asks for the columns and the parameters' types before it sends the ID on which they depend.

**Fix.** Such a statement is bound with a table that has no columns, and NULL for each expression that needs one. That gives all the parameters and columns that do not depend on the answer,
so the usual `IN (SELECT … FROM muster_answer($1))` works at the first try. If the columns turn out to differ, the execution gets `0A000` before anything is asked, the driver prepares it again,
and it is then described with the ID that it was given.

**What is left.** A statement that selects the answer's own columns needs that second try, which asyncpg does not make in a transaction, or after its own `prepare`. A parameter that is compared with such a column needs a cast.
The protocol gives the peer no ID at that time, and the driver decodes the rows by the description that it has. Both give an error, and no wrong row.

**Why that has no fix.** Two clients prepare `SELECT * FROM muster_answer($1)`, and wait for its description. One will name an answer with one `inet` column, and the other one with two `bigint` columns.
Until it has replied, the peer has had the same bytes from both, and no description suits both. Reading ahead to the ID would help only a client that sends it without waiting, which asyncpg does not.
The test used to send it so, and now waits as asyncpg does. A guess, such as the columns of the connection's last answer, was not built: a program would then work or fail by what its pooled connection had done before.

**Test.** `PostgresServerTest.aParameterBesideAnUnknownAnswerHasItsType` and `aStatementIsDescribedAgainWithTheAnswerThatItWasGiven`, and asyncpg in `PostgresClientsIT`.
`PostgresServerTest.noRowOfAnUnknownAnswerIsSentUnderAWrongDescription` demands the safe outcome of the limit: `0A000`, no row, and nothing asked. It replaced a test that was expected to fail, and that no peer could pass.

**Cost.** Each execution reads the answer once more to check its columns. This was not measured. A mistake in such a statement shows when it is run, and not when it is prepared.

**Review.** An independent model tester tried to break the fix. In `coalesce(r, 0) > $2` the parameter was described as an integer, so asyncpg cut 2.25 to 2, and the rows were wrong. The types are now found again once the ID is known, which costs one more binding, and if they differ the driver is told to prepare again. Test: `PostgresServerTest.aParameterThatWasDescribedWronglyIsDescribedAgain`.
