/**
 * Rows outside DuckDB: in memory as columns of numbers, on the wire as batches, and in an answer as
 * JSON. Nothing here or below knows of SQL.
 */
package org.muster.engine.rows;
