/**
 * The root: it keeps an aggregator for each cell and a reducer for each partition, chooses the
 * manifest, and runs rounds until one ends.
 *
 * <p>A lost aggregator's seals still count if its blocks were delivered ({@code
 * AggregatorAttempt.isUsable}). Otherwise a round that names them is in doubt ({@code
 * RoundTracker.isInDoubt}), and the root starts another with the successor's seals.
 *
 * <p>For a lost reducer, {@code Shuffle} makes a new assignment of reducers, which also puts the
 * round in doubt. The aggregators push that partition's blocks again. The next round has the same
 * seals where it can, so that the other reducers can reuse their results.
 */
package org.muster.protocol.query.root;
