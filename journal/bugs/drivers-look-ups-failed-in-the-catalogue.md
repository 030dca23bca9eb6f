# Drivers' look-ups of types and keys failed in the catalogue

**Fixed.** Owed answer. An independent model tester found them, at 620402e02.

| how it showed | cause | test, in `PostgresServerTest` |
| --- | --- | --- |
| JDBC 42.7.15 could not bind an `inet` object | The catalogue lacked `pg_is_other_temp_schema`, and translated `OPERATOR(…)` only for `~` | `jdbcLooksUpATypeByItsName` |
| A query in the form of ODBC's list of foreign keys failed | In a select list, DuckDB's `generate_series` gives one list, where PostgreSQL's gives rows | `aSeriesInASelectListGivesRows` |
| `information_schema.character_sets` was missing | | `theCatalogueNamesItsCharacterSet` |

The ODBC driver itself was not run again.
