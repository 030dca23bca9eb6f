# The catalogue gave DuckDB's meanings, and lacked what tools ask for

**Fixed.** Wrong answer. A model found it, by running psql, psqlODBC 17, pgcli and ADBC against a pact, with 110 statements of the forms that BI and administrators' tools send.

**How it showed.** In catalogue queries, `SIMILAR TO 'fl%'` matched nothing, `current_role` was `duckdb`, and the session's user was in neither `pg_roles` nor `pg_user`. psqlODBC crashed in `SQLProcedureColumns`.
`format('%I.%s', …)`, `~*`, `xmin`, `pg_show_all_settings()` and `muster.public.flows` were refused.

**Cause.** DuckDB reads the pattern as a regular expression, and has a `current_role` of its own. A query that fails on a table that is always empty gets an empty result of one column, and psqlODBC reads its columns by number. Its query failed for lack of `has_function_privilege`.

**Fix.** `CatalogueDialect` translates a literal pattern, and refuses a computed one. The rest are macros, rows and empty tables of the catalogue.

**What is still refused.** With an error, and no wrong row: functions of a server's state, such as `txid_current`, `pg_postmaster_start_time` and `pg_sleep`; `now`, `json_agg`, `pg_typeof` and the functions of regular expressions beside a catalogue table;
`SET NAMES`, `SET ROLE`, `ctid` and `EXPLAIN (FORMAT JSON)`. Those are beyond what the manual offers.

**Test.** `PostgresServerTest.toolsLearnWhatTheyAskOfTheCatalogue`, `aTableMayBeNamedWithItsDatabase` and `theCatalogueRefusesWhatWouldGiveDuckDbsMeaning`. psqlODBC and pgcli were run by hand.

**Cost.** See [the types' functions](types-lack-their-receiving-functions.md), with which it was measured.
