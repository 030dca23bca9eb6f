package org.muster.store.reading;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Table;

/** The last few batches that were committed, within a few megabytes. Thread-safe. */
public final class LatestBatches {
  private static final int MOST_BATCHES = 32;

  private final Deque<HeldBatch> batches = new ArrayDeque<>();
  private long weight;

  /** Of one that is not whole, only the table and the number are kept. */
  public synchronized void add(HeldBatch committed) {
    HeldBatch batch = committed.isWhole() ? committed : committed.nextPart();
    batches.addLast(batch);
    weight += batch.weight();
    while (batches.size() > MOST_BATCHES || weight > HeldBatch.MOST_VALUES) {
      weight -= batches.removeFirst().weight();
    }
  }

  public synchronized void addAll(LatestBatches later) {
    later.batches.forEach(this::add);
  }

  /**
   * The table's batches after one sequence and up to another. Empty unless all are here, which a
   * withdrawal never is.
   */
  public synchronized Optional<List<HeldBatch>> between(Table table, long after, long last) {
    List<HeldBatch> ofTable = new ArrayList<>();
    long found = 0;
    for (HeldBatch batch : batches) {
      if (batch.sequence() > after && batch.sequence() <= last) {
        found++;
        if (batch.table() == table) {
          ofTable.add(batch);
        }
      }
    }
    return found == last - after && ofTable.stream().allMatch(HeldBatch::isWhole)
        ? Optional.of(ofTable)
        : Optional.empty();
  }
}
