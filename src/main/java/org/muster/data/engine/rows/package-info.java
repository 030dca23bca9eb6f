/**
 * Rows outside DuckDB: in memory as columns of numbers, on the wire as batches, and in an answer as
 * JSON. This package also deals rows to partitions. It knows nothing of SQL.
 */
package org.muster.data.engine.rows;
