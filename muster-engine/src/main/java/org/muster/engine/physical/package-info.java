/**
 * A stage's physical plan, which is a tree of {@link org.muster.engine.physical.Step}s, and the
 * {@link org.muster.engine.physical.PlanExecutor} that runs it.
 *
 * <p>A step may be a pruner, which drops rows that cannot matter. An operator that meets an
 * overflow, a full heap or rows that are not in memory throws {@code Fallback}. That step and those
 * above it then go to DuckDB, which reads the results below as its inputs. So DuckDB alone raises
 * errors for values, and neither engine calls the other. Every function gives DuckDB's very bits,
 * except that sums of doubles do not depend on the rows' order here ({@code BinnedSums}).
 */
package org.muster.engine.physical;
