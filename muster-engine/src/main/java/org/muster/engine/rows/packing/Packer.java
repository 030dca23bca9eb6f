package org.muster.engine.rows.packing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Exchange;
import org.muster.core.query.Batch;
import org.muster.core.query.HeavyKey;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.KeyHashes;
import org.muster.engine.rows.ordering.RowOrder;

/** Packs all the rows of an exchange into one batch, and can note the commonest keys. */
public final class Packer implements RowSink {
  private static final int HEAVY_KEYS = 16;

  /** A key with less than this share of a run cannot overload a reducer, and is not tracked. */
  private static final int LEAST_SHARE = 1024;

  private final int number;
  private final KeyHashes keys;
  private final boolean countsKeys;
  private final BatchWriter writer;
  private final Map<Long, Long> rowsByHash = new HashMap<>();

  public Packer(int number, Exchange exchange, boolean countsKeys, OutputBudget budget) {
    this.number = number;
    this.keys = new KeyHashes(exchange);
    this.countsKeys = countsKeys;
    writer =
        new BatchWriter(
            exchange, Rows.empty(Field.of(exchange.getTypesList())), new NumberPacking(), budget);
  }

  @Override
  public void accept(Rows run) {
    RowOrder order = keys.order(run);
    writer.write(run, order.wasSorted() ? null : order.rows(), run.size());
    if (countsKeys) {
      countKeys(keys.of(run), order.rows());
    }
  }

  public Batch finish() {
    return writer.finish(number).addAllHeavyKeys(heavyKeys()).build();
  }

  private void countKeys(long[] hashes, int[] order) {
    int least = Math.max(2, order.length / LEAST_SHARE);
    int start = 0;
    for (int i = 1; i <= order.length; i++) {
      if (i == order.length || hashes[order[i]] != hashes[order[start]]) {
        if (i - start >= least) {
          rowsByHash.merge(hashes[order[start]], (long) (i - start), Long::sum);
        }
        start = i;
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
