# The parser's stand-ins were taken for the real thing

**Fixed.** Wrong answer. It was Q20 in the review of f9e5d496.

**How it showed.** `GROUP BY x | 2, x # 2` lost its second key, as did `= ANY` beside `LIKE ANY`. `SELECT E'\t', 1 AS "I"` gave the text `I`.

**Cause.** DuckDB's parser drops a key that looks like an earlier one, before the stand-ins are put back. And the stand-ins for names were put back
into every text of the tree, including string constants.

**Fix.** `LostDetails` notes every stand-in, and every operator that looks like one. One that is not in the tree rejects the question
with advice, unless the `GROUP BY` has a key with the same spelling, and none with another spelling that the parser reads alike. So both orders of
the two keys are caught. Casts are no relative, since the parser keeps two that are spelt differently. String constants are left
alone, and two quoted names that would get the same stand-in are rejected.

**Test.** The cases from "The parser drops a key" on in `syntax.test`, which `SqlFilesTest` runs, fail without the fix.

**Cost.** Such a pair of keys is rejected, and so is a stand-in within a named window that nothing uses.

**Attempt to break it.** About 25 pairs of keys and stand-ins were run. The parser also dropped a key whose number, with an exponent, rounds to the same double as
another's. That pair is now rejected too, and is a case of `syntax.test`.
