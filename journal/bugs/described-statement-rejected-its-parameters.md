# A statement that was described first rejected its parameters

**Fixed.** Owed answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** With asyncpg, and with JDBC once it prepares, `date_trunc($1, ts)`, `x ~ $1`, `round(x, $1)` and their like failed with "must be a constant". `unnest($1::inet[])` wanted text.

**Cause.** A statement was described by planning it with NULL for each parameter, and the binder rejects NULL where it needs a value. An array that is NULL had no element by which to find its type.

**Fix.** Describing only binds the statement. Each place that needs a constant must name a valid stand-in, which is used only then. The real value is checked when the statement runs. [`muster_answer($1)`](answer-as-a-parameter-has-no-columns.md) is a case of its own.

**Test.** `PostgresServerTest.aParameterIsDescribedWhereAConstantIsNeeded`, `SqlFilesTest.theDescribedColumnsAreThePlannedOnes`, and asyncpg in `PostgresClientsIT`.

**Cost.** What only the optimizer rejects is now rejected at the execution, and not at the description. `unnest` of an empty array without a type gives text, as that of any other does, where it gave integers.
