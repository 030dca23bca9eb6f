/**
 * A query's way through the pact: seal, choose, ship. Each role has a package, and {@link
 * org.muster.protocol.dataflow.Dataflow} puts them together at one peer.
 *
 * <ol>
 *   <li>{@link org.muster.protocol.dataflow.asking.Asking} signs the query and puts it at its root.
 *   <li>{@code Roots} takes it on there. Its {@code Root} has an aggregator collect each cell
 *       ({@code CellSeat}).
 *   <li>The aggregator's {@code Tracker} asks each site, where {@code Contributor} runs stage 0.
 *       Its {@code CellCollection} merges the contributions and seals them.
 *   <li>{@code Choice} makes the manifest of one seal from each cell, and the root starts a round.
 *   <li>Each aggregator's {@code Reducer} takes a slice of every seal, and runs the later stages.
 *   <li>The root replies, and the asking peer stores the answer in the {@link
 *       org.muster.protocol.dataflow.engine.Archive}.
 * </ol>
 *
 * <p>Rows are opaque here; the {@link org.muster.protocol.dataflow.engine.Engine} computes on them.
 */
package org.muster.protocol.dataflow;
