# Questions about the manifest were answered in DuckDB's dialect

**Fixed.** Wrong answer. It was Q12 in the review of f9e5d496.

**How it showed.** With a site down, `SELECT count(*) FROM muster_manifest() WHERE NOT covered AND site ~ '^site-'` gave 0.
`SELECT pg_size_pretty(123456789::bigint)` gave NULL.

**Cause.** The catalogue's DuckDB ran the text as it was. It also got any question without a table in which some name began with
`pg_` or was `version`.

**Fix.** In that database `~` now matches anywhere in a text, `LIKE` has the backslash as its escape, and NULL sorts as in
PostgreSQL. A question about a manifest must first pass the planner, which rejects DuckDB's own syntax and the patterns that the
two read differently. `substring` and `array_agg` are rejected there. Only a table or a function of the catalogue sends a question
to it, and an alias or a function that the planner knows does not. Having the pact compute such a question was not chosen, since
it is asked just when sites are missing.

**Test.** `PostgresServerTest.aManifestIsQueriedByPostgresRules`, `whatWouldMeanSomethingElseOfAManifestIsRejected` and
`aNameLikeTheCataloguesDoesNotKeepAQuestionFromThePlanner`, which fail without the fix.

**Cost.** A question about a manifest is planned once, and can no longer read the catalogue's tables too. This is reasoned.
