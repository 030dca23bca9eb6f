package org.muster.store.ledger;

import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.store.batches.Origin;

/**
 * One batch, as its operator sees it.
 *
 * @param kind null, as is the origin, for log records that a format before 5 stored
 * @param rows how many it added or, if it is of a kind that withdraws, took away
 * @param removedRows how many of its log records have been withdrawn since
 * @param withdrawnBy the batch that withdrew it whole
 * @param firstSequence withdrawing it takes the batches from this one on. That is an earlier one if
 *     it ends a client's request that took several numbers
 */
public record BatchEntry(
    long sequence,
    long committedAtMillis,
    @Nullable Kind kind,
    @Nullable Origin origin,
    long rows,
    long heldRecords,
    long removedRows,
    @Nullable Long withdrawnBy,
    long firstSequence) {
  /** What a batch did: it took rows back, or added them to the table of this name. It is stored. */
  public record Kind(String name) {
    public static final Kind WITHDRAWAL = new Kind("WITHDRAWAL");
    public static final Kind ERASURE = new Kind("ERASURE");
    public static final Kind SIZE_LIMIT = new Kind("SIZE_LIMIT");
    public static final Kind HELD_DROPPED = new Kind("HELD_DROPPED");

    @Override
    public String toString() {
      return name;
    }

    public static Kind of(Table table) {
      return new Kind(table.name());
    }
  }
}
