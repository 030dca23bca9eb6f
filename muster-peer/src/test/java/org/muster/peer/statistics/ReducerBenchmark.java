package org.muster.peer.statistics;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.engine.LocalEngine;
import org.muster.engine.LocalPact;
import org.muster.engine.Workers;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.packing.Batches;
import org.muster.runtime.loop.EventLoops;
import org.muster.store.SiteStore;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Times each step of one aggregator and one reducer of a pact of 64 cells, pass by pass. The 64
 * blocks that a {@link RecordedCell} sends stand for the blocks that a reducer gets from 64 cells.
 * They have as many rows, but no key is in two of them. Run it with a peer's JVM options.
 *
 * <p>Arguments: the recording's folder, and a pattern for the shapes. {@code -Dhottest=true} takes
 * the largest block 64 times instead, which shows hot keys. It is off because it understates the
 * distinct keys. Turn it on to study skew. See journal/full-size-reducers.md.
 */
public final class ReducerBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int CELL_BITS = 6;
  private static final Layout LAYOUT = Layout.newBuilder().setPartitions(1 << CELL_BITS).build();

  private final LocalEngine engine;

  private ReducerBenchmark(LocalEngine engine) {
    this.engine = engine;
  }

  public static void main(String[] arguments) throws IOException {
    RecordedCell cell = new RecordedCell(Path.of(arguments[0]));
    Path own = cell.folder().resolve("peer-" + ProcessHandle.current().pid());
    try (EventLoops loops = new EventLoops(1);
        SiteStore store = SiteStore.open(own, HuntBenchmark.profile(0).site());
        Workers workers = new Workers(2, 1, own.resolve("spill"))) {
      new ReducerBenchmark(
              new LocalEngine(loops.newLoop(), workers, store, HuntBenchmark.profile(0)))
          .run(cell, arguments[1]);
    }
  }

  private void run(RecordedCell cell, String pattern) throws IOException {
    List<String> shapes = cell.shapes();
    for (int pass = 0; pass < shapes.size(); pass++) {
      if (shapes.get(pass).matches(pattern)) {
        List<Submission> sent = new ArrayList<>();
        for (int site = 0; site < RecordedCell.SITES; site++) {
          if (site != LogDesign.FIRST_FLOODED_SITE) {
            sent.add(cell.submission(pass, site));
          }
        }
        System.out.printf("%3d %-50s", pass, shapes.get(pass));
        try {
          answer(cell.query(pass).toBuilder().setCellBits(CELL_BITS).build(), sent);
          System.out.println();
        } catch (QueryException failure) {
          // A hint from one site's findings is often not proved.
          System.out.println(" | " + failure.getMessage());
        }
      }
    }
  }

  private void answer(Query query, List<Submission> sent) {
    Plan plan = query.getPlan();
    long rows = sent.stream().mapToLong(each -> rowsIn(each.rows().getBatchesList())).sum();
    Merged merged = timed("merge", rows, done -> engine.merge(query, sent, done));
    List<Batch> inbox = new ArrayList<>();
    List<Bundle> dealt = LocalPact.value(done -> engine.split(query, merged.rows(), LAYOUT, done));
    LongSummaryStatistics sizes =
        dealt.stream().mapToLong(block -> rowsIn(block.getBatchesList())).summaryStatistics();
    System.out.printf(
        " | seal %5d kB, skew %4.1f",
        merged.rows().getSerializedSize() / 1000, sizes.getMax() / sizes.getAverage());
    Bundle largest =
        Collections.max(dealt, Comparator.comparingLong(block -> rowsIn(block.getBatchesList())));
    deliver(
        plan,
        Boolean.getBoolean("hottest") ? Collections.nCopies(dealt.size(), largest) : dealt,
        inbox,
        true);
    for (int number = 1; number < plan.getStagesCount(); number++) {
      int stage = number;
      List<Integer> reads = plan.getStages(stage).getReadsList();
      List<Batch> read =
          inbox.stream().filter(batch -> reads.contains(batch.getExchange())).toList();
      List<Bundle> blocks = List.of(Batches.bundle(read));
      if (stage < plan.getStagesCount() - 1) {
        deliver(
            plan,
            timed("stage", rowsIn(read), done -> engine.reduce(query, stage, blocks, LAYOUT, done)),
            inbox,
            !plan.getStages(stage).getSingle());
      } else {
        ByteString _ = timed("last", rowsIn(read), done -> engine.finish(query, blocks, done));
      }
    }
  }

  /** Adds what the first partition would get, from one sender or from 64 like it. */
  private static void deliver(Plan plan, List<Bundle> blocks, List<Batch> inbox, boolean fromAll) {
    for (int sender = 0; sender < (fromAll ? blocks.size() : 1); sender++) {
      blocks.get(sender).getBatchesList().stream()
          .filter(batch -> isHashed(plan, batch))
          .forEach(inbox::add);
      blocks.getFirst().getBatchesList().stream()
          .filter(batch -> !isHashed(plan, batch))
          .forEach(inbox::add);
    }
  }

  private static boolean isHashed(Plan plan, Batch batch) {
    return plan.getExchanges(batch.getExchange()).getDistribution() == Exchange.Distribution.HASH;
  }

  private <T> T timed(String name, long rows, Consumer<Consumer<Computed<T>>> step) {
    long nanos = cpuNanos();
    long garbage = THREADS.getTotalThreadAllocatedBytes();
    long fallbacks = fallbacks();
    T value = LocalPact.value(step);
    System.out.printf(
        " | %s %5dk %5d ms %4d MB%s",
        name,
        rows / 1000,
        (cpuNanos() - nanos) / 1_000_000,
        (THREADS.getTotalThreadAllocatedBytes() - garbage) >> 20,
        fallbacks() > fallbacks ? " FELL BACK " + (fallbacks() - fallbacks) : "");
    return value;
  }

  private long fallbacks() {
    return Arrays.stream(Fallback.Reason.values()).mapToLong(engine.planCounts()::fallbacks).sum();
  }

  private static long cpuNanos() {
    return Arrays.stream(THREADS.getThreadCpuTime(THREADS.getAllThreadIds())).sum();
  }

  private static long rowsIn(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::getRows).sum();
  }
}
