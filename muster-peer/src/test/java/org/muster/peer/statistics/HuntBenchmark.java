package org.muster.peer.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.muster.core.execution.Submission;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.engine.LocalPact;
import org.muster.engine.SiteProfile;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rules.PhysicalPlanner;
import org.muster.peer.policy.AnnouncedRows;
import org.muster.peer.policy.Charges;
import org.muster.peer.policy.Resource;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.explain.TooExpensive;
import org.muster.sql.lists.Attachments;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.ResultRows;
import org.muster.store.Snapshot;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.ShapeMix;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Plans the hunt's questions as a peer in a pact of 3,000 would, and runs the plans on a few
 * full-size masked sites without a network. For each shape it prints what one question costs, and
 * what the shape adds to the mean question of the mix.
 *
 * <p>Arguments: a folder for the logs, which is kept for the next run; the number of sites; the
 * number of questions; a pattern for the shapes to ask; and, in place of the hunt's shapes, a file
 * of others. With {@code -Dexplain=true} the questions are only explained, and with {@code
 * -Deach=true} each has a row of its own. {@code -DownHosts=false} plans as if no site masked its
 * hosts. The first two only change the report, so no gain was measured for them. They are off to
 * keep it short and complete. Turn one on to study a single shape. See journal/hunt.md.
 */
public final class HuntBenchmark {
  private static final int FULL_SIZE = 3000;
  private static final Instant NOW = Instant.ofEpochMilli(4_000_000_000_000L);
  private static final LogDesign LOGS =
      new LogDesign(1, 1, NOW.toEpochMilli(), 30, new LogDesign.TwoWay(0, 0));
  private static final List<String> KINDS = List.of("hospital", "university", "isp");
  private static final List<String> REGIONS = List.of("eu", "us", "asia", "africa");
  private static final Layout LAYOUT = Layout.newBuilder().setPartitions(1).build();
  private static final Duration DEADLINE = Duration.ofSeconds(20);

  /** Takes about the same hints for a few sites as the standard planner does for thousands. */
  private static final PassPlanner KEEN = new PassPlanner(Margins.STANDARD, 10_000, 0.15);

  /** The median, the largest and the smallest of the first twelve sites. */
  private static final List<Integer> ASKERS = List.of(0, 4, 9);

  private enum Figure {
    QUESTIONS,
    PASSES,
    ROWS,
    KB,
    SITE_MS,
    LATER_MS,
    /** The estimate for an idle pact of full size. */
    WAIT_S,
    /** What the asker is charged in {@code disclosed_rows}, and in {@code disclosed_bytes}. */
    SHOWN,
    SHOWN_B,
    ANNOUNCED,
    ANSWER
  }

  /** The sums over some questions, and the things that happened to any of them. */
  private static final class Bill {
    final Map<Figure, Double> sums = new EnumMap<>(Figure.class);
    final TreeSet<String> notes = new TreeSet<>();

    void add(Figure figure, double amount) {
      sums.merge(figure, amount, Double::sum);
    }

    double get(Figure figure) {
      return sums.getOrDefault(figure, 0.0);
    }

    double millis() {
      return get(Figure.SITE_MS) + get(Figure.LATER_MS);
    }
  }

  private final LocalPact pact;
  private final int sites;
  private final List<SiteStatistics> statistics = new ArrayList<>();

  private HuntBenchmark(LocalPact pact, int sites) throws IOException, SQLException {
    this.pact = pact;
    this.sites = sites;
    IntStream.range(0, sites).parallel().forEach(this::load);
    for (int asker : ASKERS) {
      try (Snapshot snapshot = pact.store(asker % sites).pin()) {
        SiteStatistics own = LogSampler.sample(snapshot, profile(asker % sites).pseudonyms(), NOW);
        boolean masks = !"false".equals(System.getProperty("ownHosts"));
        statistics.add(new SiteStatistics(own.samples(), masks));
      }
    }
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    int sites = Integer.parseInt(arguments[1]);
    List<SiteProfile> profiles =
        IntStream.range(0, sites).mapToObj(HuntBenchmark::profile).toList();
    HuntQuestions hunt = new HuntQuestions(LOGS, FULL_SIZE);
    ShapeMix mix =
        new ShapeMix(
            arguments.length > 4
                ? hunt.shapesIn(Files.readString(Path.of(arguments[4])))
                : hunt.shapes(),
            Long.getLong("seed", 1));
    try (LocalPact pact = new LocalPact(Path.of(arguments[0]), profiles, 6L << 30)) {
      new HuntBenchmark(pact, sites).run(mix, Integer.parseInt(arguments[2]), arguments[3]);
    }
  }

  static SiteProfile profile(int site) {
    String name = "site-%04d".formatted(site);
    return new SiteProfile(
        name,
        KINDS.get(site % KINDS.size()),
        REGIONS.get(site % REGIONS.size()),
        new Pseudonyms(name.getBytes(UTF_8), LOGS.site(site).networks()));
  }

  private void load(int site) {
    try {
      Feeder.start(pact.store(site), LOGS, "site-" + site).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void run(ShapeMix mix, int questions, String pattern) {
    Map<String, Bill> bills = new TreeMap<>();
    // The first quarter only warms the machine up.
    for (int number = -questions / 3; number < questions; number++) {
      BenchQuestion question = mix.get();
      String shape = question.questionClass().label() + "/" + question.shapeName();
      String row = Boolean.getBoolean("each") ? question.sql().replaceAll("\\s+", " ") : shape;
      SiteStatistics own = statistics.get(Math.floorMod(number, statistics.size()));
      if (shape.matches(pattern) && Boolean.getBoolean("explain")) {
        explain(question.sql(), own);
      } else if (shape.matches(pattern)) {
        ask(
            question.sql(),
            own,
            number < 0 ? new Bill() : bills.computeIfAbsent(row, _ -> new Bill()));
      }
    }
    Bill whole = new Bill();
    System.out.printf("%10s%10s", "mix ms", "mix kB");
    EnumSet.allOf(Figure.class).forEach(figure -> System.out.printf("%10s", figure));
    bills.entrySet().stream()
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().millis()))
        .forEach(entry -> print(entry.getKey(), entry.getValue(), questions));
    bills.values().forEach(bill -> bill.sums.forEach(whole::add));
    print("all", whole, questions);
    System.out.println();
  }

  private static void print(String name, Bill bill, int questions) {
    System.out.printf("%n%10.2f%10.2f", bill.millis() / questions, bill.get(Figure.KB) / questions);
    for (Figure figure : Figure.values()) {
      double count = figure == Figure.QUESTIONS ? 1 : bill.get(Figure.QUESTIONS);
      System.out.printf("%10.1f", bill.get(figure) / count);
    }
    System.out.print("  " + name + "  " + String.join(", ", bill.notes));
  }

  private Pass firstPass(String sql, CostEstimator estimator) {
    return new Planner(PhysicalPlanner::explain)
        .firstPass(sql, Attachments.none(), NOW, estimator, PassPlanner.suiting(1));
  }

  private void explain(String sql, SiteStatistics own) {
    System.out.println(sql);
    Plan listing = firstPass("EXPLAIN " + sql, new CostEstimator(own, FULL_SIZE)).plan();
    ResultRows.parse(List.of(), pact.run(listing, 1))
        .rows()
        .forEach(row -> System.out.println(row.getFirst().asText()));
  }

  private void ask(String sql, SiteStatistics own, Bill bill) {
    CostEstimator estimator = new CostEstimator(own, FULL_SIZE);
    Pass pass = firstPass(sql, estimator);
    // A threshold is shared out among the sites, so it must be planned for those that are here.
    if (pass instanceof Pass.Scout
        && new Planner().firstPass(sql, NOW, new CostEstimator(own, sites), KEEN)
            instanceof Pass.Scout forTheseSites) {
      pass = forTheseSites;
    }
    bill.add(Figure.QUESTIONS, 1);
    while (true) {
      try {
        String rows = answer(pass, estimator, bill);
        if (!(pass instanceof Pass.Scout scout)) {
          bill.add(Figure.ANSWER, ResultRows.parse(List.of(), rows).rows().size());
          return;
        }
        bill.notes.add("scout");
        List<Integer> findings =
            ResultRows.parse(List.of(), rows).rows().stream()
                .map(row -> row.getFirst().asInt())
                .toList();
        pass = scout.next().apply(findings);
      } catch (QueryException failure) {
        if (!(pass instanceof Pass.Hinted hinted) || !failure.reason().getUnproved()) {
          bill.notes.add(failure.getMessage());
          return;
        }
        bill.notes.add("failed proof");
        pass = hinted.retry().get();
      }
    }
  }

  private String answer(Pass pass, CostEstimator estimator, Bill bill) {
    Plan plan = pass.plan();
    Query.Builder building = Query.newBuilder().setPlan(plan);
    if (!(pass instanceof Pass.Scout)) {
      building.getTermsBuilder().setAnnouncedRows(AnnouncedRows.guess(plan, estimator, NOW));
    }
    Query query = building.build();
    bill.add(Figure.PASSES, 1);
    bill.add(Figure.ANNOUNCED, query.getTerms().getAnnouncedRows());
    bill.add(Figure.WAIT_S, estimator.estimate(plan, NOW).waitSeconds());
    if (TooExpensive.check(plan, NOW, estimator, DEADLINE).isPresent()) {
      bill.notes.add("TOO EXPENSIVE");
      return "[]";
    }
    if (!PhysicalPlanner.plan(plan, 0).inMemory()) {
      bill.notes.add("DuckDB at the sites");
    }
    long start = cpuNanos();
    List<Submission> cell =
        IntStream.range(0, sites).mapToObj(site -> pact.submission(site, query)).toList();
    long contributed = cpuNanos();
    bill.add(Figure.SITE_MS, (contributed - start) / 1e6 / sites);
    try {
      return pact.finish(
          query.toBuilder().clearTerms().build(), List.of(pact.merge(query, cell).rows()), LAYOUT);
    } finally {
      bill.add(Figure.LATER_MS, (cpuNanos() - contributed) / 1e6 / sites);
      cell.forEach(each -> charge(query, each.rows(), bill));
    }
  }

  private void charge(Query query, Bundle sent, Bill bill) {
    sent.getBatchesList().forEach(batch -> bill.add(Figure.ROWS, 1.0 * batch.getRows() / sites));
    bill.add(Figure.KB, sent.getSerializedSize() / 1e3 / sites);
    Map<Resource, Long> charges = Charges.of(query, sent);
    bill.add(Figure.SHOWN, 1.0 * charges.getOrDefault(Resource.DISCLOSED_ROWS, 0L) / sites);
    bill.add(Figure.SHOWN_B, 1.0 * charges.getOrDefault(Resource.DISCLOSED_BYTES, 0L) / sites);
    if (Charges.exceedLimitForOneQuestion(charges)) {
      bill.notes.removeIf(note -> note.startsWith("DECLINED"));
      bill.notes.add("DECLINED " + charges);
    }
  }

  /** Of the engine's threads, which leaves out the compilers and the collector. */
  private static long cpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }
}
