package org.muster.engine.rows.packing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.plan.Exchange;
import org.muster.core.query.Batch;
import org.muster.core.query.HeavyKey;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.KeyHashes;
import org.muster.engine.rows.ordering.RowOrder;

/** Packs all the rows of an exchange into one batch, and can note the commonest keys. */
public final class Packer implements ExchangeWriter {
  private static final int HEAVY_KEYS = 16;

  /** A key with less than this share of the rows cannot overload a reducer, and is not tracked. */
  private static final int LEAST_SHARE = 1024;

  private final int number;
  private final KeyHashes keys;
  private final boolean countsKeys;
  private final int[] sortedBy;
  private final RowOrder order = new RowOrder();
  private final BatchWriter writer;
  private final Map<Long, Long> rowsByHash = new HashMap<>();
  private long rowCount;

  public Packer(int number, Exchange exchange, boolean countsKeys, OutputBudget budget) {
    this.number = number;
    this.keys = new KeyHashes(exchange);
    this.countsKeys = countsKeys;
    sortedBy = RowOrder.fieldsOf(exchange);
    writer = new BatchWriter(Field.of(exchange.getTypesList()), new NumberPacking(), budget);
  }

  @Override
  public void accept(Rows run) {
    Optional<int[]> picks = order.sortIfNeeded(run, sortedBy);
    if (picks.isEmpty()) {
      acceptSorted(run);
    } else if (countsKeys) {
      acceptSorted(run.pick(picks.get(), run.size()));
    } else {
      writer.write(run, picks.get(), 0, run.size());
    }
  }

  @Override
  public void acceptSorted(Rows run) {
    writer.write(run, null, 0, run.size());
    if (countsKeys) {
      countKeys(keys.of(run), run.size());
    }
  }

  public Batch finish() {
    Batch.Builder batch = writer.finish(number);
    if (countsKeys) {
      rowsByHash.values().removeIf(rows -> rows < batch.getRows() / LEAST_SHARE);
      batch.addAllHeavyKeys(heavyKeys());
    }
    return batch.build();
  }

  private void countKeys(long[] hashes, int count) {
    rowCount += count;
    long least = Math.max(2, rowCount / LEAST_SHARE);
    int start = 0;
    for (int row = 1; row <= count; row++) {
      if (row == count || hashes[row] != hashes[start]) {
        if (row - start >= Math.min(least, count)) {
          rowsByHash.merge(hashes[start], (long) (row - start), Long::sum);
        }
        start = row;
      }
    }
  }

  private List<HeavyKey> heavyKeys() {
    return rowsByHash.entrySet().stream()
        .map(key -> HeavyKey.newBuilder().setHash(key.getKey()).setRows(key.getValue()).build())
        .sorted(
            Comparator.comparingLong(HeavyKey::getRows)
                .reversed()
                .thenComparingLong(HeavyKey::getHash))
        .limit(HEAVY_KEYS)
        .toList();
  }
}
