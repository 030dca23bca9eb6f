/**
 * Works out the rows of a benchmark's questions on all the machines of a fleet, from their
 * hand-written {@link org.muster.testkit.questions.Recipe}s.
 *
 * <p>Each machine has a {@link org.muster.lab.reference.mapreduce.DuckDbWorker}, which regenerates
 * the logs of some sites from the seed. A {@link org.muster.lab.reference.mapreduce.RecipeRunner}
 * takes the workers through a recipe's steps, and they pass rows to one another as Parquet files.
 * None of this uses Muster's parser, planner, engine, store or dataflow.
 */
package org.muster.lab.reference.mapreduce;
