package org.muster.engine.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.Step;
import org.muster.engine.rows.Fallback;

/** Gives a pipeline other outputs. */
record ProjectRows(Pipeline expected, List<Expression> outputs, Pipeline result)
    implements Operator.InMemory {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Pipeline input = step.input().outline();
    List<Expression> outputs = new ArrayList<>();
    for (Expression output : step.relation().getProject().getExpressionsList()) {
      outputs.add(planner.named(output));
    }
    Optional<Pipeline> outline =
        step.input().inMemory() && !outputs.isEmpty()
            ? input.projectIfSupported(outputs)
            : Optional.empty();
    return outline.map(result -> step.computedBy(new ProjectRows(input, outputs, result), result));
  }

  @Override
  public String describe() {
    return "project";
  }

  @Override
  public Pipeline compute(List<Pipeline> inputs, InMemoryEngine engine) {
    Pipeline input = inputs.getFirst();
    return input.isLike(expected)
        ? new Pipeline(input.source(), input.conditions(), result.outputs())
        : input
            .projectIfSupported(outputs)
            .orElseThrow(() -> new Fallback(Fallback.Reason.EXPRESSION));
  }
}
