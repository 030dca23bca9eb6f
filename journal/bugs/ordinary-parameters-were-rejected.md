# Some ordinary parameters were rejected on the PostgreSQL port

**Fixed.** Owed answer. An independent model tester of the clients found it.

**How it showed.** These got an error, and never a wrong row: `current_setting($1)` with asyncpg, `set_config` with a boolean parameter, a short array of times with offsets in `ts = ANY ($1)`, and `pg_type WHERE oid = $1` with asyncpg and a number.
A search for more of the kind found `oid = ANY ($1)` with any driver, `format_type($1, $2)`, `SELECT $1::regtype`, a parameter that is a whole column, and `current_setting('app.x', true)`.

**Cause.** A statement is described with NULL for its parameters, which `current_setting` took for a name, and which gives some columns another name or type than a value does. `set_config` took no cast. Offsets were looked for only in single values.
The catalogue's queries are not typed by the planner, so their parameters were described as text.

**Fix.** `set_config` takes a cast boolean, and an array with offsets is typed as a single time is. `current_setting` is a macro over `pg_settings`, and no column is named after a value.
`CatalogueParameters` types a parameter by its cast, by its function's signature, or else by having DuckDB prepare the statement with that one use alone.

**What lost.** Making `current_setting(NULL)` NULL in the text was undone, since the column was named after the value. One `prepare` for all parameters types none in `oid = ANY ($1) AND b = $2`, or in `$1 IS NULL OR oid = $1`: DuckDB gives up at the first use that it cannot type.
It also fails an internal assertion on a `$2` without a `$1`. A wrong guess was that a macro's result keeps its type for NULL. A look-up in a map does not, so those macros cast.
The macro also made DuckDB's own `system.main.current_setting` callable, since functions are allowed by name. That was caught before it landed, and the schema `system` is now refused.

**Where it still differs.** A use that DuckDB cannot type, such as `attnum > $1 + 1`, is described as text, and needs a cast for asyncpg. An object's number is `int4` in a comparison, where PostgreSQL says `oid`.

**Test.** `PostgresServerTest.aStatementOnTheCatalogueRunsAsItWasDescribed`, `aSettingsNameMayBeAParameter`, `aParameterOfTheCatalogueHasTheTypeOfItsUse`, `setConfigTakesABooleanParameter` and `offsetsCountInAnArrayWhereTheyDoInASingleTime`, and asyncpg in `PostgresClientsIT`.

**Cost.** Describing a catalogue query with an untyped parameter takes a second request to the child process.

**Attempt to break it.** A model tester's 42 statements gave no wrong row, and a binary `COPY` equalled its `SELECT`. Seven gave errors, such as `format` with `%%`, and parameters that are floats. An empty binary `COPY` failed in psycopg.
