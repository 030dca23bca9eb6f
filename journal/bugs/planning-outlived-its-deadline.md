# Planning went on long after the deadline

**Fixed.** Crash or hang. It was Q17 in the review of f9e5d496.

**How it showed.** After the client had its 429, a core stayed busy for 20 s with a number of 900,000 digits, and for over 30 s with
60,000 result columns, or with `SELECT *, *, *, *` in 14 `WITH` queries.

**Cause.** Reading a `BigDecimal` takes the square of its length. `Terms.assign` searches all earlier columns, and did not look for
an interrupt.

**Fix.** A number may have 1,000 characters, and a select list 1,664 columns, as in PostgreSQL. `Terms.assign` can be interrupted. One
relative was found: a regular expression of 900,000 `[` took quadratic time to cut into tokens. It may now have 100,000 characters, and
that loop can be interrupted too.

**Test.** `PlanningLimitsTest.aVeryLongNumberIsNotRead`, `aSelectListHasAsManyColumnsAsInPostgres` and
`aVeryLongRegularExpressionIsNotRead`, which fail without the fix.

**Cost.** Those three limits. A statement of 1 MB can still keep a thread in the parser for a second or two past its deadline (measured,
on busy cores).

**Attempt to break it.** Fifteen shapes of statement of 1 MB were run against a real peer, on both ports. On very busy cores each kept a thread
for at most about 6 s past its deadline. With a longer deadline [their trees filled the heap](long-statements-filled-the-heap.md), which is fixed.
