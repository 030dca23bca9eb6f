# An answer whose ID is a parameter has no columns to describe

**Partly fixed.** Owed answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** With asyncpg, every statement with `muster_answer($1)` failed.

**Cause.** The driver asks for the columns and the parameters' types before it sends the ID on which they depend.

**Fix.** Such a statement is described without columns. Its execution gets `0A000` before anything is asked, the driver prepares it again, and it is then described with the ID that it was given.

**What is left.** asyncpg does not try again in a transaction, or after its own `prepare`, so there the program sees the error. Other parameters are first described as text, unless they are cast. The protocol gives the peer no ID at that time.

**Test.** `PostgresServerTest.aStatementIsDescribedAgainWithTheAnswerThatItWasGiven`, and asyncpg in `PostgresClientsIT`. `PostgresServerTest.aParameterBesideAnUnknownAnswerHasItsType` is expected to fail.

**Cost.** A second round trip, and each execution reads the answer once more to check its columns. This was not measured.
