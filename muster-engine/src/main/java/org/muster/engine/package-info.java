/**
 * Computes on rows for the dataflow. {@link org.muster.engine.LocalEngine} is one peer's engine,
 * and {@link org.muster.engine.Workers} are the threads that all engines of a process share.
 *
 * <p>A step ({@code run}) first takes what it can from the site's recent rows ({@code memory}). It
 * turns the rest of its part of the plan into one statement ({@code sql}), runs that ({@code
 * duckdb}), and packs what comes out into batches or JSON ({@code rows}).
 */
package org.muster.engine;
