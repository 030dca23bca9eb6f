package org.muster.engine;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.engine.duckdb.AddedFunctions;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.memory.Memory;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.Spools;
import org.muster.engine.run.Computation;
import org.muster.engine.run.SiteData;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.passes.PassPlanner;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.ShapeMix;
import org.muster.testkit.synthetic.Batch;
import org.muster.testkit.synthetic.BatchText;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.QuestionKind;
import org.muster.testkit.synthetic.QuestionMix;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * Measures the CPU of each of the engine's steps for one cell, on one thread, with no network.
 * Seven questions come in each second of a simulated clock, while the sites go on ingesting.
 *
 * <p>Arguments: scale, sites, questions, megabytes of rows on the heap (0 leaves all to DuckDB).
 * The questions are the hunt's, over masked logs of both directions. {@code -Dattack=true} asks the
 * attack's instead, {@code -Dshapes=REGEX} only some shapes, and {@code -Dflood=N} floods the
 * second site from so many sources. {@code -DsitesOnly=true} leaves out the later steps, and {@code
 * -Dpasses=true} plans several passes where a pact of 3,000 would. With 47 sites, the later stages
 * get about as many rows and batches as one reducer of a pact of 3,000 does.
 *
 * <p>The three switches only choose what is measured, so no gain was measured for them. They are
 * off so that runs can be compared. Turn one on to study that load or step. See
 * journal/halving-the-engine.md.
 *
 * <p>Site 0 is of the median size, and {@code -DfirstSite=4} starts with one of the largest. A peer
 * of the hunt has 273 megabytes for rows.
 */
@SuppressWarnings("EnumOrdinal") // Indexes an array of totals.
public final class EngineBenchmark {
  private static final long ORIGIN_MILLIS = 4_000_000_000_000L;
  private static final int FIRST_SITE = Integer.getInteger("firstSite", 0);
  private static final Layout ONE = Layout.newBuilder().setPartitions(1).build();
  private static final Layout MANY = Layout.newBuilder().setPartitions(64).build();

  private enum Figure {
    SITE_MS,
    FIRST_SITE_MS,
    LARGEST_SITE_MS,
    SITE_BYTES,
    SITE_ROWS,
    MERGE_MS,
    SPLIT_MS,
    SEAL_BYTES,
    LATER_STAGES_MS,
    QUESTIONS
  }

  private final LogDesign scenario;
  private final List<SiteStore> stores;
  private final List<Pseudonyms> pseudonyms;
  private final Memory memory;
  private final Workspace workspace;
  private final Map<String, double[]> totals = new TreeMap<>();
  private double[] figures = {};

  private EngineBenchmark(LogDesign scenario, int sites, long memoryBytes, Path directory) {
    this.scenario = scenario;
    pseudonyms = IntStream.range(0, sites).mapToObj(this::pseudonymsOf).toList();
    memory = new Memory(MemoryAccount.alone(memoryBytes), Ticker.systemTicker());
    workspace =
        new Workspace(
            directory.resolve("spill"),
            MemoryAccount.alone(1024L * (int) (memoryBytes * 2 / 3 / 1024)));
    stores = IntStream.range(0, sites).parallel().mapToObj(site -> load(site, directory)).toList();
  }

  public static void main(String[] arguments) throws Exception {
    LogDesign scenario =
        new LogDesign(
            1,
            Double.parseDouble(arguments[0]),
            ORIGIN_MILLIS,
            30,
            new LogDesign.TwoWay(1, Integer.getInteger("flood", 0)));
    Path directory = Files.createTempDirectory("engine-benchmark");
    try {
      new EngineBenchmark(
              scenario,
              Integer.parseInt(arguments[1]),
              Long.parseLong(arguments[3]) << 20,
              directory)
          .run(Integer.parseInt(arguments[2]));
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private Pseudonyms pseudonymsOf(int site) {
    return new Pseudonyms(
        name(site).getBytes(StandardCharsets.UTF_8), scenario.site(FIRST_SITE + site).networks());
  }

  private SiteStore load(int site, Path directory) {
    try {
      SiteStore store = SiteStore.open(directory.resolve(name(site)), name(site));
      Feeder.start(store, scenario, name(site)).close();
      try (Snapshot snapshot = store.pin()) {
        AddedFunctions.register(snapshot.connection());
      }
      return store;
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void run(int questions) throws Exception {
    Supplier<? extends BenchQuestion> mix =
        Boolean.getBoolean("attack")
            ? new QuestionMix(scenario, 3000, QuestionKind.ofAttack(), 1)
            : new ShapeMix(new HuntQuestions(scenario, 3000).shapes(), Long.getLong("seed", 1));
    Planner planner = new Planner();
    long started = processMillis();
    long warm = started;
    for (int number = 0; number < questions; number++) {
      if (number == questions / 3) {
        totals.clear();
        warm = processMillis();
      }
      long now = ORIGIN_MILLIS + number * 1000L / 7;
      IntStream.range(0, stores.size()).forEach(site -> ingest(site, now));
      BenchQuestion question = mix.get();
      String shape = question.questionClass().label() + "/" + question.shapeName();
      if (shape.matches(System.getProperty("shapes", ".*"))) {
        figures = totals.computeIfAbsent(shape, _ -> new double[Figure.values().length]);
        add(Figure.QUESTIONS, 1);
        try {
          PassPlanner passes =
              Boolean.getBoolean("passes") ? PassPlanner.suiting(1) : PassPlanner.NEVER;
          ask(
              planner.firstPass(
                  question.sql(), Instant.ofEpochMilli(now), CostEstimator.TYPICAL, passes));
        } catch (QueryException failure) {
          System.out.println(shape + " failed: " + failure.getMessage());
        }
        workspace.tidy();
      }
    }
    System.out.printf("%-52s", "mean, after a warm-up");
    Arrays.stream(Figure.values()).forEach(figure -> System.out.printf("%16s", figure));
    Map<String, double[]> classes = new TreeMap<>();
    totals.forEach(
        (shape, sums) -> {
          for (String name : List.of(shape.substring(0, shape.indexOf('/')), "whole mix")) {
            double[] all = classes.computeIfAbsent(name, _ -> new double[sums.length]);
            Arrays.setAll(all, figure -> all[figure] + sums[figure]);
          }
        });
    totals.forEach(EngineBenchmark::print);
    classes.forEach(EngineBenchmark::print);
    System.out.printf("%nMB of rows in memory: %d%n", memory.copiedBytes() >> 20);
    System.out.printf(
        "ms of the whole process: %d in the warm-up, %d after%n",
        warm - started, processMillis() - warm);
    ManagementFactory.getGarbageCollectorMXBeans()
        .forEach(
            collector ->
                System.out.printf(
                    "ms of pauses by %s: %d%n",
                    collector.getName(), collector.getCollectionTime()));
    stores.forEach(SiteStore::close);
  }

  private static void print(String name, double[] sums) {
    double questions = sums[Figure.QUESTIONS.ordinal()];
    System.out.printf("%n%-52s", name);
    Arrays.stream(sums)
        .limit(sums.length - 1)
        .forEach(sum -> System.out.printf("%16.2f", sum / questions));
    System.out.printf("%16.0f", questions);
  }

  private void ingest(int site, long now) {
    SiteLogs logs = scenario.site(FIRST_SITE + site);
    SiteStore store = stores.get(site);
    Batch batch = logs.batch(store.head().sequence() + 1);
    try {
      if (logs.dueMillis(batch) <= now) {
        store.appendCsv(
            batch.table(),
            new ByteArrayInputStream(BatchText.csv(logs, batch).getBytes(StandardCharsets.UTF_8)),
            null);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void ask(Pass pass) throws Exception {
    try {
      String rows = ask(pass.plan()).toStringUtf8();
      if (pass instanceof Pass.Scout scout) {
        ask(
            scout
                .next()
                .apply(
                    Splitter.onPattern("[^0-9]")
                        .omitEmptyStrings()
                        .splitToStream(rows)
                        .map(Integer::valueOf)
                        .toList()));
      }
    } catch (QueryException failure) {
      if (!(pass instanceof Pass.Hinted hinted)) {
        throw failure;
      }
      ask(hinted.retry().get());
    }
  }

  private ByteString ask(Plan plan) throws Exception {
    workspace.tidy();
    Computation computation = new Computation(plan, workspace, Spools.TEMPORARY);
    List<Bundle> contributions = new ArrayList<>();
    int largest =
        IntStream.range(0, stores.size())
            .boxed()
            .max(Comparator.comparingDouble(site -> SiteLogs.size(FIRST_SITE + site)))
            .orElseThrow();
    for (int site = 0; site < stores.size(); site++) {
      long start = cpuNanos();
      Bundle bundle;
      try (Snapshot snapshot = stores.get(site).pin()) {
        bundle =
            computation.contribute(
                new SiteData(
                    name(site),
                    "isp",
                    "eu",
                    pseudonyms.get(site),
                    stores.get(site),
                    snapshot,
                    memory,
                    new ScanThreads(1),
                    false));
      }
      double millis = (cpuNanos() - start) / 1e6;
      add(Figure.SITE_MS, millis / stores.size());
      add(Figure.FIRST_SITE_MS, site == 0 ? millis : 0);
      add(Figure.LARGEST_SITE_MS, site == largest ? millis : 0);
      add(Figure.SITE_BYTES, (double) bundle.getSerializedSize() / stores.size());
      bundle
          .getBatchesList()
          .forEach(batch -> add(Figure.SITE_ROWS, (double) batch.getRows() / stores.size()));
      contributions.add(bundle);
    }

    if (Boolean.getBoolean("sitesOnly")) {
      return ByteString.EMPTY;
    }
    Bundle seal =
        timed(Figure.MERGE_MS, () -> computation.merge(contributions, Batches.Inspector.NONE));
    add(Figure.SEAL_BYTES, seal.getSerializedSize());
    List<Bundle> blocks = new ArrayList<>(List.of(seal));
    timed(Figure.SPLIT_MS, () -> computation.split(seal, MANY));
    for (int stage = 1; stage < plan.getStagesCount() - 1; stage++) {
      int number = stage;
      blocks.addAll(timed(Figure.LATER_STAGES_MS, () -> computation.reduce(number, blocks, ONE)));
    }
    return timed(Figure.LATER_STAGES_MS, () -> computation.finish(blocks, 0));
  }

  private <T> T timed(Figure figure, Callable<T> step) throws Exception {
    long start = cpuNanos();
    T result = step.call();
    add(figure, (cpuNanos() - start) / 1e6);
    return result;
  }

  private void add(Figure figure, double amount) {
    figures[figure.ordinal()] += amount;
  }

  /** Includes the compilers, the collector, planning and ingest. */
  private static long processMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static String name(int site) {
    return "site-%04d".formatted(FIRST_SITE + site);
  }
}
