/**
 * Computes on rows for the dataflow. {@link org.muster.engine.LocalEngine} is one peer's engine,
 * and {@link org.muster.engine.Workers} are the threads that all engines of a process share.
 *
 * <p>A step ({@code run}) has its stage planned ({@code rules}) and executed ({@code physical}).
 * What can be is computed in memory ({@code memory}, {@code kernels}), and the rest becomes one
 * statement ({@code duckdb}). Both use the same functions of texts ({@code text}). What comes out
 * is packed into batches or JSON ({@code rows}).
 */
package org.muster.engine;
