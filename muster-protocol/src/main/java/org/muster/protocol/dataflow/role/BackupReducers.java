package org.muster.protocol.dataflow.role;

import org.muster.core.query.Layout;
import org.muster.protocol.dataflow.wire.RoundOrBuilder;

/**
 * Who stands in for a lost reducer: the reducer of the partition before it.
 *
 * <p>A partition's slices can all be fetched again from their aggregators, but for the one that the
 * lost reducer made for itself. So each backup fetches that one beforehand.
 */
public final class BackupReducers {
  private BackupReducers() {}

  /** Partition 0 has no backup: it is the root's. */
  public static boolean cover(Layout layout, int partition) {
    return partition > 0 && partition < layout.getPartitions();
  }

  /** The number of the source whose aggregator runs the partition. */
  public static int reducerOf(RoundOrBuilder round, int partition) {
    return partition > 0 && partition == round.getLostPartition() ? partition - 1 : partition;
  }
}
