# A parameter without a type got another at each of its uses

**Partly fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** asyncpg sent `SELECT sum(bytes)/$1, max(dst_port)/$1` with `8`. The second column was 555, where PostgreSQL gives 555.625.

**Cause.** `Parameters` wrote such a parameter into the statement as a quoted literal, and each literal took its type from its own place. PostgreSQL gives the parameter the type of its first use, which is `numeric` here.

**Fix.** `RepeatedParameters` plans the statement with a probe in the place of the first use, and the planner's objection to the probe names the type. Every use is then cast to it.
`FirstUse` follows the order in which PostgreSQL reads a statement: `WITH`, `FROM`, the select list, `WHERE`, and so on. The description of a prepared statement uses the same types.
A parameter that is first read as text stays a plain literal, since PostgreSQL then allows only explicit casts of it, which give the same values.

**Test.** `PostgresServerTest.aParameterWithoutATypeHasThatOfItsFirstUseEverywhere` and `aStatementIsDescribedWithTheTypeOfItsParametersFirstUse`. The two tests that follow the first of those show what is open.

**Cost.** The statement is planned once more for each such parameter, or each `IN` list of them. A tester measured 14 s for 256 such plans on a busy machine. A statement with more than 256 of them is rejected. 

**Still open.** On the PostgreSQL port, a parameter that has no type and is used twice is still typed at each use in two rare cases: if its first use is in a `WITH` query that nothing reads, or if that use is as a time which may have a zone,
and neither casts it nor compares it with `ts`. A later use as a whole number, as a date or under `AT TIME ZONE` can then give other rows than PostgreSQL's. So can the last of those if the parameter is first compared with a subquery's `ts::timestamptz`. Cast its first use, outside any unread query.

**Attempt to break it**, by an independent tester, on eaffaa10. About 250 statements with untyped parameters, most of them repeated, were compared with
PostgreSQL and the previous release. Most agreed, but a first use in `make_interval` made the parameter a double (0 rows for 134, where the release was right),
a time that first met `ts` was converted the other way by `AT TIME ZONE`, and `DISTINCT ON` was read too early. A list of 256 addresses that was used twice took
14 s instead of 0.3 s, and one of 300 was refused.

**What came of it.** `make_interval` and `div` now read a literal as PostgreSQL does, a time that first meets `ts` is a `timestamp`, `DISTINCT ON` is read last, and a list is probed once (`aLongListOfParametersCanBeUsedTwice`).

**Another attempt**, by an independent tester, on 29cbc3e3. About 95 more statements with untyped parameters were compared with PostgreSQL; lists under `IN`,
`DISTINCT ON`, `make_interval` and `div` gave no other rows. But `ts >= $1 AT TIME ZONE 'Asia/Tokyo'` converted the wrong way when `$1` was used twice (10 rows
for 0), which had been right before the second fix. A later `$1 AT TIME ZONE` also went the wrong way after a first use in `now() - $1`, or beside a subquery's
`ts` that had been cast to `timestamptz`.

**What came of it.** A parameter that `AT TIME ZONE` follows no longer counts as compared with `ts`. The rarer forms are under "Still open".
