package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Sort;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;
import org.muster.engine.rows.Fallback;

/**
 * Drops the rows that are sure to be beyond a sort's limit, before DuckDB sorts the rest.
 *
 * @param needsOrder false at a site, whose rows are sent in no order, unless some are to be skipped
 */
record TopN(Sort sort, boolean needsOrder) implements Operator {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Sort sort = step.relation().getSort();
    if (!step.input().inMemory() || !InMemoryEngine.canFindLeading(sort, step.types())) {
      return Optional.empty();
    }
    TopN topN = new TopN(sort, planner.site().isEmpty() || sort.getOffset() > 0);
    return Optional.of(
        topN.needsOrder
            ? step.with(topN)
            : step.computedBy(topN, Pipeline.outline(step.input().types())));
  }

  @Override
  public String describe() {
    return needsOrder ? "sort, after a top-N in memory" : "top-N";
  }

  @Override
  public StepResult run(Step step, PlanExecutor executor) {
    StepResult all = executor.resultOf(step.input());
    InMemoryEngine engine = executor.engine();
    Optional<Pipeline.Held> leading =
        all.pipeline().flatMap(rows -> executor.attempt(() -> engine.leading(rows, sort)));
    List<StepResult> unsorted =
        List.of(leading.map(held -> executor.ofRows(held.types(), held.rows())).orElse(all));
    if (leading.isEmpty() || needsOrder) {
      return executor.inDuckDb(() -> StepResult.over(step.relation(), unsorted));
    }
    return executor.inMemory(
        step.relation(),
        unsorted,
        rows -> {
          Fallback.unless(leading.get().count() <= sort.getLimit(), Fallback.Reason.TIES);
          return rows.getFirst();
        });
  }
}
