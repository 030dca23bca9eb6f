# A run of operators held a planning thread for minutes

**Fixed.** Crash or hang. It was found by an independent tester of the clients.

**How it showed.** `SELECT 1 ++++…+1` with 100,000 signs, or an open comment of 800 kB of `/*`, kept a core busy for minutes after its deadline. The peer reported `work_stuck`.

**Cause.** DuckDB's lexer reads the rest of a run of operator characters again for each token that it takes from it, and cannot be interrupted. Finished comments were blanked before it saw them, but not an open one.

**Fix.** `Parser` rejects an open comment, and a run of more than 63 operator characters, before DuckDB sees the text.

**Test.** `PlanningLimitsTest.aRunOfOperatorsIsNotGivenToTheParser`.

**Cost.** One more pass over the lexemes (reasoned).

**Attempt to break it**, by an independent tester, on eaffaa10. Runs that were broken up by spaces, comments and characters of no width, and long runs of
colons, dots and dollar signs, were each dealt with in at most 1.2 s. Long rulers and comment marks inside comments, strings and quoted names are still
accepted.
