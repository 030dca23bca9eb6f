package org.muster.lab.simulation.model;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.muster.core.plan.Plan;
import org.muster.core.query.CoveredSite;
import org.muster.lab.simulation.costs.CostTable;
import org.muster.lab.simulation.costs.CostTable.Cost;
import org.muster.lab.simulation.costs.CostTable.Role;

/**
 * One pass of a {@link ModelQuestion}: its stages and exchanges, and what they cost on one core.
 *
 * @param number its place among the question's passes
 * @param failsProof whether its last stage finds that the hint may have changed the answer
 * @param stages those after the first
 * @param plan what the peers see of it
 */
record ModelPlan(
    int number,
    Role role,
    boolean failsProof,
    Costs costs,
    List<? extends Flow> flows,
    List<CostTable.Stage> stages,
    Plan plan) {

  /** The costs that belong to no later stage. */
  record Costs(double planMillis, ToDoubleFunction<ModelSite> scanMillis, Cost merge, Cost split) {}

  static ModelPlan of(int number, CostTable.Pass pass, boolean failsProof) {
    List<MeasuredFlow> flows = pass.exchanges().stream().map(MeasuredFlow::new).toList();
    ToDoubleFunction<ModelSite> scan =
        site ->
            pass.scanMillis().at(site.size())
                + (site.isFlooded() ? pass.scanMillis().addedByAFlood() : 0);
    return new ModelPlan(
            0,
            Role.PLAIN,
            false,
            new Costs(pass.planMillis(), scan, pass.merge(), pass.split()),
            flows,
            pass.stages(),
            PlanSkeletons.of(flows, pass.stages(), pass.lookUp()).build())
        .asPass(number, pass.role(), failsProof);
  }

  /** The same work, in another place and role. */
  ModelPlan asPass(int place, Role part, boolean fails) {
    Plan marked = PlanSkeletons.asPass(plan, place, part == Role.HINTED);
    return new ModelPlan(place, part, fails, costs, flows, stages, marked);
  }

  boolean mayAnswer() {
    return role != Role.SCOUT && !failsProof;
  }

  CostTable.Stage stage(int stage) {
    return stages.get(stage - 1);
  }

  int lastStage() {
    return stages.size();
  }

  /**
   * What a site sends. It differs from pass to pass, so that rows of two passes cannot be mixed.
   */
  Provenance contribution(String sql, CoveredSite snapshot, int exchange) {
    return Provenance.of(number == 0 ? sql : sql + " pass " + number, snapshot, exchange);
  }

  /** The rows of an exact answer, worked out in one place with no dataflow. */
  Provenance exactAnswer(String sql, List<CoveredSite> covered) {
    return inputOf(lastStage(), sql, covered);
  }

  private Provenance inputOf(int stage, String sql, List<CoveredSite> covered) {
    Provenance sum = Provenance.NOTHING;
    for (int exchange : stage(stage).reads()) {
      int producer = flows.get(exchange).stage();
      if (producer > 0) {
        sum = sum.plus(inputOf(producer, sql, covered).through(exchange));
        continue;
      }
      for (CoveredSite site : covered) {
        sum = sum.plus(contribution(sql, site, exchange));
      }
    }
    return sum;
  }
}
