/**
 * A vectorised interpreter for the expressions that everyday questions use. It computes values but
 * never errors: where DuckDB might fail, it throws {@link org.muster.engine.rows.Fallback}.
 */
package org.muster.engine.memory.expressions;
