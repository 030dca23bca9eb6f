# One question with a long LIKE pattern killed every peer

**Fixed.** Crash or hang. It was X1 and Q1 in the review of f9e5d496.

**How it showed.** A text of 200,000 letters was matched against `%a` written 200,000 times. Every peer of the pact ended with
SIGSEGV. The same statement on the PostgreSQL port, as a query of the catalogue, killed the asked peer.

**Cause.** `LIKE` and `ILIKE` were handed to DuckDB, whose matcher recurses once for each `%`, and so overflowed the native stack.

**Fix.** `LikePattern` matches in Java, in linear time and without recursion. It is the engine that calls it, so it holds for any
signed plan, and for a pattern from a column or a list. The catalogue's `LIKE` calls the same function. The catalogue also
[runs in a child process](catalogue-query-harmed-the-peer.md) now.

**Test.** `RuinousQuestionsTest.aLikeWithVeryManyWildcardsNeedsNoStack`, which crashes the JVM without the fix, and
`PostgresServerTest.theCatalogueMatchesLikeInLinearTime`. `PatternsTest` compares the matcher with a regular expression.

**Cost.** Each row that DuckDB matches now costs a call to Java; [long-texts-took-gigabytes.md](long-texts-took-gigabytes.md) has the
figures. Between two `%`, a piece that holds `_` may have at most 4,096 characters.

**Attempt to break it.** Patterns and texts of up to 7 MB from attached lists, alone and eight at once, were run against a real peer, and
none crashed it. About 1,700 random calls of `LIKE`, `ILIKE`, regular expressions and the other functions of text, with 99 rows of Unicode,
escapes and extreme numbers each, were compared with PostgreSQL 15. Only [two rare regular expressions](regular-expressions-misread.md) differed.
