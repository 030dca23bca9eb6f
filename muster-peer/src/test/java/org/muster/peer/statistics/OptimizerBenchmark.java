package org.muster.peer.statistics;

import static java.util.stream.Collectors.joining;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.muster.core.plan.Plan;
import org.muster.engine.LocalPact;
import org.muster.engine.SiteProfile;
import org.muster.sql.Planner;
import org.muster.store.Retention;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.DuckDbSettings;
import org.muster.store.database.StoreLimits;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.ShapeMix;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.Indicators;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.LongHistory;

/**
 * Shows what DuckDB's optimizers gain, on the hunt's shapes, on a week of compacted logs and on the
 * store's upkeep. The site keeps no rows in memory, so DuckDB computes everything.
 *
 * <p>Arguments: a folder for the logs, which is kept for the next run, and then lists of optimizers
 * with commas between their names. Each line of output has the list's number, a piece of work, its
 * milliseconds of CPU, and a hash of its result. See journal/listed-optimizers.md.
 */
public final class OptimizerBenchmark {
  private static final Instant NOW = Instant.ofEpochMilli(4_000_000_000_000L);
  private static final LogDesign RECENT =
      new LogDesign(1, 0.3, NOW.toEpochMilli(), 30, new LogDesign.TwoWay(0, 0));
  private static final LogDesign WEEK = RECENT.withLongHistory(0.1);
  private static final SiteProfile SITE = new SiteProfile("site-0000", "isp", "eu");
  private static final String TOTALS = "count(*), sum(bytes), min(ts), max(ts)";
  private static final int HUNT_QUESTIONS = 400;

  private final Indicators indicators = Indicators.of(WEEK);
  private final Map<String, Plan> plans = new LinkedHashMap<>();
  private int list;

  private OptimizerBenchmark() {
    ShapeMix mix = new ShapeMix(new HuntQuestions(RECENT, 3000).shapes(), 1);
    for (int number = 0; number < HUNT_QUESTIONS; number++) {
      BenchQuestion question = mix.get();
      plans.computeIfAbsent("hunt/" + question.shapeName(), _ -> plan(question.sql()));
    }
    addQuestionsOfAWeek();
  }

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    if (!Files.exists(folder.resolve(SITE.site()))) {
      LongHistory.write(WEEK, folder.resolve(SITE.site()), SITE.site());
    }
    OptimizerBenchmark benchmark = new OptimizerBenchmark();
    for (int list = 1; list < arguments.length; list++) {
      System.setProperty(DuckDbSettings.OTHER_OPTIMIZERS, arguments[list]);
      benchmark.list = list;
      benchmark.ask(folder);
      benchmark.keepUp(folder.resolve("upkeep"));
    }
  }

  private void addQuestionsOfAWeek() {
    String either = "(src_ip = '%1$s' OR dst_ip = '%1$s')";
    String rare = either.formatted(indicators.rareAddress());
    String busy = either.formatted(indicators.busiestAttacker());
    String listed =
        indicators.list().stream().map("('%s'::cidr)"::formatted).collect(joining(", "));
    String ports = IntStream.range(0, 300).mapToObj(n -> "" + 7 * n).collect(joining(", "));
    String day = "ts > now() - INTERVAL '1 day'";
    String totalsWhere = "SELECT " + TOTALS + " FROM flows WHERE ";
    String by =
        "SELECT %s, " + TOTALS + " FROM flows WHERE %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50";
    add("rare_address", by.formatted("dst_port", rare));
    add("busy_address", by.formatted("dst_port", busy));
    add("busy_totals", totalsWhere + busy);
    add(
        "sweep",
        "SELECT ip, %s FROM flows JOIN (VALUES %s) v (ip) ON src_ip <<= ip OR dst_ip <<= ip GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50"
            .formatted(TOTALS, listed));
    add("sources_of_a_day", by.formatted("src_ip", day));
    add("flags", by.formatted("tcp_flags", "true"));
    add("count", "SELECT count(*) FROM flows");
    add("one_port", totalsWhere + "src_port = 4444");
    add("huge_flows", totalsWhere + "bytes > 100000000");
    add("two_ports", totalsWhere + "src_port = 4444 OR dst_port = 4444");
    add("many_ports", totalsWhere + day + " AND src_port IN (" + ports + ")");
    add("text", totalsWhere + "direction = 'internal' AND src_port > 60000");
    add(
        "small_join_large",
        "SELECT count(*), max(f.ts - b.added_at) FROM blocklist b JOIN flows f ON f.site = b.site AND f.src_ip = b.network::inet");
    add(
        "exists_as_a_value",
        "SELECT EXISTS (SELECT FROM firewall w WHERE (w.site, w.src_ip) = (f.site, f.src_ip) AND w.%s), count(*) FROM flows f WHERE %s GROUP BY 1 ORDER BY 1"
            .formatted(day, day));
    add(
        "three_joins",
        "SELECT count(*), max(a.bytes + b.bytes) FROM flows a JOIN flows b USING (site, ts, src_ip) JOIN firewall w USING (site, ts, src_ip) WHERE a.%s"
            .formatted(day));
    add("latest", "SELECT ts, src_ip, bytes FROM flows ORDER BY 1 DESC, 2, 3 LIMIT 100");
    add("largest", "SELECT bytes, ts, src_ip FROM flows ORDER BY 1 DESC, 2, 3 LIMIT 100");
  }

  private void add(String name, String sql) {
    plans.put("week/" + name, plan(sql));
  }

  private static Plan plan(String sql) {
    return new Planner().plan(sql, NOW);
  }

  private void ask(Path folder) throws Exception {
    try (LocalPact pact = LocalPact.withoutRowsInMemory(folder, SITE, StoreLimits.DEFAULT)) {
      Feeder.start(pact.store(0), WEEK, SITE.site()).close();
      for (Map.Entry<String, Plan> each : plans.entrySet()) {
        time(each.getKey(), () -> pact.run(each.getValue(), 1));
      }
    }
  }

  private void keepUp(Path folder) throws Exception {
    try (SiteStore store = SiteStore.open(folder, SITE.site())) {
      Retention retention = new Retention(store, Duration.ofMinutes(5), OptionalLong.empty());
      time(
          "upkeep/append",
          () -> {
            Feeder.start(store, RECENT, SITE.site()).close();
            return store.head().sequence();
          });
      time(
          "upkeep/compact",
          () -> {
            SampleRows.compact(store, 10_000);
            return store.head().sequence();
          });
      time(
          "upkeep/withdraw",
          () -> {
            store.withdraw(Withdrawal.ofAddress(indicators.busiestAttacker()));
            store.withdraw(Withdrawal.ofBatches(List.of(3L)));
            return retention.freeRoom();
          });
      time(
          "upkeep/retain",
          () -> {
            retention.apply(NOW.toEpochMilli());
            return retention.freeRoom();
          });
    }
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void time(String name, Callable<Object> work) throws Exception {
    long start = cpuNanos();
    Object result = work.call();
    System.out.printf("%d %s %.1f %x%n", list, name, (cpuNanos() - start) / 1e6, result.hashCode());
  }

  /** Of the threads that run Java, which leaves out the compilers and the collector. */
  private static long cpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }
}
