package org.muster.peer.statistics;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.engine.LocalEngine;
import org.muster.engine.LocalPact;
import org.muster.engine.Workers;
import org.muster.engine.rows.QueryException;
import org.muster.runtime.loop.EventLoops;
import org.muster.store.SiteStore;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Times all that follows the sites' own stage, shape by shape, on a {@link RecordedCell}. Run it
 * with a peer's JVM options.
 *
 * <p>Arguments: the recording's folder; {@code flooded} or {@code calm}; the number of aggregators
 * that share the sites; the number of partitions; and a pattern for the shapes. {@code
 * -DcellBits=6} deals the merged rows as a pact of 64 cells does. {@code -Deach=true} also prints a
 * hash of each answer, by which two builds can be compared. It is off to keep the report short. See
 * journal/merging-kernels.md.
 */
public final class CellBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private enum Figure {
    PASSES,
    MERGE_MS,
    SPLIT_MS,
    REDUCE_MS,
    FINISH_MS,
    GARBAGE_MB,
    K_SENT,
    K_SEALED,
    SEALED_KB
  }

  private static final class Bill {
    final Map<Figure, Double> sums = new EnumMap<>(Figure.class);

    void add(Figure figure, double amount) {
      sums.merge(figure, amount, Double::sum);
    }

    double get(Figure figure) {
      return sums.getOrDefault(figure, 0.0);
    }

    double millis() {
      return EnumSet.range(Figure.MERGE_MS, Figure.FINISH_MS).stream().mapToDouble(this::get).sum();
    }
  }

  private final LocalEngine engine;
  private final Layout layout;
  private final Map<Long, Long> cpuNanos = new HashMap<>();
  private Bill bill = new Bill();

  private CellBenchmark(LocalEngine engine, int partitions) {
    this.engine = engine;
    layout = Layout.newBuilder().setPartitions(partitions).build();
  }

  public static void main(String[] arguments) throws IOException {
    RecordedCell cell = new RecordedCell(Path.of(arguments[0]));
    Path own = cell.folder().resolve("peer-" + ProcessHandle.current().pid());
    try (EventLoops loops = new EventLoops(1);
        SiteStore store = SiteStore.open(own, HuntBenchmark.profile(0).site());
        Workers workers = new Workers(2, 1, own.resolve("spill"))) {
      new CellBenchmark(
              new LocalEngine(loops.newLoop(), workers, store, HuntBenchmark.profile(0)),
              Integer.parseInt(arguments[3]))
          .run(cell, arguments[1].equals("flooded"), Integer.parseInt(arguments[2]), arguments[4]);
    }
  }

  private void run(RecordedCell cell, boolean flooded, int aggregators, String pattern)
      throws IOException {
    List<String> shapes = cell.shapes();
    int cellBits = Integer.getInteger("cellBits", Integer.numberOfTrailingZeros(aggregators));
    Map<String, Bill> bills = new TreeMap<>();
    // The first passes only warm the machine up.
    for (int number = -shapes.size() / 4; number < shapes.size(); number++) {
      int pass = Math.floorMod(number, shapes.size());
      if (shapes.get(pass).matches(pattern)) {
        List<List<Submission>> groups = lists(aggregators);
        for (int site = 0; site < RecordedCell.SITES; site++) {
          if (flooded || site != LogDesign.FIRST_FLOODED_SITE) {
            groups.get(site % aggregators).add(cell.submission(pass, site));
          }
        }
        bill = number < 0 ? new Bill() : bills.computeIfAbsent(shapes.get(pass), _ -> new Bill());
        String answer = answer(cell.query(pass).toBuilder().setCellBits(cellBits).build(), groups);
        if (number >= 0 && Boolean.getBoolean("each")) {
          System.out.println("PASS " + pass + " " + shapes.get(pass) + " " + answer);
        }
      }
    }
    Bill whole = new Bill();
    bills.values().forEach(each -> each.sums.forEach(whole::add));
    bills.put("all", whole);
    System.out.printf("%11s", "mix ms");
    EnumSet.allOf(Figure.class).forEach(figure -> System.out.printf("%11s", figure));
    bills.entrySet().stream()
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().millis()))
        .forEach(entry -> print(entry.getKey(), entry.getValue(), shapes.size()));
    System.out.println();
  }

  private static void print(String name, Bill bill, int passes) {
    System.out.printf("%n%11.2f", bill.millis() / passes);
    for (Figure figure : Figure.values()) {
      double count = figure == Figure.PASSES ? 1 : bill.get(Figure.PASSES);
      System.out.printf("%11.1f", bill.get(figure) / count);
    }
    System.out.print("  " + name);
  }

  private String answer(Query query, List<List<Submission>> groups) {
    bill.add(Figure.PASSES, 1);
    List<List<Bundle>> inboxes = lists(layout.getPartitions());
    for (List<Submission> group : groups) {
      Merged merged = timed(Figure.MERGE_MS, done -> engine.merge(query, group, done));
      group.forEach(each -> bill.add(Figure.K_SENT, thousandsOfRows(each.rows())));
      bill.add(Figure.K_SEALED, thousandsOfRows(merged.rows()));
      bill.add(Figure.SEALED_KB, merged.rows().getSerializedSize() / 1e3);
      LocalPact.deliver(
          timed(Figure.SPLIT_MS, done -> engine.split(query, merged.rows(), layout, done)),
          inboxes);
    }
    Plan plan = query.getPlan();
    for (int stage = 1; stage < plan.getStagesCount() - 1; stage++) {
      int number = stage;
      List<List<Bundle>> outputs = new ArrayList<>();
      for (List<Bundle> inbox :
          plan.getStages(stage).getSingle() ? inboxes.subList(0, 1) : inboxes) {
        outputs.add(
            timed(Figure.REDUCE_MS, done -> engine.reduce(query, number, inbox, layout, done)));
      }
      outputs.forEach(blocks -> LocalPact.deliver(blocks, inboxes));
    }
    try {
      ByteString rows =
          timed(Figure.FINISH_MS, done -> engine.finish(query, inboxes.getFirst(), done));
      return rows.size() + " bytes with hash " + rows.hashCode();
    } catch (QueryException failure) {
      // A hint from one site's findings is often not proved.
      return String.valueOf(failure.getMessage());
    }
  }

  private <T> T timed(Figure figure, Consumer<Consumer<Computed<T>>> step) {
    meter(figure, -1);
    try {
      return LocalPact.value(step);
    } finally {
      meter(figure, 1);
    }
  }

  /** Counts all that the engine's threads have spent so far, even those that have ended. */
  private void meter(Figure figure, int sign) {
    for (long thread : THREADS.getAllThreadIds()) {
      if (thread != Thread.currentThread().threadId()) {
        cpuNanos.merge(thread, THREADS.getThreadCpuTime(thread), Math::max);
      }
    }
    long allocated =
        THREADS.getTotalThreadAllocatedBytes() - THREADS.getCurrentThreadAllocatedBytes();
    bill.add(figure, sign * (cpuNanos.values().stream().mapToLong(Long::longValue).sum() / 1e6));
    bill.add(Figure.GARBAGE_MB, sign * (allocated / 1e6));
  }

  private static double thousandsOfRows(Bundle bundle) {
    return bundle.getBatchesList().stream().mapToLong(Batch::getRows).sum() / 1e3;
  }

  private static <T> List<List<T>> lists(int count) {
    return Stream.<List<T>>generate(ArrayList::new).limit(count).toList();
  }
}
