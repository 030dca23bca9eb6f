# A parameter without a type got another at each of its uses

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** asyncpg sent `SELECT sum(bytes)/$1, max(dst_port)/$1` with `8`. The second column was 555, where PostgreSQL gives 555.625.

**Cause.** `Parameters` wrote such a parameter into the statement as a quoted literal, and each literal took its type from its own place. PostgreSQL gives the parameter the type of its first use, which is `numeric` here.

**Fix.** `RepeatedParameters` plans the statement with a probe in the place of the first use, and the planner's objection to the probe names the type. Every use is then cast to it.
`FirstUse` follows the order in which PostgreSQL reads a statement: `WITH`, `FROM`, the select list, `WHERE`, and so on. The description of a prepared statement uses the same types.
A parameter that is first read as text stays a plain literal, since PostgreSQL then allows only explicit casts of it, which give the same values.
Parameters are typed in the order in which they are read, since one's type can depend on another's. An array of dates or times is typed too.

Two rare cases are rejected with advice. If a second probe, which no place accepts, changes nothing either, then the planner never came to the first use, as in a `WITH` query that nothing reads.
And the planner has one type for `timestamp` and `timestamptz`. Where the text does not show which of them a first use gives, the statement is planned with a value that may be either, and is rejected if the planner has to know.

**Test.** `PostgresServerTest.aParameterWithoutATypeHasThatOfItsFirstUseEverywhere` and `aStatementIsDescribedWithTheTypeOfItsParametersFirstUse`. The rare forms are in the first of those, and in the four tests that follow it.

**Cost.** The statement is planned once more for each such parameter, or each `IN` list of them, and up to three times if it is a text or an array. A time that may have a zone adds two plans to the statement. A tester measured 14 s for 256 such plans on a busy machine. A statement with more than 256 of them is rejected.
Some statements that happened to be answered rightly are now rejected too: any whose first use is unread, and one with a subquery that compares a parameter with `ts` and then makes it text or gives it to `AT TIME ZONE`.

**Attempt to break it**, by an independent tester, on eaffaa10. About 250 statements with untyped parameters, most of them repeated, were compared with
PostgreSQL and the previous release. Most agreed, but a first use in `make_interval` made the parameter a double (0 rows for 134, where the release was right),
a time that first met `ts` was converted the other way by `AT TIME ZONE`, and `DISTINCT ON` was read too early. A list of 256 addresses that was used twice took
14 s instead of 0.3 s, and one of 300 was refused.

**What came of it.** `make_interval` and `div` now read a literal as PostgreSQL does, a time that first meets `ts` is a `timestamp`, `DISTINCT ON` is read last, and a list is probed once (`aLongListOfParametersCanBeUsedTwice`).

**Another attempt**, by an independent tester, on 29cbc3e3. About 95 more statements with untyped parameters were compared with PostgreSQL; lists under `IN`,
`DISTINCT ON`, `make_interval` and `div` gave no other rows. But `ts >= $1 AT TIME ZONE 'Asia/Tokyo'` converted the wrong way when `$1` was used twice (10 rows
for 0), which had been right before the second fix. A later `$1 AT TIME ZONE` also went the wrong way after a first use in `now() - $1`, or beside a subquery's
`ts` that had been cast to `timestamptz`.

**What came of it.** A parameter that `AT TIME ZONE` follows no longer counts as compared with `ts`. The rarer forms were mended or rejected later. Their author then compared 275 statements with PostgreSQL, most of which paired 18 first uses of a time with 12 later ones. 225 agreed, 50 were rejected, and none gave other rows.

**Another attempt**, by an independent tester, on 5192752f, before the mends above. About 450 statements with repeated untyped parameters were compared with
PostgreSQL and 3c3d73b1, and plain time ranges worked from JDBC, psycopg and asyncpg. But a first use as `$1::text::inet` or `$1::text::date` took the outer
type and gave 0 rows for 10, and a repeated `$1::text::timestamptz` was newly refused; the previous release had these right.
