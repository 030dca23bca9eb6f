package org.muster.peer.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.muster.core.execution.Computed;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.engine.LocalEngine;
import org.muster.engine.SiteProfile;
import org.muster.engine.Workers;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.packing.Batches;
import org.muster.runtime.loop.EventLoops;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.passes.PassPlanner;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.questions.ShapeMix;
import org.muster.testkit.synthetic.BatchText;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * Times one full-size site's own stage on the hunt, shape by shape. The questions are planned as in
 * a pact of 3,000. The logs' clock moves as if seven came a second, and ingest keeps up with it.
 * {@code bench/site} runs it with a small peer's options.
 *
 * <p>Arguments: {@code median}, {@code largest} or {@code flooded}; the number of questions; a
 * pattern for the shapes to ask; and, in place of the hunt's shapes, a file of others. {@code
 * -Dseed} picks the questions, and {@code -Dgiant=true} plans them to spare the flooded site.
 * {@code -Deach=true} also prints each pass, with a hash of its rows by which two builds can be
 * compared. It is off because unpacking a flood's rows takes long. See
 * journal/grouping-by-ranges.md.
 */
public final class SiteBenchmark {
  private static final int FULL_SIZE = 3000;
  private static final long ORIGIN = 4_000_000_000_000L;
  private static final LogDesign LOGS =
      new LogDesign(1, 1, ORIGIN, 30, new LogDesign.TwoWay(1, 1_000_000), 0, false, true);
  private static final Map<String, Integer> SITES = Map.of("median", 0, "flooded", 1, "largest", 4);
  private static final List<String> GIANTS =
      Boolean.getBoolean("giant") ? List.of("site-0001") : List.of();
  private static final Layout LAYOUT = Layout.newBuilder().setPartitions(1).build();
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private enum Figure {
    QUESTIONS,
    /** Of the engine's threads, which leaves out the compilers and the collector. */
    CPU_MS,
    /** The part of that which was in native code, by sampling. */
    DUCKDB_MS,
    GC_MS,
    GARBAGE_MB,
    ROWS,
    KB
  }

  private static final class Bill {
    final Map<Figure, Double> sums = new EnumMap<>(Figure.class);
    final Multiset<String> fallbacks = TreeMultiset.create();

    void add(Figure figure, double amount) {
      sums.merge(figure, amount, Double::sum);
    }

    void add(Bill other) {
      other.sums.forEach(this::add);
      fallbacks.addAll(other.fallbacks);
    }

    double get(Figure figure) {
      return sums.getOrDefault(figure, 0.0);
    }
  }

  private final SiteLogs logs;
  private final SiteStore store;
  private final LocalEngine engine;
  private final CostEstimator estimator;
  private final Map<Long, Long> cpuNanos = new TreeMap<>();
  private long scoutedQuestions;

  private SiteBenchmark(
      SiteLogs logs, SiteStore store, LocalEngine engine, CostEstimator estimator) {
    this.logs = logs;
    this.store = store;
    this.engine = engine;
    this.estimator = estimator;
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    SiteLogs logs = LOGS.site(requireNonNull(SITES.get(arguments[0]), "no such site"));
    SiteProfile profile = profileOf(logs);
    String name = profile.site();
    HuntQuestions hunt = new HuntQuestions(LOGS, FULL_SIZE);
    List<Shape> shapes =
        arguments.length > 3
            ? hunt.shapesIn(Files.readString(Path.of(arguments[3])))
            : hunt.shapes();
    Path folder = Files.createTempDirectory("site-benchmark");
    try (EventLoops loops = new EventLoops(1);
        SiteStore store = SiteStore.open(folder.resolve(name), name);
        Workers workers = new Workers(2, 1, folder.resolve("spill"))) {
      Feeder.start(store, LOGS, name).close();
      LocalEngine engine = new LocalEngine(loops.newLoop(), workers, store, profile);
      new SiteBenchmark(logs, store, engine, askersEstimator(folder.resolve("asker")))
          .run(shapes, Integer.parseInt(arguments[1]), arguments[2]);
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static SiteProfile profileOf(SiteLogs logs) {
    String name = "site-%04d".formatted(logs.number());
    return new SiteProfile(
        name, "isp", "eu", new Pseudonyms(name.getBytes(UTF_8), logs.networks()));
  }

  /** The median site asks. */
  private static CostEstimator askersEstimator(Path folder) throws IOException, SQLException {
    SiteProfile asker = profileOf(LOGS.site(0));
    try (SiteStore store = SiteStore.open(folder, asker.site())) {
      Feeder.start(store, LOGS, asker.site()).close();
      try (Snapshot snapshot = store.pin()) {
        return new CostEstimator(
            LogSampler.sample(snapshot, asker.pseudonyms(), Instant.ofEpochMilli(ORIGIN)),
            FULL_SIZE);
      }
    }
  }

  private void run(List<Shape> shapes, int questions, String pattern) throws IOException {
    ShapeMix mix = new ShapeMix(shapes, Long.getLong("seed", 1));
    Map<String, Bill> bills = new TreeMap<>();
    List<Double> millis = new ArrayList<>();
    // The first quarter only warms the machine up.
    for (int number = -questions / 3; number < questions; number++) {
      Instant now = Instant.ofEpochMilli(ORIGIN + (number + questions / 3) * 1000L / 7);
      if (number == 0) {
        bills.clear();
        millis.clear();
      }
      ingest(now, bills.computeIfAbsent("(copying new batches)", _ -> new Bill()));
      BenchQuestion question = mix.get();
      String shape = question.questionClass().label() + "/" + question.shapeName();
      if (shape.matches(pattern)) {
        Bill bill = ask(shape, question.sql(), now);
        bills.computeIfAbsent(shape, _ -> new Bill()).add(bill);
        millis.add(bill.get(Figure.CPU_MS));
      }
    }
    Bill whole = new Bill();
    System.out.printf("%11s", "mix ms");
    EnumSet.allOf(Figure.class).forEach(figure -> System.out.printf("%11s", figure));
    bills.entrySet().stream()
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().get(Figure.CPU_MS)))
        .forEach(entry -> print(entry.getKey(), entry.getValue(), questions));
    bills.values().forEach(whole::add);
    whole.sums.put(Figure.QUESTIONS, (double) millis.size());
    print("all", whole, questions);
    millis.sort(null);
    System.out.printf(
        "%nCPU ms: p50 %.1f, p99 %.1f%n",
        millis.get(millis.size() / 2), millis.get(millis.size() * 99 / 100));
  }

  private static void print(String name, Bill bill, int questions) {
    System.out.printf("%n%11.2f", bill.get(Figure.CPU_MS) / questions);
    for (Figure figure : Figure.values()) {
      double count = figure == Figure.QUESTIONS ? 1 : bill.get(Figure.QUESTIONS);
      System.out.printf("%11.1f", bill.get(figure) / count);
    }
    System.out.print("  " + name + "  " + (bill.fallbacks.isEmpty() ? "" : bill.fallbacks));
  }

  /** Stores the batches that are due. A small question then pays for bringing each to memory. */
  private void ingest(Instant now, Bill bill) throws IOException {
    for (var batch = logs.batch(store.head().sequence() + 1);
        logs.dueMillis(batch) <= now.toEpochMilli();
        batch = logs.batch(store.head().sequence() + 1)) {
      byte[] text = BatchText.csv(logs, batch).getBytes(UTF_8);
      store.appendCsv(batch.table(), new ByteArrayInputStream(text), null);
      String sql =
          "SELECT count(*) FROM %s WHERE ts >= now() - INTERVAL '5 seconds'"
              .formatted(batch.table());
      bill.add(Figure.QUESTIONS, 1);
      var _ = contribute(Query.newBuilder().setPlan(new Planner().plan(sql, now)).build(), bill);
    }
  }

  /** Proofs are taken to hold. */
  private Bill ask(String shape, String sql, Instant now) {
    Bill bill = new Bill();
    bill.add(Figure.QUESTIONS, 1);
    Pass pass =
        new Planner().firstPass(sql, now, estimator, PassPlanner.suiting(1).sparing(GIANTS));
    long series = pass instanceof Pass.Scout ? ++scoutedQuestions : 0;
    while (true) {
      Query query =
          Query.newBuilder()
              .setPlan(pass.plan())
              .setSeries(series)
              .setScout(pass instanceof Pass.Scout)
              .build();
      Bundle rows = contribute(query, bill);
      if (Boolean.getBoolean("each")) {
        System.out.printf(
            "PASS %s %.0f %016x %.2f %s%n",
            shape,
            bill.get(Figure.ROWS),
            hashOf(pass.plan(), rows),
            bill.get(Figure.CPU_MS),
            sql.replaceAll("\\s+", " "));
      }
      if (!(pass instanceof Pass.Scout scout)) {
        return bill;
      }
      pass = scout.next().apply(findings(query, rows));
    }
  }

  private List<Integer> findings(Query query, Bundle rows) {
    List<Bundle> blocks = new ArrayList<>(List.of(rows));
    for (int stage = 1; stage < query.getPlan().getStagesCount() - 1; stage++) {
      CompletableFuture<Computed<List<Bundle>>> reduced = new CompletableFuture<>();
      var _ = engine.reduce(query, stage, blocks, LAYOUT, reduced::complete);
      blocks.addAll(((Computed.Value<List<Bundle>>) reduced.join()).value());
    }
    CompletableFuture<Computed<ByteString>> finished = new CompletableFuture<>();
    var _ = engine.finish(query, blocks, finished::complete);
    return Pattern.compile("[0-9]+")
        .matcher(((Computed.Value<ByteString>) finished.join()).value().toStringUtf8())
        .results()
        .map(number -> Integer.valueOf(number.group()))
        .toList();
  }

  private Bundle contribute(Query query, Bill bill) {
    long[] workers =
        Arrays.stream(THREADS.getThreadInfo(THREADS.getAllThreadIds()))
            .filter(thread -> thread != null && thread.getThreadName().matches("(engine|scan).*"))
            .mapToLong(ThreadInfo::getThreadId)
            .toArray();
    Bill before = meters();
    CompletableFuture<Contribution> done = new CompletableFuture<>();
    var _ = engine.contribute(query, () -> {}, done::complete);
    int samples = 0;
    int inNative = 0;
    do {
      LockSupport.parkNanos(300_000);
      samples++;
      inNative +=
          Arrays.stream(THREADS.getThreadInfo(workers))
                  .anyMatch(thread -> thread != null && thread.isInNative())
              ? 1
              : 0;
    } while (!done.isDone());
    Bill spent = meters();
    before.sums.forEach((figure, amount) -> spent.add(figure, -amount));
    before.fallbacks.forEachEntry(spent.fallbacks::remove);
    spent.add(Figure.DUCKDB_MS, spent.get(Figure.CPU_MS) * inNative / samples);
    if (!done.join().hasRows()) {
      spent.fallbacks.add("FAILED " + done.join().getFailure());
    }
    Bundle rows = done.join().getRows().getBundle();
    rows.getBatchesList().forEach(batch -> spent.add(Figure.ROWS, (double) batch.getRows()));
    spent.add(Figure.KB, rows.getSerializedSize() / 1e3);
    bill.add(spent);
    return rows;
  }

  /**
   * All that has been spent so far, but by the thread that asks. Threads that ended still count.
   */
  private Bill meters() {
    for (long thread : THREADS.getAllThreadIds()) {
      if (thread != Thread.currentThread().threadId()) {
        cpuNanos.merge(thread, THREADS.getThreadCpuTime(thread), Math::max);
      }
    }
    Bill meters = new Bill();
    meters.add(Figure.CPU_MS, cpuNanos.values().stream().mapToLong(Long::longValue).sum() / 1e6);
    meters.add(
        Figure.GARBAGE_MB,
        (THREADS.getTotalThreadAllocatedBytes() - THREADS.getCurrentThreadAllocatedBytes()) / 1e6);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      meters.add(Figure.GC_MS, (double) collector.getCollectionTime());
    }
    for (Fallback.Reason reason : Fallback.Reason.values()) {
      meters.fallbacks.add(
          Ascii.toLowerCase(reason.name()), (int) engine.planCounts().fallbacks(reason));
    }
    return meters;
  }

  /** It depends on neither the rows' order nor their packing. */
  private static long hashOf(Plan plan, Bundle bundle) {
    long sum = 0;
    for (int exchange = 0; exchange < plan.getExchangesCount(); exchange++) {
      List<Field> fields = Field.of(plan.getExchanges(exchange).getTypesList());
      Iterator<Rows> pages = Batches.of(exchange, fields, List.of(bundle)).read();
      while (pages.hasNext()) {
        Rows page = pages.next();
        for (int row = 0; row < page.size(); row++) {
          long hash = exchange + 1L;
          for (Vector vector : page.vectors()) {
            hash = Long.rotateLeft((hash + hashOf(vector, row)) * 0x9E3779B97F4A7C15L, 29);
          }
          sum += hash * (hash | 1);
        }
      }
    }
    return sum;
  }

  private static long hashOf(Vector vector, int row) {
    if (vector.isNull(row)) {
      return Long.MIN_VALUE + 1;
    }
    return vector.field() == Field.VARCHAR ? vector.text(row).hashCode() : vector.values()[row];
  }
}
