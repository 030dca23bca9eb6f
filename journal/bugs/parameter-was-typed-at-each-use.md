# A parameter without a type got another at each of its uses

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** asyncpg sent `SELECT sum(bytes)/$1, max(dst_port)/$1` with `8`. The second column was 555, where PostgreSQL gives 555.625.

**Cause.** `Parameters` wrote such a parameter into the statement as a quoted literal, and each literal took its type from its own place. PostgreSQL gives the parameter the type of its first use, which is `numeric` here.

**Fix.** `RepeatedParameters` plans the statement with a probe in the place of the first use, and the planner's objection to the probe names the type. Every use is then cast to it.
`FirstUse` follows the order in which PostgreSQL reads a statement: `WITH`, `FROM`, the select list, `WHERE`, and so on. The description of a prepared statement uses the same types.
A parameter that is first read as text stays a plain literal, since PostgreSQL then allows only explicit casts of it, which give the same values.

**Test.** `PostgresServerTest.aParameterWithoutATypeHasThatOfItsFirstUseEverywhere` and `aStatementIsDescribedWithTheTypeOfItsParametersFirstUse`.

**Cost.** The statement is planned once more for each such parameter, up to that use. A statement with more than 256 of them is rejected. This was reasoned, and not measured.
