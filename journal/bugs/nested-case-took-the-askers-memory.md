# A nested CASE of under 1 kB took the asked peer's memory

**Fixed.** Crash or hang. It was Q6 in the review of f9e5d496.

**How it showed.** A simple `CASE` with three `WHEN`s, nested 18 deep in its own operand, took the asked peer past 2.5 GB. It was
still growing after the client had its 429.

**Cause.** DuckDB's parser copies the operand for each `WHEN`. It has no limit on memory, and cannot be interrupted.

**Fix.** `ParserCopies` adds up, from the lexemes, what the parser would copy, and rejects a statement for which that is over 100,000
words. Reading the parser's source gave the relatives. Four took a peer past 2 GB when tried: a long operand with many `WHEN`s, a long
named window with many uses, a `ROLLUP` of 30,000 keys, and nested `ARRAY(SELECT ... ORDER BY ...)`. `PIVOT` and `UPDATE` are counted
too. The catalogue's parser [runs in a child process](catalogue-query-harmed-the-peer.md).

**Test.** `PlanningLimitsTest.whatTheParserWouldMultiplyIsRejected`, which fails without the fix.

**Cost.** One more pass over a statement's lexemes (reasoned). The count knows the copies that DuckDB 1.5 makes, so a new version of
DuckDB needs its parser read again.

**Attempt to break it.** Some thirty spellings with comments, quotes, numbers, parameters and Unicode spaces were run against a real peer. In
`CASE $0. when + ...` the parser takes `when` for a field's name, which hid the operand, and the peer passed 3.5 GB. A number after a bare `$`
or `?` is now rejected (`PlanningLimitsTest.anOperandCannotHideBehindAParameter`).
