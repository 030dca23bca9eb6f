package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Sort;
import org.muster.engine.memory.Grouping;
import org.muster.engine.memory.HeavyGroups;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;

/** An aggregate below a top-N, which groups only the rows that a sketch leaves in the running. */
record TopGroups(HashAggregate whole, Sort sort) implements Operator {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Sort sort = step.relation().getSort();
    Step groups = step.input();
    return groups.operator() instanceof HashAggregate whole
            && HeavyGroups.suit(groups.input().outline(), whole.grouping(), sort)
        ? Optional.of(step.over(groups.with(new TopGroups(whole, sort))))
        : Optional.empty();
  }

  @Override
  public String describe() {
    return "hash aggregate of the heaviest groups";
  }

  @Override
  public StepResult run(Step step, PlanExecutor executor) {
    HeavyGroups heavy = new HeavyGroups(executor.engine(), executor.place());
    return executor.inMemory(
        step.relation(),
        List.of(executor.resultOf(step.input())),
        inputs ->
            executor
                .shortcut(() -> heavy.leaders(inputs.getFirst(), whole.grouping(), sort))
                .map(groups -> Grouping.asTyped(groups, whole.types()))
                .orElseGet(() -> whole.compute(inputs, executor.engine())));
  }
}
