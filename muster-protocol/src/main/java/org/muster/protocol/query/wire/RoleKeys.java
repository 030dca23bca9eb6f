package org.muster.protocol.query.wire;

import org.muster.protocol.dht.Key;
import org.muster.protocol.overlay.Cells;

/**
 * The key in the distributed hash table for each role of a query. Its owner takes the role.
 *
 * <p>Slots come in pairs. The aggregators' keys are in the slot that the query's random key falls
 * on, and those of the root and the reducers are in the other slot of the pair. So the two kinds of
 * role are on different peers, each of which is the other's first successor, and all are already
 * linked.
 */
public final class RoleKeys {
  private RoleKeys() {}

  /**
   * The root has the same key as the first reducer, so the answer is computed where it is needed.
   */
  public static Key root(long query, int cellBits, int askersCell) {
    return reducer(query, cellBits, askersCell, 0);
  }

  /**
   * A whole cell, or the first part of a split one, has the query's slot. Each other part has a
   * slot of its own.
   */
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
