/**
 * Runs queries across the pact. Each role has a package, and {@link
 * org.muster.protocol.query.Dataflow} puts them together at one peer.
 *
 * <ol>
 *   <li>{@code Asking} signs the query and puts it at its root's key.
 *   <li>{@code Root} puts an {@code Aggregator} at a key in each cell.
 *   <li>The aggregator asks each site of its cell, where {@code Contributor} runs stage 0. It
 *       merges the contributions into seals as they come.
 *   <li>From the first seals the root fixes the number of partitions, and puts a {@code Reducer} at
 *       the key of each. Aggregators push every seal's partitions to the reducers.
 *   <li>The root chooses the seals that make the manifest, and names them in a round. The reducers
 *       run the later stages over just those, and the first of them computes the answer's rows.
 *   <li>The asking peer checks the answer, stores it, and only then gives out its ID.
 * </ol>
 *
 * <p>Rows are opaque here. The {@link org.muster.core.execution.Engine} computes on them.
 */
package org.muster.protocol.query;
