package org.muster.protocol.dataflow.wire;

import org.muster.protocol.dht.Key;
import org.muster.protocol.overlay.Cells;

/**
 * The key that owns each role of a query.
 *
 * <p>Aggregators own the query's slot, and the root and the reducers own its partner. So the two
 * kinds of role are on different peers, which succeed one another, and all are already linked.
 */
public final class RoleKeys {
  private RoleKeys() {}

  /**
   * The root has the same key as the first reducer, so the answer is computed where it is needed.
   */
  public static Key root(long query, int cellBits, int askersCell) {
    return reducer(query, cellBits, askersCell, 0);
  }

  /** The parts of a split cell take further slots, of which the first is the partner. */
  public static Key aggregator(long query, int cellBits, Group group) {
    int depth = group.getBits() - cellBits;
    int part = depth == 0 ? 0 : Integer.reverse(group.getPrefix()) >>> (Integer.SIZE - depth);
    return Key.inCell(cellBits, group.getPrefix() >> depth, query ^ part);
  }

  /** Partitions go round the cells, and take further slots once each cell has one. */
  public static Key reducer(long query, int cellBits, int firstCell, int partition) {
    int cell = (firstCell + partition) % (1 << cellBits);
    return Key.near(cellBits, cell, Cells.partnerOf((int) query) ^ (partition >> cellBits));
  }
}
