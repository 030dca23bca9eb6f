/**
 * Reads SQL text into a syntax tree, with the PostgreSQL grammar that DuckDB embeds. The text is
 * only parsed here, as a parameter; it is never run.
 */
package org.muster.sql.syntax;
