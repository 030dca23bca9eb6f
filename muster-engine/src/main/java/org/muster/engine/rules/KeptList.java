package org.muster.engine.rules;

import java.util.Optional;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.QueryLists;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;
import org.muster.engine.rows.RowSink;

/**
 * Rows that depend on nothing but an attached list. They are computed once for all queries, unless
 * they are too large to keep.
 */
record KeptList(Operator maker) implements Operator {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    return QueryLists.canKeep(step.relation())
        ? Optional.of(
            step.computedBy(new KeptList(step.operator()), Pipeline.outline(step.types())))
        : Optional.empty();
  }

  @Override
  public String describe() {
    return "kept rows of a list";
  }

  @Override
  public StepResult run(Step step, PlanExecutor executor) {
    return executor
        .place()
        .lists()
        .rows(step.relation(), executor.place(), sink -> make(step, executor, sink))
        .map(rows -> executor.ofRows(step.types(), new SharedRows(rows)))
        .orElseGet(() -> maker.run(step, executor));
  }

  /** Computes the rows anew. */
  void make(Step step, PlanExecutor executor, RowSink sink) {
    executor.runApart(step.with(maker), step.types(), sink);
  }

  @Override
  public boolean mayLoseRows() {
    return false;
  }
}
