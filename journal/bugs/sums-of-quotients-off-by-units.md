# Sums and differences of quotients were wrong by whole units

**Partly fixed.** Wrong answer. It was Q9 in the review of f9e5d496.

**How it showed.** Ten thousand tenths had a `ceil` of 1001. `coalesce(avg(x), 0) - min(x)` over three epochs was off by 2e-3,
relatively.

**Cause.** A quotient is held as a double. A sum of doubles loses more than the 15 digits that are kept can hide, and the rule
that recomputes a doubtful value exactly stopped at a `CASE`.

**Fix.** Dividing by a constant whose reciprocal has at most three digits, such as 8, 1000 or 1e6, is an exact multiplication. Any
other positive constant divisor is applied after `sum`, `avg`, `min` and `max`. `RefineInexactNumerics` follows `CASE` and
`coalesce`. Failing a question at every cancellation that cannot be refined was not chosen, because among a million rows some
value always lies close to its group's average.

**Test.** The cases of `quotients.test`, in `SqlFilesTest`, which fail without the fix. `QuotientsTest` shows what is left.

**Cost.** `1500 / 1000.0` is shown as `1.500`, and not with PostgreSQL's sixteen decimals. A product of several such quotients of
huge numbers can overflow 38 digits, which fails the question. The time was not measured.

**Still open.** A quotient whose divisor is a column keeps only 15 digits once it has passed through an aggregate or a `UNION`, as
does one by a constant such as 60 that is summed outside its own `SELECT`. A later `ceil`, comparison or difference that hangs on
the last of them can differ from PostgreSQL's.

**Attempt to break it.** 100 questions were run, with values up to 9e18, and the fix had broken two things, which are mended and are cases of `quotients.test` and
`formats.test`. A window's `sum` or `max` of a quotient that is the `GROUP BY` key was rejected, and `pg_size_pretty(x / 2)` gave a wrong text. The sum of
`(bytes / 1e9) * (bytes / 1e9)` overflows near 1e19 bytes, as the cost says. The rejected case of `numbers.test` now divides by 30, and is as strict.
