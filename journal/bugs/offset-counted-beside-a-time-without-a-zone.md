# A parameter's offset counted beside `localtimestamp`, or a date plus an interval

**Fixed.** Wrong answer. It showed in the comparisons with PostgreSQL that an independent tester of the SQL fixes made.

**How it showed.** An untyped parameter such as `2027-01-06 11:42:03+01:00` was first used in `localtimestamp > $1` or `ts::date + INTERVAL '1 day' > $1`. PostgreSQL reads it as a `timestamp` there, and drops the offset.
Muster converted it to UTC, and counted 7 rows for 3.

**Cause.** `TimeOffsets.hasLocalTimes` knew only `AT TIME ZONE` and the type `timestamp` as sources of times without a zone.

**Fix.** It now also knows `localtimestamp`, and a statement that names both a date and an interval. There, a time with an offset is rejected with advice, unless it is compared directly with `ts` or is cast.

**Test.** Two cases of `PostgresServerTest.anOffsetCountsWhereAParameterIsATimestamptz`.

**Cost.** The rule goes by the statement's words, so it also rejects some that were answered rightly, such as `date_trunc('day', ts::date) + INTERVAL '1 day' > $1` with an offset. That was seen in the same comparison. [What is left of that](parameter-with-an-offset-is-judged-by-words.md) has a file of its own.

**Attempt to break it**, by an independent tester of the last mends. On acaf6396, 25 comparisons with an offset were checked against PostgreSQL, and ts::date +
(ts - date_trunc('day', ts)) > $1 still counted 7 for 3. Plain ones such as ts BETWEEN current_date - INTERVAL '7 days' AND $1 are now rejected, where 3c3d73b1
was right.
