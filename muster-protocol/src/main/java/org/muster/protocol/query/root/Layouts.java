package org.muster.protocol.query.root;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.HeavyKey;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.protocol.query.engine.SitePolicy;

/**
 * Decides how many reducers a query gets, and which keys are spread over all of them. It goes by
 * the seals of some sites, and takes the others to be like those.
 */
public final class Layouts {
  /** A sample that proves too small by this factor has the layout chosen again. */
  static final int MOST_UNDERESTIMATE = 4;

  /** The fewest rows worth a partition. With fewer, a reducer's fixed costs outweigh its work. */
  private static final long ROWS_PER_PARTITION = 16_000;

  /**
   * The fewest rows worth a block, for each cell. Each partition costs one block from every seal,
   * and the more reducers there are, the likelier it is that a pass waits for one that is paused.
   * See journal/fewer-reducers.md.
   */
  private static final long ROWS_PER_BLOCK_AND_CELL = 125;

  /** A reducer should get no more than this many of one seal's rows, for each cell. */
  private static final long MOST_OF_A_SEAL_PER_CELL = 1_000;

  /** So many of a seal's blocks should fit in what its aggregator may send a cell in an hour. */
  private static final int BLOCKS_IN_AN_ACCOUNT = 8;

  /**
   * Beyond this many rows in a partition, a cell gets several reducers, although they need a second
   * to open their links.
   */
  private static final long MOST_ROWS_PER_PARTITION = 2_000_000;

  /** The same for each cell, if that is more. Many cells would have to deal their seals again. */
  private static final long MOST_ROWS_PER_PARTITION_AND_CELL = 64_000;

  /** A large pact has at most two reducers in a cell. A small one may always have this many. */
  private static final int PARTITIONS_OF_A_SMALL_PACT = 16;

  /** A key is hot when it alone is this share of a fair partition. */
  private static final double HOT_SHARE = 0.1;

  /**
   * An estimate from a small sample is reduced by up to this share. The number of partitions is
   * rounded up to a power of two, so one large site in the sample could otherwise double it.
   */
  private static final double SAMPLING_ERROR = 0.2;

  private final Plan plan;
  private final Map<Integer, Long> rows = new HashMap<>();
  private final Map<Integer, Map<Long, Long>> heavyKeys = new HashMap<>();

  private Layouts(Plan plan, List<Bundle> sizes) {
    this.plan = plan;
    for (Bundle bundle : sizes) {
      for (Batch batch : bundle.getBatchesList()) {
        rows.merge(batch.getExchange(), batch.getRows(), Long::sum);
        for (HeavyKey key : batch.getHeavyKeysList()) {
          heavyKeysOf(batch.getExchange()).merge(key.getHash(), key.getRows(), Long::sum);
        }
      }
    }
  }

  /** Whether the layout depends on sizes at all. If not, there is one partition. */
  static boolean needSizes(Plan plan) {
    return plan.getExchangesList().stream()
        .anyMatch(exchange -> exchange.getStage() == 0 && isHashed(exchange));
  }

  /**
   * @param share the fraction of the members that the sizes stand for
   */
  static Layout choose(Plan plan, List<Bundle> sizes, double share, int cells, int members) {
    Layouts layouts = new Layouts(plan, sizes);
    int partitions = partitionsForAll(plan, sizes, share, cells, members);
    for (Bundle seal : sizes) {
      partitions = Math.max(partitions, partitionsForOne(plan, seal, cells));
    }
    var layout = Layout.newBuilder().setPartitions(partitions);
    for (int exchange = 0; exchange < plan.getExchangesCount(); exchange++) {
      if (layout.getPartitions() > 1 && plan.getExchanges(exchange).hasSpreadAgainst()) {
        layouts.addHotKeys(exchange, layout);
      }
    }
    return layout.build();
  }

  /** The fewest that a root may keep once it knows of one seal with these sizes. */
  static int fewestPartitions(Query query, Bundle sizes) {
    int wanted = partitionsForOne(query.getPlan(), sizes, 1 << query.getCellBits());
    return 2 * wanted / MOST_UNDERESTIMATE;
  }

  /**
   * Whether a root that keeps to the rules could have a seal of these sizes pushed to these
   * reducers. Another could name itself for all the keys, and so pool the pact's rows.
   *
   * @param available how many members the seal's aggregator knows to be able to take the role
   */
  public static boolean spreadsFairly(
      Query query, Bundle sizes, List<String> reducers, LongSupplier available) {
    int fewest = fewestPartitions(query, sizes);
    if (fewest <= 1) {
      return true;
    }
    Multiset<String> held = HashMultiset.create(reducers);
    return reducers.size() >= fewest
        && reducers.size() <= Math.max(2 << query.getCellBits(), PARTITIONS_OF_A_SMALL_PACT)
        && (reducers.stream().allMatch(site -> held.count(site) * fewest <= reducers.size())
            || 2L * held.elementSet().size() >= available.getAsLong());
  }

  /** As many as are worth their cost. */
  private static int partitionsForAll(
      Plan plan, List<Bundle> sizes, double share, int cells, int members) {
    double rows =
        sizes.stream().mapToDouble(seal -> rehashed(plan, seal, Batch::getRows)).sum() / share;
    double surely = rows * (1 - SAMPLING_ERROR * (1 - share));
    double worthwhile =
        surely / Math.max(ROWS_PER_PARTITION, ROWS_PER_BLOCK_AND_CELL * cells * cells);
    return rounded(worthwhile, rows, cells, members);
  }

  /** As many as one seal needs, whatever the others hold. It may be that of a flooded site. */
  private static int partitionsForOne(Plan plan, Bundle seal, int cells) {
    double rows = rehashed(plan, seal, Batch::getRows);
    // Rosters differ, so the pact's size is taken from its cells, which the asker has signed.
    double account = (double) SitePolicy.USUAL_POOLED_BYTES / cells / cells;
    double needed =
        Math.max(
            rows / Math.max(ROWS_PER_PARTITION, MOST_OF_A_SEAL_PER_CELL * cells),
            rehashed(plan, seal, Batch::getDataBytes) * BLOCKS_IN_AN_ACCOUNT / account);
    return rounded(needed, rows, cells, 0);
  }

  /** To a power of two, so that each partition is made of whole buckets of a large merge. */
  private static int rounded(double partitions, double rows, int cells, int members) {
    int most = Math.max(2 * cells, Math.min(PARTITIONS_OF_A_SMALL_PACT, members / 4));
    long mostRows = Math.max(MOST_ROWS_PER_PARTITION, MOST_ROWS_PER_PARTITION_AND_CELL * cells);
    double wanted = Math.max(Math.min(cells, partitions), rows / mostRows);
    return Integer.highestOneBit((int) Math.clamp(2 * Math.ceil(wanted) - 1, 1, most));
  }

  private static double rehashed(Plan plan, Bundle seal, ToLongFunction<Batch> size) {
    double sum = 0;
    for (Batch batch : seal.getBatchesList()) {
      int exchange = batch.getExchange();
      if (exchange >= 0
          && exchange < plan.getExchangesCount()
          && isHashed(plan.getExchanges(exchange))) {
        sum += (double) size.applyAsLong(batch);
      }
    }
    return sum;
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

  private static boolean isHashed(Exchange exchange) {
    return exchange.getDistribution() == Exchange.Distribution.HASH;
  }
}
