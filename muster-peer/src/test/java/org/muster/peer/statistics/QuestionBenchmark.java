package org.muster.peer.statistics;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Query;
import org.muster.engine.LocalPact;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.Cost;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.explain.EngineChoice;
import org.muster.sql.explain.Explanation;
import org.muster.store.Snapshot;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Asks each question of a file on full-size two-way logs, without a network, and prints what the
 * mean site sent beside what several sites estimated from their own logs.
 *
 * <p>Arguments: a folder for the logs, which is kept for the next run; the number of sites; the
 * file, in which each question is a line that follows a line {@code -- NUMBER title}; and a pattern
 * for the numbers to ask. With {@code -Druns=N} each is also answered N times, for its CPU. With
 * {@code -Dexplain=true} it is only explained, which saves the runs, by an amount that was not
 * measured. That is off because the runs are the measurement. Turn it on to read plans. See
 * journal/estimating-costs.md.
 */
public final class QuestionBenchmark {
  private static final Instant NOW = Instant.ofEpochMilli(4_000_000_000_000L);
  private static final LogDesign LOGS =
      new LogDesign(1, 1, NOW.toEpochMilli(), 30, new LogDesign.TwoWay(0, 0));

  /** The median, the largest and the smallest of the first twelve sites. */
  private static final List<Integer> ASKERS = List.of(0, 4, 9);

  private final LocalPact pact;
  private final int sites;
  private final List<SiteStatistics> statistics = new ArrayList<>();

  private QuestionBenchmark(LocalPact pact, int sites) throws IOException, SQLException {
    this.pact = pact;
    this.sites = sites;
    IntStream.range(0, sites).parallel().forEach(this::load);
    for (int asker : ASKERS) {
      try (Snapshot snapshot = pact.store(asker % sites).pin()) {
        statistics.add(LogSampler.sample(snapshot, Pseudonyms.NONE, NOW));
      }
    }
    statistics.add(SiteStatistics.NONE);
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    int sites = Integer.parseInt(arguments[1]);
    try (LocalPact pact = new LocalPact(Path.of(arguments[0]), sites, 2L << 30)) {
      QuestionBenchmark benchmark = new QuestionBenchmark(pact, sites);
      System.out.println(
          "#\trows\tkB\testimated rows and kB: at the median, largest, smallest site, and without"
              + " logs\tms to estimate\tat 3,000 sites: wait, highest best case, burden\tCPU ms, digest");
      String number = "";
      for (String line : Files.readAllLines(Path.of(arguments[2]))) {
        if (line.startsWith("--")) {
          number = Splitter.on(' ').splitToList(line).get(1);
        } else if (number.matches(arguments[3])) {
          System.out.print(number);
          try {
            Plan plan = new Planner().plan(line, NOW);
            if (Boolean.getBoolean("explain")) {
              Explanation.of(
                      plan,
                      new CostEstimator(benchmark.statistics.getFirst(), 3000).estimate(plan, NOW),
                      benchmark.statistics.getFirst(),
                      EngineChoice.UNKNOWN)
                  .forEach(System.out::println);
            } else {
              benchmark.ask(plan);
            }
          } catch (QueryException | AssertionError failure) {
            System.out.print("\tfailed: " + failure.getMessage());
          }
          System.out.println();
        }
      }
    }
  }

  private void load(int site) {
    try {
      Feeder.start(pact.store(site), LOGS, "site-" + site).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void ask(Plan plan) {
    Query query = Query.newBuilder().setPlan(plan).build();
    List<Batch> sent =
        IntStream.range(0, sites)
            .mapToObj(site -> pact.contribute(site, query).getRows().getBundle())
            .flatMap(bundle -> bundle.getBatchesList().stream())
            .toList();
    System.out.printf(
        "\t%d\t%.1f",
        sent.stream().mapToLong(Batch::getRows).sum() / sites,
        sent.stream().map(Batch::getData).mapToLong(ByteString::size).sum() / 1e3 / sites);
    long start = System.nanoTime();
    for (SiteStatistics own : statistics) {
      Cost.Volume volume = new CostEstimator(own, sites).estimate(plan, NOW).perSite();
      System.out.printf("\t%.0f\t%.1f", volume.rows(), volume.bytes() / 1e3);
    }
    System.out.printf("\t%.1f", (System.nanoTime() - start) / 1e6 / statistics.size());
    Cost likely = new CostEstimator(statistics.getFirst(), 3000).estimate(plan, NOW);
    double worstBestCase =
        statistics.stream()
            .mapToDouble(own -> new CostEstimator(own, 3000).bestCase(plan, NOW).workSeconds())
            .max()
            .orElseThrow();
    System.out.printf(
        "\t%.1f\t%.1f\t%s", likely.waitSeconds(), worstBestCase, likely.slowest().burden());
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (int run = 0; run < Integer.getInteger("runs", 0); run++) {
      long before = system.getProcessCpuTime();
      int digest = pact.run(plan, 4).hashCode();
      System.out.printf("\t%d %08x", (system.getProcessCpuTime() - before) / 1_000_000, digest);
    }
  }
}
