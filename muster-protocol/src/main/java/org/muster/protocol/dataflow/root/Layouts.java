package org.muster.protocol.dataflow.root;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;

/** Decides from the seals' sizes how many reducers a round gets, and which keys are split. */
final class Layouts {
  /** With fewer, a reducer's fixed costs outweigh its work. */
  private static final long ROWS_PER_PARTITION = 16_000;

  /** Each partition also costs a slice from every seal, which should be worth its frames. */
  private static final long ROWS_PER_SLICE = 1_000;

  /** A key is hot when it alone is this share of a fair partition. */
  private static final double HOT_SHARE = 0.1;

  private final Plan plan;
  private final Map<Integer, Long> rows = new HashMap<>();
  private final Map<Integer, Map<Long, Long>> heavyKeys = new HashMap<>();

  private Layouts(Plan plan, List<Bundle> sizes) {
    this.plan = plan;
    for (Bundle bundle : sizes) {
      for (Batch batch : bundle.getBatchesList()) {
        rows.merge(batch.getExchange(), batch.getRows(), Long::sum);
        batch
            .getHeavyKeysList()
            .forEach(
                key ->
                    heavyKeysOf(batch.getExchange())
                        .merge(key.getHash(), key.getRows(), Long::sum));
      }
    }
  }

  /** There can be a reducer for each seal at most. */
  static Layout choose(Plan plan, List<Bundle> sizes) {
    Layouts layouts = new Layouts(plan, sizes);
    var layout = Layout.newBuilder().setPartitions(layouts.partitions(sizes.size()));
    for (int exchange = 0; exchange < plan.getExchangesCount(); exchange++) {
      if (layout.getPartitions() > 1 && plan.getExchanges(exchange).hasSpreadAgainst()) {
        layouts.addHotKeys(exchange, layout);
      }
    }
    return layout.build();
  }

  /**
   * The layout for this many seals, if the sizes of some already settle it. They do not where keys
   * may be split, since one cell can make a key hot.
   *
   * @param restIsSlight whether the other seals are unlikely to add many rows
   */
  static Optional<Layout> foresee(
      Plan plan, List<Bundle> sizesSoFar, int seals, boolean restIsSlight) {
    int partitions = new Layouts(plan, sizesSoFar).partitions(seals);
    return Optional.of(Layout.newBuilder().setPartitions(partitions).build())
        .filter(layout -> restIsSlight || isFull(layout, seals))
        .filter(_ -> plan.getExchangesList().stream().noneMatch(Exchange::hasSpreadAgainst));
  }

  /** Whether it has as many reducers as this many seals allow. */
  static boolean isFull(Layout layout, int seals) {
    return 2 * layout.getPartitions() > seals;
  }

  private int partitions(int most) {
    long rehashed = 0;
    for (int exchange = 0; exchange < plan.getExchangesCount(); exchange++) {
      if (plan.getExchanges(exchange).getDistribution() == Exchange.Distribution.HASH) {
        rehashed += rows.getOrDefault(exchange, 0L);
      }
    }
    long perPartition = Math.max(ROWS_PER_PARTITION, ROWS_PER_SLICE * most);
    int wanted = Math.clamp(Math.ceilDiv(rehashed, perPartition), 1, most);
    // The engine has dealt large merges into a power of two of buckets, and need not deal again.
    return Integer.highestOneBit(Math.min(2 * wanted - 1, most));
  }

  private void addHotKeys(int exchange, Layout.Builder layout) {
    int other = plan.getExchanges(exchange).getSpreadAgainst();
    long joined = rows.getOrDefault(exchange, 0L) + rows.getOrDefault(other, 0L);
    double hot = HOT_SHARE * joined / layout.getPartitions();
    heavyKeysOf(exchange)
        .forEach(
            (hash, spread) -> {
              long copied = heavyKeysOf(other).getOrDefault(hash, 0L);
              // Only the larger side of a key is spread. If both were, pairs would be lost.
              boolean larger = spread > copied || (spread == copied && exchange < other);
              if (spread >= hot && larger) {
                layout.addHotKeysBuilder().setExchange(exchange).setHash(hash);
              }
            });
  }

  private Map<Long, Long> heavyKeysOf(int exchange) {
    return heavyKeys.computeIfAbsent(exchange, _ -> new TreeMap<>());
  }
}
