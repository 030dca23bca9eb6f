package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.engine.memory.Grouping;
import org.muster.engine.memory.HeavyGroups;
import org.muster.engine.memory.Ranking;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;

/** An aggregate below a top-N, which groups only the rows that a sketch leaves in the running. */
record TopGroups(HashAggregate whole, Ranking ranking) implements Operator {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    return Optional.of(step.input())
        .filter(Step::inMemory)
        .flatMap(
            rows -> sketched(rows, () -> Ranking.of(step.relation().getSort(), rows.outline())))
        .map(step::over);
  }

  /**
   * A HAVING in between often leaves too few of the heavy groups, and the sketch is then wasted.
   */
  private static Optional<Step> sketched(Step step, Supplier<Optional<Ranking>> ranking) {
    if (step.operator() instanceof ProjectRows) {
      return sketched(step.input(), ranking).map(step::over);
    }
    return step.operator() instanceof HashAggregate whole && step.input().readsLogs()
        ? ranking
            .get()
            .filter(found -> HeavyGroups.suit(step.input().outline(), whole.grouping(), found))
            .map(found -> step.with(new TopGroups(whole, found)))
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
                .shortcut(() -> heavy.leaders(inputs.getFirst(), whole.grouping(), ranking))
                .map(groups -> Grouping.asTyped(groups, whole.types()))
                .orElseGet(() -> whole.compute(inputs, executor.engine())));
  }
}
