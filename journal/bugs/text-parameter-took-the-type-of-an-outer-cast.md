# A parameter that was first read as text took the type of an outer cast

**Fixed.** Wrong answer. It was found by an independent tester of the SQL fixes, and came from [an earlier fix](parameter-was-typed-at-each-use.md).

**How it showed.** `dst_ip = $1::text::inet AND host(dst_ip) = $1::text` with `10.0.0.1` counted 0 rows where PostgreSQL counts 10, because the text had become `10.0.0.1/32`.
A repeated `$1::text::timestamptz` or `coalesce($1, '')::timestamptz` was rejected. f9e5d496 answered all of these rightly.

**Cause.** The planner folds the probe in `'probe'::text` to a constant, and the outer cast objects to it. That objection read like one to a literal whose type is open, so the parameter got the outer type.

**Fix.** The planner's objection now says when the value was a text already, and such an objection gives the parameter no type. A first use that is directly cast to text is not probed at all, which also covers `$1::text::date[]`.

**Test.** Seven cases of `PostgresServerTest.aParameterWithoutATypeHasThatOfItsFirstUseEverywhere`. Of 246 statements that cast such a text on and were compared with PostgreSQL, none gave other rows.

**Cost.** The message for a constant text that cannot be cast begins with "the text cannot be cast". A time with an offset is now rejected in `(SELECT $1)::timestamptz`, `coalesce($1, NULL)::timestamptz` and
a constant `CASE` that is cast so, as the same literal is. That was seen in the comparison.

**Attempt to break it**, by an independent tester of the last mends. On acaf6396, thirteen ways of reading a parameter as text before a cast gave no other rows
than PostgreSQL. A time with an offset is now rejected in coalesce($1, '2020-01-01')::timestamptz and when a WITH query passes it on to such a cast, where
3c3d73b1 was right.
