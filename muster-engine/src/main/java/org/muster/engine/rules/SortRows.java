package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Sort;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.Sorting;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.Step;

/** A sort, a limit, or both. */
record SortRows(Sort sort) implements Operator.InMemory {
  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Sort sort = step.relation().getSort();
    return step.input().inMemory()
            && !step.types().isEmpty()
            && Math.min(sort.getOffset(), sort.getLimit()) >= 0
        ? Optional.of(step.computedBy(new SortRows(sort), Pipeline.outline(step.input().types())))
        : Optional.empty();
  }

  @Override
  public String describe() {
    return sort.getKeysCount() == 0 ? "limit" : sort.hasLimit() ? "top-N" : "sort";
  }

  @Override
  public Pipeline compute(List<Pipeline> inputs, InMemoryEngine engine) {
    return Sorting.run(inputs.getFirst(), sort, engine.resources());
  }
}
