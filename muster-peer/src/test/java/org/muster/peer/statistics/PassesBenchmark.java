package org.muster.peer.statistics;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Query;
import org.muster.engine.LocalPact;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.ResultRows;
import org.muster.store.Snapshot;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Answers each question of a file in one pass and in two, alternately, on full-size two-way logs
 * and without a network. It prints what the mean site sent, and the processor time for each site.
 *
 * <p>The arguments are those of {@link QuestionBenchmark}. Each round moves the window a little.
 */
public final class PassesBenchmark {
  private static final Instant NOW = Instant.ofEpochMilli(4_000_000_000_000L);
  private static final LogDesign LOGS =
      new LogDesign(1, 1, NOW.toEpochMilli(), 30, new LogDesign.TwoWay(0, 0));
  private static final PassPlanner EAGER = new PassPlanner(Margins.STANDARD, 0, 0);
  private static final int ROUNDS = Integer.getInteger("runs", 9);

  private final LocalPact pact;
  private final int sites;
  private final CostEstimator estimator;

  /** What the passes of one answer took together. */
  private static final class Bill {
    int passes;
    long rows;
    long bytes;
    long nanos;
    String answer = "";
  }

  private PassesBenchmark(LocalPact pact, int sites) throws IOException, SQLException {
    this.pact = pact;
    this.sites = sites;
    for (int site = 0; site < sites; site++) {
      Feeder.start(pact.store(site), LOGS, "site-" + site).close();
    }
    try (Snapshot snapshot = pact.store(0).pin()) {
      estimator = new CostEstimator(LogSampler.sample(snapshot, Pseudonyms.NONE, NOW), sites);
    }
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    int sites = Integer.parseInt(arguments[1]);
    try (LocalPact pact = new LocalPact(Path.of(arguments[0]), sites, 3L << 30)) {
      PassesBenchmark benchmark = new PassesBenchmark(pact, sites);
      String number = "";
      for (String line : Files.readAllLines(Path.of(arguments[2]))) {
        if (line.startsWith("--")) {
          number = Splitter.on(' ').splitToList(line).get(1);
        } else if (number.matches(arguments[3])) {
          System.out.println(number + "\t" + benchmark.compare(line));
        }
      }
    }
  }

  private String compare(String sql) {
    List<Bill> plain = new ArrayList<>();
    List<Bill> hinted = new ArrayList<>();
    boolean same = true;
    for (int round = 0; round < ROUNDS; round++) {
      plain.add(answer(sql, NOW.minusSeconds(20L * round), PassPlanner.NEVER));
      hinted.add(answer(sql, NOW.minusSeconds(20L * round + 10), EAGER));
      same &= round > 0 || answer(sql, NOW, EAGER).answer.equals(plain.getFirst().answer);
    }
    return describe(plain) + "\t" + describe(hinted) + (same ? "" : "\tthe rows differ");
  }

  /** The first third of the rounds only warm the machine up. */
  private String describe(List<Bill> bills) {
    List<Long> nanos = bills.stream().skip(ROUNDS / 3).map(bill -> bill.nanos).sorted().toList();
    Bill last = bills.getLast();
    return "%d passes, %d rows, %.1f kB, %.1f ms (%.1f to %.1f)"
        .formatted(
            last.passes,
            last.rows / sites,
            last.bytes / 1e3 / sites,
            nanos.get(nanos.size() / 2) / 1e6 / sites,
            nanos.getFirst() / 1e6 / sites,
            nanos.getLast() / 1e6 / sites);
  }

  private Bill answer(String sql, Instant asOf, PassPlanner passes) {
    Bill bill = new Bill();
    Pass pass = new Planner().firstPass(sql, asOf, estimator, passes);
    while (true) {
      try {
        ResultRows rows = ResultRows.parse(List.of(), run(pass.plan(), bill));
        if (!(pass instanceof Pass.Scout scout)) {
          bill.answer = rows.sorted().lines().toString();
          return bill;
        }
        pass = scout.next().apply(rows.rows().stream().map(row -> row.getFirst().asInt()).toList());
      } catch (QueryException failure) {
        if (!(pass instanceof Pass.Hinted hinted)) {
          throw failure;
        }
        pass = hinted.retry().get();
      }
    }
  }

  private String run(Plan plan, Bill bill) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long before = system.getProcessCpuTime();
    try {
      return pact.run(plan, 1);
    } finally {
      bill.nanos += system.getProcessCpuTime() - before;
      bill.passes++;
      Query query = Query.newBuilder().setPlan(plan).build();
      for (int site = 0; site < sites; site++) {
        for (Batch batch : pact.contribute(site, query).getRows().getBundle().getBatchesList()) {
          bill.rows += batch.getRows();
          bill.bytes += batch.getData().size();
        }
      }
    }
  }
}
