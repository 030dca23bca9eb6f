# Some ordinary parameters were rejected on the PostgreSQL port

**Partly fixed.** Owed answer. An independent model tester of the clients found it.

**How it showed.** These got an error, and never a wrong row: `current_setting($1)` with asyncpg, `set_config` with a boolean parameter, a short array of times with offsets in `ts = ANY ($1)`, and `pg_type WHERE oid = $1` with asyncpg and a number.

**Cause.** A statement is described with NULL for its parameters, which `current_setting` took for a name. `set_config` took no cast. Offsets were looked for only in single values. The catalogue's queries are not typed by the planner, so most of their parameters are described as text.

**Fix.** `set_config` takes a cast boolean. An array with offsets is typed as a single time is.

**What is left.** The first and the last. Making `current_setting(NULL)` NULL was tried and undone: the column is named after the value that replaces the call, so its name would change between description and execution.
No fix has been tried for the last. Write out the setting's name. With asyncpg, pass texts to the catalogue and to `set_config`.

**Test.** `PostgresServerTest.setConfigTakesABooleanParameter`, `aShortArrayOfTimesMayHaveOffsets` and `offsetsCountInAnArrayWhereTheyDoInASingleTime`. `aSettingsNameMayBeAParameter` and `aParameterOfTheCatalogueHasTheTypeOfItsUse` are expected to fail.

**Cost.** None.
