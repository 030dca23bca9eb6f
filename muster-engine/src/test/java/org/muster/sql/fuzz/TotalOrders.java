package org.muster.sql.fuzz;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.engine.physical.SiteRow;
import org.muster.engine.rules.PhysicalPlanner;

/**
 * Makes a plan's sorts break their ties by every column, so that only one result is right.
 *
 * @param firstStage earlier stages are changed only where they have a LIMIT with no order at all
 */
record TotalOrders(Plan plan, int firstStage) {
  static Plan fromStage(int first, Plan plan) {
    return new TotalOrders(plan, first).rewritten();
  }

  private Plan rewritten() {
    Plan.Builder total = plan.toBuilder();
    int last = plan.getStagesCount() - 1;
    for (int stage = 0; stage <= last; stage++) {
      total.getStagesBuilder(stage).clearShared();
      for (Relation shared : plan.getStages(stage).getSharedList()) {
        total.getStagesBuilder(stage).addShared(of(shared, stage));
      }
    }
    for (Exchange.Builder exchange : total.getExchangesBuilderList()) {
      exchange.setSource(of(exchange.getSource(), exchange.getStage()));
      if (exchange.hasMerge()) {
        exchange.setMerge(of(exchange.getMerge(), last));
      }
    }
    return total.setResult(of(plan.getResult(), last)).build();
  }

  private Relation of(Relation relation, int stage) {
    Relation.Builder total =
        RelationTrees.mapInputs(relation, input -> of(input, stage)).toBuilder();
    if (relation.hasSort() && (stage >= firstStage || relation.getSort().getKeysCount() == 0)) {
      Optional<SiteRow> site = Optional.of(new SiteRow("", "", "")).filter(_ -> stage == 0);
      int columns =
          PhysicalPlanner.plan(plan, site, plan.getStages(stage).getSharedList(), List.of(relation))
              .outputs()
              .getFirst()
              .types()
              .size();
      for (int column = 0; column < columns; column++) {
        total.getSortBuilder().addKeysBuilder().setColumn(column);
      }
    }
    return total.build();
  }
}
