# Whether a parameter's offset counts is judged by the statement's words

**Partly fixed.** Wrong answer. It was found by an independent tester of the last fixes. The rejections came from [two](offset-counted-beside-a-time-without-a-zone.md) [earlier fixes](text-parameter-took-the-type-of-an-outer-cast.md); the wrong count is older.

**How it showed.** JDBC's `setTimestamp` sends a time such as `2027-01-06 12:11:48+01` without a type. It was rejected in `ts BETWEEN current_date - INTERVAL '7 days' AND $1`, in a statement with an interval and a column named `date`,
and in `coalesce($1, '2020-01-01')::timestamptz`. And `ts::date + (ts - date_trunc('day', ts)) > $1` counted 7 rows where PostgreSQL, which drops the offset there, counts 3.

**Cause.** The planner has one type for times with a zone and without, so `TimeOffsets` goes by the statement's words. It knew the upper bound of a `BETWEEN` only after a lower bound of one token, took every word `date` for the type, and
knew an interval only by its name. A text that is cast is read as a literal is, which takes no offset.

**Fix.** The lower bound of a `BETWEEN` may be an expression. The word `date` counts only as a cast, a function or the type of a literal. The type `date` or `current_date`, directly followed by a plus or a minus and a bracket, may give a time without a zone, so the wrong count is now a rejection.
The rest needs a planner that tells the two types apart. That was not attempted.

**Test.** Eight cases of `PostgresServerTest.anOffsetCountsWhereAParameterIsATimestamptz`, of which five guard rejections that must stay, and `aColumnNamedDateDoesNotKeepAnOffsetFromCounting`. Three tests beside that one show what is still open.
Of 168 statements around times and offsets that were compared with PostgreSQL, none gave other rows.

**Cost.** By reasoning, `current_date - (7)` now counts as a date with an interval too. In such a statement, a parameter with an offset must be compared directly with `ts`, or be cast.

**Still open.** A time that is sent to the PostgreSQL port without a type, and with an offset other than zero, can be misread or rejected. Beside a date plus a computed interval, as in `(ts - date_trunc('day', ts)) + ts::date > $1`, the offset counts
although PostgreSQL drops it, so the rows can differ. It is rejected in a statement that has both a date and an interval, unless it is compared directly with `ts`, and where it is made text before it is cast, as in `coalesce($1, '2020-01-01')::timestamptz`.
Send times in UTC, or write `$1::timestamptz` or `$1::timestamp`.
