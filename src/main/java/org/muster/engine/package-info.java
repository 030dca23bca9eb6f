/**
 * Computes on rows for the dataflow. {@link org.muster.engine.DuckDbEngine} is one peer's engine,
 * and {@link org.muster.engine.Workers} are the threads that all engines of a process share.
 *
 * <p>A piece of work turns part of a plan into one statement ({@code sql}), runs it on DuckDB
 * ({@code duckdb}), and packs what comes out into batches or JSON ({@code rows}).
 */
package org.muster.engine;
