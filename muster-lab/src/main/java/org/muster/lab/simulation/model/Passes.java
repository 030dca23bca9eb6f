package org.muster.lab.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.query.CoveredSite;
import org.muster.lab.simulation.costs.CostTable;
import org.muster.lab.simulation.costs.CostTable.Role;

/** The passes of a model question, in the order in which they follow. The last has no hint. */
public final class Passes {
  private final List<ModelPlan> plans;

  Passes(List<ModelPlan> plans) {
    this.plans = plans;
  }

  static Passes of(CostTable.Question question) {
    List<ModelPlan> plans = new ArrayList<>();
    for (CostTable.Pass pass : question.passes()) {
      boolean isFollowed = plans.size() < question.passes().size() - 1;
      plans.add(ModelPlan.of(plans.size(), pass, pass.role() == Role.HINTED && isFollowed));
    }
    if (question.fallback() != null) {
      plans.add(ModelPlan.of(plans.size(), question.fallback(), false));
    }
    return new Passes(plans);
  }

  public Pass first() {
    return from(0);
  }

  /** What planning this pass costs its asking peer. */
  public double planMillis(Pass pass) {
    return of(pass.plan()).costs().planMillis();
  }

  /** The exact rows over these snapshots, of each pass whose rows a client may be given. */
  public Stream<Provenance> exactAnswers(String sql, List<CoveredSite> covered) {
    return plans.stream().filter(ModelPlan::mayAnswer).map(plan -> plan.exactAnswer(sql, covered));
  }

  ModelPlan of(Plan plan) {
    return plans.get(PlanSkeletons.passOf(plan));
  }

  ModelPlan plain() {
    return plans.getLast();
  }

  private Pass from(int number) {
    Plan plan = plans.get(number).plan();
    Pass.Plain plain = new Pass.Plain(plain().plan());
    return switch (plans.get(number).role()) {
      case PLAIN -> new Pass.Plain(plan);
      case SCOUT -> new Pass.Scout(plan, _ -> from(number + 1), plain);
      case HINTED -> new Pass.Hinted(plan, () -> from(number + 1), plain);
    };
  }
}
