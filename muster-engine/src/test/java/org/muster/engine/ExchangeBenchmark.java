package org.muster.engine;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.muster.core.execution.Submission;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.engine.duckdb.AddedFunctions;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.memory.Memory;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.Spools;
import org.muster.engine.run.Computation;
import org.muster.engine.run.SiteData;
import org.muster.sql.Planner;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.ShareOfLogs;
import org.muster.testkit.synthetic.SyntheticQuestion;

/**
 * Measures one aggregator's merge and one reducer's stages in a pact of 3,000 full-size sites. The
 * aggregator gets all of 47 sites' rows, and the reducer its share of every site's, from 64 cells.
 *
 * <p>Arguments: a folder, and the number of rounds. Making the contributions takes minutes, so they
 * are kept in the folder. Empty it when plans or the packing change.
 */
public final class ExchangeBenchmark {
  private static final int CELLS = 64;
  private static final int CELL_SITES = 47;
  private static final int MINUTES = 15;
  private static final Layout ONE = Layout.newBuilder().setPartitions(1).build();
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final List<SyntheticQuestion> QUESTIONS =
      List.of(
          new SyntheticQuestion.Flagship(60 * MINUTES, 40, false, 100),
          new SyntheticQuestion.Flagship(60 * MINUTES, 40, true, 100),
          new SyntheticQuestion.TopTalkers(60 * MINUTES, ShareOfLogs.PORT, 60),
          new SyntheticQuestion.HotJoin(60 * MINUTES, share(0, 1).attacker(), ShareOfLogs.PORT));

  private record Step(String name, List<Bundle> input, Callable<?> work) {}

  private final Path folder;
  private final Workspace workspace;

  private ExchangeBenchmark(Path folder) {
    this.folder = folder;
    workspace = new Workspace(folder.resolve("spill"), MemoryAccount.alone(230 << 20));
  }

  public static void main(String[] arguments) throws Exception {
    new ExchangeBenchmark(Files.createDirectories(Path.of(arguments[0])))
        .run(Integer.parseInt(arguments[1]));
  }

  private void run(int rounds) throws Exception {
    List<List<Bundle>> whole = contributions(0, 1);
    List<List<List<Bundle>>> shares =
        IntStream.range(0, CELLS).parallel().mapToObj(cell -> contributions(cell, CELLS)).toList();
    List<Step> steps = new ArrayList<>();
    for (int number = 0; number < QUESTIONS.size(); number++) {
      Plan plan = plan(QUESTIONS.get(number), 0);
      Computation computation = new Computation(plan, workspace, Spools.TEMPORARY);
      List<Bundle> cell = whole.get(number);
      List<Bundle> blocks = new ArrayList<>();
      for (List<List<Bundle>> share : shares) {
        blocks.add(computation.merge(share.get(number), Batches.Inspector.NONE));
        workspace.tidy();
      }
      String shape = QUESTIONS.get(number).shape().label();
      List<Submission> submissions =
          IntStream.range(0, CELL_SITES)
              .mapToObj(
                  site -> new Submission("site-%04d".formatted(site), "isp", "eu", cell.get(site)))
              .toList();
      steps.add(
          new Step(
              shape + ", merge",
              cell,
              () -> computation.merge(submissions).rows().getSerializedSize()));
      steps.add(
          new Step(
              shape + ", unchecked",
              cell,
              () -> computation.merge(cell, Batches.Inspector.NONE).getSerializedSize()));
      steps.add(new Step(shape + ", reduce", blocks, () -> reduce(plan, computation, blocks)));
    }
    measure(steps, rounds);
  }

  /** Gives a digest of the answer, which no change to the engine may alter. */
  private static int reduce(Plan plan, Computation computation, List<Bundle> blocks)
      throws SQLException {
    List<Bundle> inbox = new ArrayList<>(blocks);
    for (int stage = 1; stage < plan.getStagesCount() - 1; stage++) {
      inbox.addAll(computation.reduce(stage, inbox, ONE));
    }
    return computation.finish(inbox, 0).toStringUtf8().hashCode();
  }

  /** The steps take turns, so that the compiler sees them all, as it does in a peer. */
  private void measure(List<Step> steps, int rounds) throws Exception {
    long[][] nanos = new long[steps.size()][rounds];
    long[] allocated = new long[steps.size()];
    Object[] results = new Object[steps.size()];
    for (int round = 0; round < rounds; round++) {
      for (int step = 0; step < steps.size(); step++) {
        long bytes = THREADS.getCurrentThreadAllocatedBytes();
        long start = THREADS.getCurrentThreadCpuTime();
        results[step] = steps.get(step).work.call();
        workspace.tidy();
        nanos[step][round] = THREADS.getCurrentThreadCpuTime() - start;
        allocated[step] = THREADS.getCurrentThreadAllocatedBytes() - bytes;
      }
    }
    for (int step = 0; step < steps.size(); step++) {
      List<Bundle> input = steps.get(step).input;
      long rows =
          input.stream().flatMap(b -> b.getBatchesList().stream()).mapToLong(Batch::getRows).sum();
      long first = nanos[step][0];
      Arrays.sort(nanos[step]);
      long median = nanos[step][rounds / 2];
      System.out.printf(
          "%-32s %,10d rows %,7d kB in; %6.1f ms (first %6.1f), %5.1f ns a row, %4d MB allocated; %s%n",
          steps.get(step).name,
          rows,
          input.stream().mapToLong(Bundle::getSerializedSize).sum() / 1000,
          median / 1e6,
          first / 1e6,
          (double) median / rows,
          allocated[step] >> 20,
          results[step]);
    }
  }

  /** For each question, what each of a cell's sites sends towards one of the reducers. */
  private List<List<Bundle>> contributions(int cell, int reducers) {
    Path file = folder.resolve("cell-" + cell + "-of-" + reducers);
    List<List<Bundle>> bundles = new ArrayList<>();
    QUESTIONS.forEach(_ -> bundles.add(new ArrayList<>()));
    try {
      if (!Files.exists(file)) {
        record(cell, reducers, file);
      }
      try (InputStream in = Files.newInputStream(file)) {
        for (int i = 0; i < CELL_SITES * QUESTIONS.size(); i++) {
          bundles.get(i % QUESTIONS.size()).add(Bundle.parseDelimitedFrom(in));
        }
      }
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
    return Lists.transform(bundles, List::copyOf);
  }

  /** One store plays each site in turn, an hour after the last. */
  private void record(int cell, int reducers, Path file) throws IOException, SQLException {
    Path scratch = Files.createTempDirectory(folder, "store");
    try (SiteStore store = SiteStore.open(scratch.resolve("store"), "all");
        Workspace own = new Workspace(scratch.resolve("spill"), MemoryAccount.alone(1 << 30));
        OutputStream out = Files.newOutputStream(scratch.resolve("bundles"))) {
      try (Snapshot snapshot = store.pin()) {
        AddedFunctions.register(snapshot.connection());
      }
      for (int hour = 0; hour < CELL_SITES; hour++) {
        int number = cell * CELL_SITES + hour;
        share(hour, reducers).store(number, store);
        Memory memory = new Memory(MemoryAccount.alone(1 << 30), Ticker.systemTicker());
        try (Snapshot snapshot = store.pin()) {
          SiteData site =
              new SiteData(
                  "site-%04d".formatted(number),
                  "isp",
                  "eu",
                  Pseudonyms.NONE,
                  store,
                  snapshot,
                  memory,
                  new ScanThreads(1),
                  false);
          for (SyntheticQuestion question : QUESTIONS) {
            new Computation(plan(question, hour), own, Spools.TEMPORARY)
                .contribute(site)
                .writeDelimitedTo(out);
            own.tidy();
          }
        }
      }
    }
    Files.move(scratch.resolve("bundles"), file);
    MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static ShareOfLogs share(int hour, int reducers) {
    return new ShareOfLogs(new LogDesign(1, 1, originMillis(hour), MINUTES), reducers);
  }

  private static Plan plan(SyntheticQuestion question, int hour) {
    return new Planner().plan(question.sql(), Instant.ofEpochMilli(originMillis(hour)));
  }

  private static long originMillis(int hour) {
    return 4_000_000_000_000L + hour * 3_600_000L;
  }
}
