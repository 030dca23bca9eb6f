package org.muster.lab.simulation.costs;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.muster.core.execution.Computed;
import org.muster.core.plan.Pass;
import org.muster.lab.simulation.costs.CostTable.Role;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.ShapeMix;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.QuestionKind;
import org.muster.testkit.synthetic.QuestionMix;

/**
 * Measures a {@link CostTable}. It plans each question as a peer in a pact of 3,000 would, and runs
 * its passes on the real engines of one cell.
 */
public final class CostMeter {
  /** The benchmark's two loads. */
  public enum Load {
    HUNT,
    ATTACK
  }

  private static final int PACT_SIZE = 3_000;
  private static final int FLOODED_SITES = 3;
  private static final int FLOOD_SOURCES = 1_000_000;
  private static final int HISTORY_MINUTES = 30;
  private static final long SEED = 1;

  /** It lies in the future, so that no further batch falls due. */
  private static final Instant NOW = Instant.ofEpochMilli(4_000_000_000_000L);

  /** Takes about the same hints for one cell as the standard planner does for thousands. */
  private static final PassPlanner KEEN = new PassPlanner(Margins.STANDARD, 10_000, 0.15);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ObjectMapper JSON = new ObjectMapper();

  private final MeasuredCell cell;

  private CostMeter(MeasuredCell cell) {
    this.cell = cell;
  }

  /**
   * Measures so many of the load's questions, after half as many that warm the code up.
   *
   * @param folder for the logs, which a later run of the same load and scale can use again
   * @param sites a multiple of six
   * @param scale of the logs; 1 is full size
   */
  public static CostTable measure(Load load, Path folder, int sites, double scale, int questions)
      throws IOException, SQLException {
    var floods = new LogDesign.TwoWay(FLOODED_SITES, (int) (scale * FLOOD_SOURCES));
    var logs =
        new LogDesign(
            SEED, scale, NOW.toEpochMilli(), HISTORY_MINUTES, load == Load.HUNT ? floods : null);
    // Thresholds such as "more than 40 sites" are scaled to the cell, or no row would pass them.
    Supplier<? extends BenchQuestion> mix =
        load == Load.HUNT
            ? new ShapeMix(new HuntQuestions(logs, sites).shapes(), SEED)
            : new QuestionMix(logs, sites, QuestionKind.ofAttack(), SEED);
    try (MeasuredCell cell = new MeasuredCell(folder, logs, sites)) {
      return new CostMeter(cell).measure(mix, questions);
    }
  }

  private CostTable measure(Supplier<? extends BenchQuestion> mix, int questions)
      throws IOException, SQLException {
    List<SiteStatistics> askers = new ArrayList<>();
    for (int site = 0; site < cell.sites(); site++) {
      askers.add(cell.statistics(site, NOW));
    }
    // The first ones load the rows and have the code compiled.
    int warmUp = questions / 2;
    List<CostTable.Question> measured = new ArrayList<>();
    for (int number = 0; number < warmUp + questions; number++) {
      measured.add(measure(mix.get(), askers.get(number % askers.size())));
    }
    return new CostTable(measured.subList(warmUp, measured.size()));
  }

  private CostTable.Question measure(BenchQuestion question, SiteStatistics own)
      throws IOException {
    long start = THREADS.getCurrentThreadCpuTime();
    Pass first = plan(question, new CostEstimator(own, PACT_SIZE), PassPlanner.suiting(1));
    double planMillis = (THREADS.getCurrentThreadCpuTime() - start) / 1e6;
    // A scout's threshold is shared out among the sites, so it must be planned for those here.
    if (first instanceof Pass.Scout
        && plan(question, new CostEstimator(own, cell.sites()), KEEN) instanceof Pass.Scout here) {
      first = here;
    }
    return new CostTable.Question(
        question.shapeName(),
        question.questionClass(),
        passesFrom(first, planMillis),
        first instanceof Pass.Scout scout ? passesFrom(scout.plain(), 0).getFirst() : null);
  }

  private static Pass plan(BenchQuestion question, CostEstimator estimator, PassPlanner passes) {
    return new Planner().firstPass(question.sql(), NOW, estimator, passes);
  }

  private List<CostTable.Pass> passesFrom(Pass pass, double planMillis) throws IOException {
    PassMeter meter = new PassMeter(cell, pass.plan());
    List<CostTable.Pass> passes = new ArrayList<>(List.of(meter.costs(roleOf(pass), planMillis)));
    long start = THREADS.getCurrentThreadCpuTime();
    Pass next =
        switch (meter.result()) {
          case Computed.Value<ByteString>(ByteString rows) ->
              pass instanceof Pass.Scout scout ? scout.next().apply(findings(rows)) : null;
          case Computed.QueryFault<ByteString> fault
              when pass instanceof Pass.Hinted hinted && fault.cause().getUnproved() ->
              hinted.retry().get();
          default -> throw new IllegalStateException("A question failed: " + meter.result());
        };
    if (next != null) {
      passes.addAll(passesFrom(next, (THREADS.getCurrentThreadCpuTime() - start) / 1e6));
    }
    return passes;
  }

  private static List<Integer> findings(ByteString rows) throws IOException {
    return JSON.readTree(rows.newInput()).valueStream().map(row -> row.path(0).asInt()).toList();
  }

  private static Role roleOf(Pass pass) {
    return switch (pass) {
      case Pass.Plain _ -> Role.PLAIN;
      case Pass.Scout _ -> Role.SCOUT;
      case Pass.Hinted _ -> Role.HINTED;
    };
  }
}
