# Agreeing with PostgreSQL

## The problem

"PostgreSQL's rows" has to hold through a binder, a dozen rewrites, exchanges, and DuckDB, whose SQL
only looks the same. Reading the code would not find where it does not.

## Numbers

PostgreSQL's `numeric` has any number of digits; DuckDB's has 38, and its division gives a double.
These options were reasoned about, not measured.

| for a quotient | trouble |
| --- | --- |
| a fixed `DECIMAL(38, 16)` | loses the promised 1e-9 below 1e-7, and overflows when multiplied |
| a plain double | `round(2675 / 1000.0, 2)` is 2.67, and `3 / 10.0 * 100 > 30` is true |
| **a double, cut to 15 digits after each step** | one formatting call a value; inexact from 10^15 on |

The double alone [proved too little](bugs/sums-of-quotients-off-by-units.md), so it now has the exact digits beside it.

Variance is computed from exact 128-bit sums, around the whole part of the mean, so it merges in any
order, and timestamps of 10^15 microseconds do not cancel. That was later
[replaced](unseen-questions.md), as 128 bits proved too few.

## The random queries

`DifferentialTest` draws logs and a query from a seed, and asks both PostgreSQL and real stores and
engines, in two cells with one to four partitions. A query's rows are fully determined: a limit or a
window is ordered by every column. Column names and types are compared too.

While the faults below were being fixed, the runs had 600, 4,000, 10,000, another 10,000, and 12,000
queries; the last found nothing. Then, with inets that have a prefix added to the planner and the
generator, seeds 0 to 19,999 gave **no difference and no rejection; 12,541 returned rows**. That took
six minutes on four threads of a shared machine. The test suite runs the first 500.

Those queries missed several [wrong answers](bugs/exists-with-not-equal-as-a-value.md). They seldom used a subquery with `<>` as a value, never compared
a sum of doubles with itself, and spelt every text in one way. So the class now also draws those three kinds, and runs its
statements once more with all of DuckDB's optimizers off.

Each cause is kept in `src/test/resources/org/muster/data/sql/regressions.test`.

| first seen in | cause | whose |
| --- | --- | --- |
| 600 queries | `count(DISTINCT (a, b))` skipped rows with a NULL | engine |
| 600 | `ROLLUP` lost its grand total | parsing |
| 4,000 | a subquery that selected an outer column seemed to define it, and was rejected | binder |
| 4,000 | `EXISTS` around a semi join cannot be flattened | DuckDB |
| 4,000 | `string_agg(DISTINCT site ...)` at a site is ordered by a constant, which DuckDB refuses | planner |
| 4,000 | one filter of `row_number()` above another: an internal error. That optimizer is now off | DuckDB |
| 10,000 | an average above 10^16, which PostgreSQL shows as a whole number. Within the tolerance; the comparison was changed, not the system | test |
| 20,000 | `date_trunc('month', x) <> constant` was true for NULL | DuckDB |

## Whether they find the known bugs

Each fix was taken out again, and the fuzzer was run on its usual seeds.

| taken out | found by | in |
| --- | --- | --- |
| all three protections from [the `EXISTS` with `<>`](bugs/exists-with-not-equal-as-a-value.md): the setting, the planner's, and [the hiding of inequalities](bugs/fruitless-join-could-not-be-stopped.md), which alone is enough | `subqueriesThatAreUsedAsValuesAgree` | 2 of 200 |
| the fix for [pasted spaces](bugs/unicode-space-moved-the-stand-ins.md), by running f9e5d496 | `otherSpellingsOfTheSameTextAgree` | 7 of 200, and 104 rejected |
| `ComputeOnce`, which mends [correlated subqueries](bugs/correlated-subquery-lost-its-outer-row.md) and [`WITH` queries](bugs/with-query-differed-from-itself.md) | `unsettledValuesAgreeWithThemselves` | 9 of 200 |
| only its part for [windows](bugs/window-differed-between-copies.md) | the same | 4 of 200 |
| [counts in 64 bits](bugs/group-of-two-billion-rows-vanished.md) | `FloodsTest` | 3 of 3 |
| [the digits of quotients](bugs/sums-of-quotients-off-by-units.md) | `theLastDigitsOfQuotientsAgree` | 7 of 100 |

The second fuzzer at first found only rejections, because few of its questions had a stand-in. A quarter of them now do.

With the fixes, 53,200 fresh questions of all kinds but floods were asked, on seeds from 5,000,000 up. **53,196 agreed with PostgreSQL, and none gave other rows.** Three failed in
PostgreSQL. One, seed 8102452, failed as too complex, which it does only since a statement's memory is counted. The last 22,400 ran on the finished planner and engine. The others ran
before [nested groups](bugs/nested-groups-doubled-the-planning.md) were mended and that memory was counted, and 19,600 of them before two further small changes to powers and sums.

After [roots and logarithms got PostgreSQL's digits](bugs/numeric-roots-had-too-few-digits.md), all the kinds of `DifferentialTest` were run again, while the last fixes were made.

| commit | first seed | questions | agreed | failed in PostgreSQL | too complex |
| --- | --- | --- | --- | --- | --- |
| e37e98a9 | 9,000,000 | 30,000 | 29,996 | 2 | 2 |
| 594e6d0b | 9,100,000 | 5,000 | 4,998 | 0 | 2 |
| 7c26855f | 9,200,000 | 10,000 | 10,000 | 0 | 0 |
| 8349419e | 9,300,000 | 15,000 | 15,000 | 0 | 0 |
| a007d911 | 9,400,000 | 2,000 | 2,000 | 0 | 0 |

None gave other rows. The four that were too complex are seeds 9007117 and 9100695, each with and without a window. Both take the `least` of three values that come from `hostmask`, whose SQL repeats its operand
many times, and so pass [the limit on a statement](../docs/limits.md#the-size-of-a-statement). That is not mended. f9e5d496 answered the first, in 41 s. Seed 8102452 agreed when it was run again at cb597307.

At 3c3d73b1 both checks were made again. `-Dtest=DifferentialTest -Dfuzz.first=12000000 -Dfuzz.count=13000 -Dfuzz.threads=3` asked 52,000 questions, in 47 minutes on three busy cores.
**51,998 agreed, two had no answer from PostgreSQL, and none was rejected or gave other rows.** About 10,000 of them repeat another's text, in another spelling or without DuckDB's optimizers.
With each fix taken out by an edit of that commit, the fuzzers gave wrong rows on their usual seeds:

| taken out | wrong rows in |
| --- | --- |
| the three protections from the `EXISTS` with `<>` | 2 of 200 |
| `PlainSpelling`, and the two checks that would notice its absence | 7 of 200, and 110 rejected |
| `ComputeOnce` | 9 of 200. Seed 159 is a correlated subquery on a sum, and four others read a `WITH` query's groups twice |
| only its part for windows | 4 of 200 |
| counts in 64 bits | 3 of 3 floods. A first edit, which left the test for empty groups as it is, made the question fail instead |

Seed 1004389 once gave an internal error of DuckDB's, "Attempted to access index 2 within vector of size 2", with all optimizers off. Its series has computed bounds, and so is a join
on an inequality with a long `CASE`. The error comes while DuckDB runs that inequality as a join's condition, unoptimized and on some layouts only: it returns with the earlier `Joins`,
and not with the optimizers on. DuckDB is no longer shown such conditions. We did not trace it further within DuckDB.

Of 3,472 statements from PostgreSQL's regression tests, 851 were answered by both, and 18 of those differed. Two were [a bug](bugs/power-with-a-quoted-exponent.md). Eight were rounding, the
spelling of an interval, or ties. In three a correlation of doubles that are all but constant is only noise. In five, PostgreSQL 15 applies a condition or an equality below grouping sets that
leave its key out, which those later tests were written to catch; Muster follows the standard.

At 6e19aa243, ten runs of `DifferentialTest` with `-Dfuzz.count=1250` asked 50,000 questions, on seeds from 94,000,000 up in steps of 100,000.
**49,995 agreed, five had no answer from PostgreSQL, and none was rejected or gave other rows.** A quarter of the answers had no rows. As before, about 10,000 repeat another's text.

## What they missed

Queries written by hand found four faults that the generator could not, because it never wrote such SQL.

- `ip BETWEEN a AND b` failed inside DuckDB.
- PostgreSQL gives a standard deviation as few decimals as its variance. For byte counts in the
  billions that is none, so its answer is up to 5e-9 from the true value, and the more exact answer
  is the "wrong" one. The binder now repeats PostgreSQL's choice of digits.
- `sum(a / b) FILTER (WHERE b > 0)` would have divided before it filtered. This one came from reading
  the code; the generator guards every division with `nullif`.
- `min(network)` is an `inet` to PostgreSQL, shown without `/32`. The generator had hidden this: it
  cast the result back to `cidr`.

The first two are in the generator now. It still writes no query that fails in PostgreSQL, so errors
are tested only by the files.

## What reading found that fuzzing did not

The fuzzer draws its patterns and literals from a short list. So the code that translates them was read,
and about 500 queries were written against its weak places and compared with PostgreSQL.

- `substring('CORP\ann' FROM '\\(\w+)')` gave `\ann`. A look-behind took the parenthesis for an escaped
  one. `RegularExpression` now cuts a pattern into tokens.
- `width_bucket(100.1, 100, 101, 10)` gave 1 for 2, because it worked in doubles.
- `reverse` kept accents with their letters, `\s` missed the vertical tab, and `regexp_replace` mistook
  `\\&` and a group that the pattern lacks.
- `SELECT tcp_flags & 0x12` was read as `tcp_flags & 0`, named `x12`. A constant that `ROLLUP` left out
  did not become NULL. Both are now rejected.
- Computed text lost its zone when cast to a timestamp, and a month in it became 30 days. `'nan'` was a
  number. These now fail.

The cases are in `regressions.test`. The few differences that remain are in docs/sql.md.

## Text that is cast to a value

Literals were read by our code, and computed text by DuckDB behind a pattern. We took the patterns to let
through only what both read alike. So 1,654 odd casts and extreme arguments were asked of both systems, each cast
once as a literal and once computed. 26 gave another value, and 121 more were accepted that PostgreSQL rejects.

| text | PostgreSQL | we gave |
| --- | --- | --- |
| `INTERVAL '1-2'` | a year and two months | a day less two seconds |
| computed `'01:02:03 1 day'` | 25 hours and more | 1 hour and more: DuckDB stops reading after a time |
| computed `'0.3333333 h'` | 1199.99988 s | 1199.9988 s |
| computed `'2027-01-04 BC'` | that date | the date AD |
| `'2027-01-04 23:59:60'::date` | the 4th | the 5th |
| `right(x, -2147483648)` | all of x, by an overflow | nothing |

Tighter patterns would have left two readers to keep in step with a third. Now `TimeText` and `IntervalText`
read both kinds, at the cost of a call into Java for each row, which was not measured: no column holds times as text.
They take less than PostgreSQL does, and reject the rest.

Then those cases and 2,500 random intervals were run again. Five values still differ, and 19 are still accepted. All
are of kinds that docs/sql.md lists: a numeric from text has 15 digits, fractions of a microsecond, the precision of
`numeric(p, s)`, `1e-400`, and zeros before an IPv6 prefix's length.

The same was done with 2,390 calls of the other functions, at the edges of their arguments. No value differed beyond that
list. But a `LIKE` pattern that ends in a backslash was taken for a fault of the peer, so its sites would have been named as
missing. It now fails the query.
