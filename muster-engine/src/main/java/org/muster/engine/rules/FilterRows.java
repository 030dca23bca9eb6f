package org.muster.engine.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;
import org.muster.engine.physical.Trees;
import org.muster.engine.rows.Fallback;

/** Adds conditions to a pipeline. If only some conjuncts have kernels, DuckDB tests the rest. */
record FilterRows(Pipeline expected, List<Expression> conditions, Pipeline result)
    implements Operator.InMemory {

  private record InPart(FilterRows first, List<Expression> rest) implements Operator {
    @Override
    public String describe() {
      return "filter, begun in memory";
    }

    @Override
    public StepResult run(Step step, PlanExecutor executor) {
      StepResult fewer = first.run(step, executor);
      return fewer.pipeline().isEmpty()
          ? fewer
          : executor.inDuckDb(() -> Trees.filter(fewer.forDuckDb(), rest));
    }
  }

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    if (!step.input().inMemory()) {
      return Optional.empty();
    }
    Pipeline input = step.input().outline();
    List<Expression> conjuncts =
        Expressions.conjuncts(planner.named(step.relation().getFilter().getCondition()));
    Optional<Pipeline> outline = input.filterIfSupported(conjuncts);
    if (outline.isPresent()) {
      return Optional.of(
          step.computedBy(new FilterRows(input, conjuncts, outline.get()), outline.get()));
    }
    List<Expression> supported = new ArrayList<>();
    List<Expression> rest = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      (input.supportsCondition(conjunct) ? supported : rest).add(conjunct);
    }
    FilterRows first = new FilterRows(input, supported, input.filter(supported));
    return Optional.of(step.with(new InPart(first, rest)));
  }

  @Override
  public String describe() {
    return "filter";
  }

  @Override
  public Pipeline compute(List<Pipeline> inputs, InMemoryEngine engine) {
    Pipeline input = inputs.getFirst();
    if (input.isLike(expected)) {
      return input.filterLike(expected, result);
    }
    // A join may have left its input's expressions in place, where the outline has plain columns.

    return input
        .filterIfSupported(conditions)
        .orElseThrow(() -> new Fallback(Fallback.Reason.EXPRESSION));
  }
}
