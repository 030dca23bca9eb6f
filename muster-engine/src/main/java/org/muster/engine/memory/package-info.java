/**
 * The in-memory engine. {@link org.muster.engine.memory.InMemoryEngine} has its operators, which
 * run on a {@link org.muster.engine.memory.Pipeline} of filters and projections.
 *
 * <p>The rest is what a site keeps in memory of its own logs, so that the many queries of an attack
 * share work: the rows of the last 90 minutes that were lately asked about, their roll-ups, and
 * what was made of the blocklist. All of it can be made again from the store, and all of it is
 * dropped after some minutes without use.
 *
 * <p>{@code TableCopy} keeps those rows, masked, as an immutable {@code RecentRows}. Each {@code
 * Segment} has about one minute, sorted by source, with addresses as numbers of an {@code
 * AddressDictionary}. {@code Floods} gives a flood's rows segments of their own, {@code
 * ResortedSegments} are copies by destination, and a {@code RollUp} has sums, which {@code
 * WeightedGrouping} reads in place of the rows. {@code StoredPages} scans them all.
 *
 * <p>An {@code Aggregation} numbers each row's group, and adds the row into arrays. If an address
 * or its subnet is a key, that is done for one range of addresses at a time, and only as the result
 * is read, so memory stays small and a reader's conditions reach the scan, which may then pass over
 * a flood's {@code LoneRows}. A scout leaves its groups to its question's next pass, in a {@code
 * Handover}. {@code HashJoin} and {@code Windows} also work by such ranges.
 */
package org.muster.engine.memory;
