package org.muster.protocol.dataflow.rules;

import org.muster.core.query.Layout;
import org.muster.protocol.dataflow.wire.RoundOrBuilder;

/**
 * Who stands in for a lost reducer: the reducer of the partition before it.
 *
 * <p>A partition's slices can all be fetched again from their custodians, but for the one that the
 * lost reducer made for itself. So each deputy fetches that one beforehand.
 */
public final class Deputies {
  private Deputies() {}

  /** Partition 0 has no deputy: it is the root's. */
  public static boolean cover(Layout layout, int partition) {
    return partition > 0 && partition < layout.getPartitions();
  }

  /** The number of the source whose custodian runs the partition. */
  public static int reducerOf(RoundOrBuilder round, int partition) {
    return partition > 0 && partition == round.getLostPartition() ? partition - 1 : partition;
  }
}
