package org.muster.engine.rules;

import java.util.Optional;
import org.muster.core.plan.Sort;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;

/** Drops the rows that are beyond a sort's limit, before any column but its keys is read. */
record TopN(Sort sort) implements Operator.Pruner {
  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Sort sort = step.relation().getSort();
    return step.input().inMemory() && InMemoryEngine.canFindLeading(sort, step.types())
        ? Optional.of(step.over(step.input().prunedBy(new TopN(sort))))
        : Optional.empty();
  }

  @Override
  public String describe() {
    return "prune to the first rows";
  }

  @Override
  public Optional<Pipeline> prune(Pipeline rows, PlanExecutor executor) {
    return Optional.of(Pipeline.of(executor.engine().leading(rows, sort)));
  }
}
