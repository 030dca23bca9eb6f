# The text of a numeric or a `timestamptz` differed from PostgreSQL's

**Fixed.** Wrong answer. It was Q19 and K21 in the review of f9e5d496.

**How it showed.** `CASE WHEN proto = 6 THEN 1 ELSE 2.5 END::text = '1'` counted 0 rows for 615, and `to_timestamp(x)::text`
lacked its `+00`.

**Cause.** A numeric column has one scale, and there is one type for both kinds of timestamp.

**Fix.** A numeric's type now says whether its scale varies. Directly over `CASE`, `coalesce`, `greatest` or `nullif`, each branch
is cast to text by itself, and elsewhere the cast is rejected with advice. `Zones` gives a `timestamptz` its `+00`, and rejects
the text of a time that may be either kind. The text of an interval whose days are not known is rejected too, and that of a double
which PostgreSQL would write with an exponent, and the engine would not, fails. A variance of doubles depends on the order of the
rows in PostgreSQL too, so it is no bug.

**Test.** The last cases of `formats.test`, in `SqlFilesTest`, which fail without the fix.

**Cost.** Some casts to text that were answered, often rightly, are now rejected.

**Attempt to break it.** About 80 routes from a `timestamptz` to text were run, through subqueries, arrays, series, windows and joins, and each was
right or rejected. So were about 35 for numerics, except `pg_size_pretty`, which wrote `1.0 bytes` for `1 bytes`. It now follows the rules of a cast.
