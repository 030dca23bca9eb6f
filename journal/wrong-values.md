# Values that differed from PostgreSQL's

## The problem

An outside test asked about 12,000 queries of Muster and of PostgreSQL 15, and reduced the differences to 36 cases.
`count(t.*)` counted the rows that an outer join pads, `'15'::interval minute` meant 15 seconds, and
`extract(hour FROM sum(...))` lost the whole days. None came from distribution. Our own
[fuzzer](agreeing-with-postgres.md) had missed them all, because it never wrote such SQL. Several were listed in
docs/sql.md as differences, which is no help to an analyst who gets a plausible wrong number.

The rule is now that a query is answered as PostgreSQL answers it, or is rejected with a message. Only rounding and the
spelling of a value may differ. Most cases had one of four causes. The alternatives below were reasoned about, not built.

## The parser drops details

DuckDB's parser reads `count(t.*)` as `count(*)`, forgets `LATERAL` and the unit of an interval, and has one name for
several text types. Patching each symptom would leave the next one silent, and another parser would mean rewriting the binder.

`LostDetails` finds these details in the query's text and adds them to the tree. Types come from the text alone, and one that is
not listed is rejected. `Syntax` also records which fields the binder has read, and rejects a statement that has any other.
So a clause that the binder overlooks gives an error and not a different answer.

## Intervals have days

| option | trouble |
| --- | --- |
| store days beside the length | an interval becomes two columns in every exchange, and equal ones differ in their bytes |
| reject `extract` and `date_trunc` of intervals | loses common questions about durations |
| **derive the days while planning** | some intervals' days cannot be derived, and such queries are rejected |

An interval's type says whether it has no days or is justified, and `IntervalParts` follows the arithmetic from there.

## Quotients have 15 digits

Computing every quotient with PostgreSQL's digits takes a call into Java for each row. `RefineInexactNumerics`
instead tests in doubles whether the last digits can matter: a difference has cancelled, or a value lies at a boundary of
rounding. Only those rows are computed again from the exact operands. The operands are not carried through an aggregate, a `CASE` or a
`UNION`, so a difference in rounding remains there.

One case cannot be matched. For `var_pop(date_part('epoch', ts))` over three rows, PostgreSQL gave 26465.434320580574, and
26465.43426235505 with the rows reversed. The exact variance of those doubles is 26465.43429146781. Muster gave 26465.43431445429.
It now subtracts each group's least value first, and gives 26465.434291467813.

## A subquery's order was dropped

SQL allows that, but people write `DISTINCT ON` and `string_agg` over an ordered subquery, and PostgreSQL obliges. Rows have no order
between peers, so sorting the subquery would not help. The binder instead hands the subquery's sort keys on as hidden columns, and adds them to
whatever depends on order. Keys that nothing uses are pruned.

## Results

On a pact of 16 sites, 26 of the 36 cases now agree or fail in both systems, and 7 are rejected. Two differ in spelling, and
the last is the variance above.

The fuzzer now writes whole-row counts, parts of intervals, quotients that are multiplied again, and queries over ordered subqueries.
Of its first 2,000 queries, 127 differed before these changes. On the final code, 12,000 new ones gave no difference and no rejection.
The cases are in `syntax.test`, `intervals.test`, `numbers.test` and `order.test`; 119 cases fail on the earlier code.

We were wrong to think that the fixes were complete once those files passed. The wider fuzzer found that `lag(x) OVER ()` and a `LIMIT` above
it could take tied rows in different orders. About 100 more queries, written by hand against the new code, found that a large exact number lost digits in a
`CASE` with a quotient, that `1e40 + 1` was rounded, that `regr_intercept` cancelled, and that `count(t.*)` counted a NULL from `unnest`.

## Long lists of networks

`src_ip <<= ANY (ARRAY[...])` tested each network in turn. A list of more than 32 is now joined with, as a `VALUES` list is.
With 5,000 networks, on 16 sites that share four cores and hold 71,000 flows, three queries in a row took 6.7, 2.0 and 2.2 s before, and 1.1, 0.4 and
0.6 s after. The rows were PostgreSQL's in both. The threshold was not tuned.
