package org.muster.lab.simulation.model;

import static org.muster.core.plan.Exchange.Distribution.BROADCAST;
import static org.muster.core.plan.Exchange.Distribution.GATHER;
import static org.muster.core.plan.Exchange.Distribution.HASH;
import static org.muster.lab.simulation.model.ModelExchange.fromSites;
import static org.muster.lab.simulation.model.ModelExchange.fromStage;

import java.util.List;
import java.util.Locale;
import org.muster.core.plan.Plan;
import org.muster.lab.simulation.costs.CostTable;
import org.muster.lab.simulation.costs.CostTable.Cost;
import org.muster.lab.simulation.costs.CostTable.Role;

/**
 * A kind of question: its stages and exchanges, and what they cost at full size. The first six are
 * the attack load's, with sizes and times measured on the real engine. The rest exist to give the
 * dataflow other plans to get wrong.
 */
@SuppressWarnings("ImmutableEnumChecker") // Its passes never change.
public enum Shape implements ModelQuestion {
  FLAGSHIP(
      20,
      6,
      List.of(
          fromSites(HASH, 4, new Volume(4_500, 15_500, 0), 80_000),
          fromSites(HASH, 6, new Volume(1_500, 1_400, 0), 36_000),
          fromStage(1, GATHER, 16, 0.0002)),
      List.of(everywhere(0, 1), once(2))),
  FLAGSHIP_ANY_BLOCKLIST(
      20,
      5,
      List.of(
          fromSites(HASH, 6, new Volume(4_500, 15_500, 0), 80_000),
          fromSites(HASH, 4, new Volume(16_000, 2_000, 0), 36_000).sameAtEverySite(),
          fromSites(BROADCAST, 4, new Volume(1_150, 0, 0), 2_300).sameAtEverySite(),
          fromStage(1, GATHER, 16, 0.0002)),
      List.of(everywhere(0, 1, 2), once(3))),
  TOP_TALKERS(
      15,
      4,
      List.of(
          fromSites(HASH, 7, new Volume(1_500, 5_000, 0), 50_000),
          fromStage(1, GATHER, 16, 0.0003)),
      List.of(everywhere(0), once(1))),
  HISTOGRAM(15, 4, List.of(fromSites(GATHER, 24, new Volume(40, 0, 0), 120)), List.of(once(0))),
  LOOKUP(20, 1, List.of(fromSites(GATHER, 40, new Volume(0, 1, 0), 0)), List.of(once(0))),
  /** One address on both sides, so each site sends a few rows. */
  HOT_JOIN(
      10,
      4,
      List.of(
          fromSites(HASH, 24, new Volume(0, 1, 0), 0),
          fromSites(HASH, 24, new Volume(0, 4, 0), 0),
          fromStage(1, GATHER, 24, 0.001)),
      List.of(everywhere(0, 1), once(2))),
  /** A join that cannot be merged first, where three keys carry 30% of the larger side. */
  SKEWED_JOIN(
      0,
      10,
      List.of(
          fromSites(HASH, 12, new Volume(0, 7_000, 3_000), 0),
          fromSites(HASH, 12, new Volume(0, 500, 3), 0),
          fromStage(1, GATHER, 24, 0.0001)),
      List.of(everywhere(0, 1), once(2))),
  /** A global figure fed back to every partition; the last stage reads from the sites too. */
  FEEDBACK(
      0,
      10,
      List.of(
          fromSites(GATHER, 16, new Volume(1, 0, 0), 1),
          fromSites(HASH, 8, new Volume(4_500, 15_500, 0), 80_000),
          fromSites(BROADCAST, 8, new Volume(10, 0, 0), 100),
          fromStage(1, BROADCAST, 16, 1),
          fromStage(2, GATHER, 16, 0.0003)),
      List.of(once(0), everywhere(1, 2, 3), once(0, 4))),
  /** The reducers rehash their rows among themselves, as for a second grouping by another key. */
  REGROUPED(
      0,
      6,
      List.of(
          fromSites(HASH, 4, new Volume(4_500, 15_500, 0), 80_000),
          fromStage(1, HASH, 16, 0.001),
          fromStage(2, GATHER, 16, 0.2)),
      List.of(everywhere(0), everywhere(1), once(2))),
  /** The same after a join with every site's blocklist. */
  REGROUPED_ANY_BLOCKLIST(
      0,
      5,
      List.of(
          fromSites(HASH, 6, new Volume(4_500, 15_500, 0), 80_000),
          fromSites(HASH, 4, new Volume(16_000, 2_000, 0), 36_000).sameAtEverySite(),
          fromStage(1, HASH, 16, 0.001),
          fromStage(2, GATHER, 16, 0.2)),
      List.of(everywhere(0, 1), everywhere(2), once(3))),
  /** Uses an operator whose meaning differs between an older plan version and this one. */
  CHANGED_OPERATOR(
      0,
      4,
      List.of(
          fromSites(HASH, 7, new Volume(1_500, 5_000, 0), 50_000),
          fromStage(1, GATHER, 16, 0.0003)),
      List.of(everywhere(0), once(1))),
  /** Fails at every site whose sequence is odd, as a division by zero might. */
  DIVISION_BY_ZERO(0, 2, List.of(fromSites(GATHER, 8, new Volume(1, 0, 0), 1)), List.of(once(0)));

  private final int percent;
  private final Passes passes;

  Shape(int percent, double scanMillis, List<ModelExchange> flows, List<CostTable.Stage> stages) {
    this.percent = percent;
    Plan.Builder plan =
        PlanSkeletons.of(flows, stages, name().equals("LOOKUP") || name().equals("HOT_JOIN"));
    switch (name()) {
      case "CHANGED_OPERATOR" -> plan.getStagesBuilder(0).addShared(PlanSkeletons.reversal());
      case "SKEWED_JOIN" -> plan.getExchangesBuilder(0).setSpreadAgainst(1);
      case "DIVISION_BY_ZERO" -> plan.getStagesBuilder(0).addShared(PlanSkeletons.division());
      default -> {}
    }
    var costs =
        new ModelPlan.Costs(
            0,
            site -> Rates.JOB_MILLIS + scanMillis * site.scannedSize(),
            Rates.ROWS,
            Rates.DEALING);
    passes =
        new Passes(
            List.of(new ModelPlan(0, Role.PLAIN, false, costs, flows, stages, plan.build())));
  }

  @Override
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  @Override
  public Passes passes() {
    return passes;
  }

  /** Its share of the attack load. */
  public int percent() {
    return percent;
  }

  public Plan plan() {
    return passes.plain().plan();
  }

  /** Whether this is the shape of a query with that text. */
  boolean isOf(String sql) {
    return sql.startsWith(name());
  }

  private static CostTable.Stage everywhere(Integer... reads) {
    return new CostTable.Stage(false, List.of(reads), Rates.ROWS);
  }

  private static CostTable.Stage once(Integer... reads) {
    return new CostTable.Stage(true, List.of(reads), Rates.ROWS);
  }

  /** What the engine's steps cost in every shape. */
  static final class Rates {
    static final double JOB_MILLIS = 1;
    static final Cost ROWS = new Cost(JOB_MILLIS, 75);

    /** It is so small because a large merge is dealt as it is made. */
    static final Cost DEALING = new Cost(JOB_MILLIS, 2);

    private Rates() {}
  }
}
