/**
 * Turns a typed plan into DuckDB's SQL, with PostgreSQL's meaning.
 *
 * <p>A plan comes from another site, so none of it is copied into a statement except through {@link
 * org.muster.engine.duckdb.sql.Literals}. Every name in a statement is made up here. To add a
 * function, add a line to {@link org.muster.engine.duckdb.sql.Templates}, or, if its SQL depends on
 * its types, a case to {@link org.muster.engine.duckdb.sql.Operators}.
 */
package org.muster.engine.duckdb.sql;
