# A double that rounds to zero loses its minus sign

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** `round(-0.2::float8 * packets / packets)::text` was `0`, where PostgreSQL gives `-0`. The two are equal as numbers.

**Cause.** The operator `ROUND_TO_EVEN` rounds by a cast to a whole number, which has only one zero.

**Fix.** Only a cast to text can make the sign matter. In a statement that casts a double to text, `KeepSignOfRoundedZero` rewrites each such rounding as `x * 0 - (0 - round(x))`, which has the sign of `x`.
To change the operator instead would have left sites of an earlier release out of every question that rounds a double.

**Test.** "A double that rounds to zero keeps its sign" in `numbers.test`, whose rows are PostgreSQL's.

**Cost.** Such a statement computes the operand twice. Any other plan is unchanged, and still shows the double as `0`, which docs/sql.md lists under how a value is shown.

**Attempt to break it**, by an independent tester, on eaffaa10. 36 statements rounded doubles in groups, joins, windows, set operations, subqueries and
concatenations, and none gave other rows than PostgreSQL. Seven nested roundings beside a cast to text are now refused as too complex, which the previous
release answered.
