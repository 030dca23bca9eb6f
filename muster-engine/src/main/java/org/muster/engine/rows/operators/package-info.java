/** The few operations that are quicker here than in DuckDB. */
package org.muster.engine.rows.operators;
