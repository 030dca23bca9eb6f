package org.muster.protocol.query.wire;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.muster.core.plan.Plan;
import org.muster.core.runtime.SplitMix;
import org.muster.protocol.overlay.Cells;

/**
 * Which partition runs which stage of a plan, and whose blocks it reads. Stage 0 stands for the
 * seals. The root and all reducers work this out alike.
 */
public record Topology(Plan plan, int partitions) {
  public static final int MOST_PARTITIONS = 2 << Cells.MOST_BITS;

  public int lastStage() {
    return plan.getStagesCount() - 1;
  }

  /** How many partitions, from the first on, run a stage after the sites'. */
  public int width(int stage) {
    return stage == lastStage() || plan.getStages(stage).getSingle() ? 1 : partitions;
  }

  /** The first stage after that one which the partition runs. Past the last, if there is none. */
  public int stageAfter(int stage, int partition) {
    int next = stage + 1;
    while (next <= lastStage() && partition >= width(next)) {
      next++;
    }
    return next;
  }

  /** The stages whose blocks this one reads, in order. */
  public List<Integer> producers(int stage) {
    return plan.getStages(stage).getReadsList().stream()
        .map(exchange -> plan.getExchanges(exchange).getStage())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * The digests of all the blocks that one partition of a stage reads, in order.
   *
   * @param written gives, for an earlier stage, the digests of the blocks of each of its producers
   */
  public List<ByteString> inputs(
      int stage, int partition, IntFunction<List<List<ByteString>>> written) {
    return producers(stage).stream()
        .flatMap(producer -> written.apply(producer).stream())
        .map(digests -> digests.get(partition))
        .toList();
  }

  /** Those of the producers that the partition has not read before. It signs for a block once. */
  public List<Integer> newProducers(int stage, int partition) {
    List<Integer> producers = new ArrayList<>(producers(stage));
    for (int before = stageAfter(0, partition);
        before < stage;
        before = stageAfter(before, partition)) {
      producers.removeAll(producers(before));
    }
    return producers;
  }

  /** How many partitions, from the first on, get a block from each producer of the stage. */
  public int receivers(int producer) {
    return IntStream.rangeClosed(producer + 1, lastStage())
        .filter(stage -> producers(stage).contains(producer))
        .map(this::width)
        .max()
        .orElse(0);
  }

  /** The name of the blocks that one partition of a stage sends. A seal's have the seal's ID. */
  public static long blockName(int round, int stage, int partition) {
    return SplitMix.at(SplitMix.at(round, stage), partition);
  }

  /** A number that grows as a reducer computes each stage, and again as it delivers the output. */
  public static int progress(int nextStage, boolean isDelivering) {
    return 2 * nextStage - (isDelivering ? 1 : 0);
  }
}
