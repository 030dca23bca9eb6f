package org.muster.engine.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.Windows;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.Step;
import org.muster.engine.rows.ordering.SqlOrder;

/** Adds the values of window functions to each row. */
record WindowRows(Windows windows) implements Operator.InMemory {
  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Window window = step.relation().getWindow();
    if (window.getCallsList().stream().noneMatch(WindowTies::matter)) {
      return inMemory(step, window, List.of());
    }
    Optional<WindowCall> numbering = WindowTies.numbering(window);
    if (numbering.isEmpty()) {
      return Optional.of(withoutTies(step.input(), window.getCallsList()));
    }
    Step numbered = withoutTies(step.input(), List.of(numbering.get()));
    List<Expression> kept = new ArrayList<>(Expressions.columns(step.types().size() + 1));
    kept.remove(step.input().types().size());
    return Optional.of(planner.project(withoutTies(numbered, window.getCallsList()), kept));
  }

  private static Step withoutTies(Step input, List<WindowCall> calls) {
    Window window = Window.newBuilder().setInput(input.relation()).addAllCalls(calls).build();
    List<Integer> ties = IntStream.range(0, input.types().size()).boxed().toList();
    Step total =
        Step.inDuckDb(WindowTies.brokenBy(SqlOrder.ascending(ties), window), List.of(input));
    return inMemory(total, window, ties).orElse(total);
  }

  private static Optional<Step> inMemory(Step step, Window window, List<Integer> ties) {
    return step.input().inMemory()
        ? Windows.of(window, step.input().types(), ties)
            .map(windows -> step.computedBy(new WindowRows(windows), step.outline()))
        : Optional.empty();
  }

  @Override
  public String describe() {
    return "window";
  }

  @Override
  public Pipeline compute(List<Pipeline> inputs, InMemoryEngine engine) {
    return windows.run(inputs.getFirst(), engine);
  }
}
