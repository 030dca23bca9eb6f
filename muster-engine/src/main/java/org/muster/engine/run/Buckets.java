package org.muster.engine.run;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.HashPartitioner;
import org.muster.engine.rows.packing.OutputBudget;

/**
 * Deals a large merge before the number of partitions is known. It is usually a power of two, and
 * then each partition is some whole buckets, which need not be unpacked and packed again.
 */
record Buckets(int count) {
  private static final int MOST_BITS = 6;

  static final Buckets MOST = new Buckets(1 << MOST_BITS);

  /** A query seldom has more partitions than cells, and hardly ever four times as many. */
  private static final int SPARE_BITS = 2;

  /** Fewer rows may not be split at all, and pack better together. */
  private static final long LEAST_ROWS = 100_000;

  /** Each doubling of the buckets adds a bit to every row, and doubles what a reducer merges. */
  static Buckets of(Query query) {
    return new Buckets(
        1 << (Math.clamp(query.getCellBits(), 0, MOST_BITS - SPARE_BITS) + SPARE_BITS));
  }

  static boolean suit(Exchange exchange, Batches received) {
    return exchange.getDistribution() == Exchange.Distribution.HASH
        && received.count() >= LEAST_ROWS;
  }

  HashPartitioner partitioner(Plan plan, int exchange, OutputBudget budget) {
    return new HashPartitioner(
        plan, exchange, Layout.newBuilder().setPartitions(count).build(), budget);
  }

  List<Batch> finish(HashPartitioner partitioner) {
    List<Batch> dealt = partitioner.finish();
    return IntStream.range(0, count)
        .mapToObj(bucket -> dealt.get(bucket).toBuilder().setBucket(bucket).build())
        .toList();
  }

  boolean fit(Batches merged, Layout layout) {
    return merged.areInBuckets()
        && layout.getPartitions() > 0
        && count % layout.getPartitions() == 0;
  }

  /** Whether each partition lies in one bucket, so that the buckets need not be merged. */
  boolean holdWhole(Batches merged, Layout layout) {
    return merged.areInBuckets() && layout.getPartitions() % count == 0;
  }

  /**
   * The batches of each partition. A partition is a range of hashes, so its buckets are adjacent.
   */
  List<List<Batch>> handOut(Batches merged, Layout layout) {
    List<List<Batch>> blocks = new ArrayList<>();
    for (int partition = 0; partition < layout.getPartitions(); partition++) {
      blocks.add(new ArrayList<>());
    }
    for (Batch batch : merged.list()) {
      QueryException.checkPlan(
          batch.getBucket() >= 0 && batch.getBucket() < count, "no such bucket");
      blocks.get(batch.getBucket() * blocks.size() / count).add(batch);
    }
    return blocks;
  }
}
