/** Runs statements on DuckDB, and moves rows in and out of it a vector at a time. */
package org.muster.engine.duckdb;
