package org.muster.lab.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.muster.lab.simulation.costs.CostTable.Role;

/** Rankings that take several passes, for the scenarios that inject faults. */
@SuppressWarnings("ImmutableEnumChecker") // Its passes never change.
public enum ScoutedShape implements ModelQuestion {
  /** A scout, and a pass with its hint. */
  HINT_HOLDS(0, true),
  /** The first hint fails its proof, and a wider one holds. */
  HINT_IS_WIDENED(1, true),
  /** The hint fails its proof, and the plain plan answers. */
  HINT_IS_DROPPED(1, false);

  private final Passes passes;

  ScoutedShape(int failedProofs, boolean lastHintHolds) {
    ModelPlan ranking = Shape.TOP_TALKERS.passes().plain();
    List<ModelPlan> plans = new ArrayList<>();
    plans.add(Shape.HISTOGRAM.passes().plain().asPass(0, Role.SCOUT, false));
    for (int failed = 0; failed < failedProofs; failed++) {
      plans.add(ranking.asPass(plans.size(), Role.HINTED, true));
    }
    if (lastHintHolds) {
      plans.add(ranking.asPass(plans.size(), Role.HINTED, false));
    }
    plans.add(ranking.asPass(plans.size(), Role.PLAIN, false));
    passes = new Passes(plans);
  }

  @Override
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  @Override
  public Passes passes() {
    return passes;
  }
}
