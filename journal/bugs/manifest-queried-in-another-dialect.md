# Questions about the manifest were answered in DuckDB's dialect

**Fixed.** Wrong answer. It was Q12 in the review of f9e5d496.

**How it showed.** With a site down, `SELECT count(*) FROM muster_manifest() WHERE NOT covered AND site ~ '^site-'` gave 0.
`SELECT pg_size_pretty(123456789::bigint)` gave NULL.

**Cause.** The catalogue's DuckDB ran the text as it was. It also got any question without a table in which some name began with
`pg_` or was `version`.

**Fix.** Such a question is planned like any other, with the manifest as an attached list (`ManifestList`), and the peer's own
engine computes it. Having the pact compute it was not chosen, since it is asked just when sites are missing. Only a table or a
function of the catalogue sends a question to the catalogue, and an alias or a function that the planner knows does not.

**Test.** `PostgresServerTest.aManifestIsQueriedByPostgresRules`, `whatWouldMeanSomethingElseOfAManifestIsRejected` and
`aNameLikeTheCataloguesDoesNotKeepAQuestionFromThePlanner`, which fail without the fix.

**Cost.** A question about a manifest waits its turn at the peer's workers, and can no longer read the catalogue's tables too. This
is reasoned.

**Attempt to break it.** The first fix left the text to the catalogue's DuckDB, once it had passed the planner. When that was run, a
division by zero was answered, and `sum(sequence) / count(*)` and a cast to `numeric` lost digits. So the engine now computes these
questions, and those forms are among the tests' cases.
