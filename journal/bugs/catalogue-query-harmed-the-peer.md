# A query of the PostgreSQL catalogue could take any time and memory

**Fixed.** Crash or hang. It was named as a relative of X1 and Q6 in the review of f9e5d496.

**How it showed.** A long `LIKE` beside `version()` killed the asked peer. A nested `CASE`, a recursive `x || x`, nested `nullif`s and
chains of `SELECT *, *` each grow without a bound in DuckDB.

**Cause.** The catalogue hands a client's own text to DuckDB. Its parser, binder and optimizer have no limits and cannot be
interrupted, and there are too many ways to multiply their work for a list of functions to close them.

**Fix.** Such queries run in a child process (`CatalogueProcess`), which exits when one takes 6 s or 400 MB. The client gets an error,
and the next query starts a new child. The child ends when its standard input does, so it does not outlive its peer.

**Test.** `PostgresServerTest.aRuinousCatalogueQueryHarmsNoOther`. It was not run without the fix, where it takes gigabytes.

**Cost.** The first catalogue query after an idle minute takes about a second, and the child holds about 130 MB while it lives (both
measured). Its memory is watched only on Linux.

**Attempt to break it.** An endless recursion, a product of ten catalogue tables and a regular expression of a billion steps were run against a
real peer, three clients at a time. Each client got an error, and the peer went on storing and answering.
