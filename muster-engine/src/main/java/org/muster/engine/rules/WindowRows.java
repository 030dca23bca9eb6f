package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.Windows;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.Step;

/** Adds the values of window functions to each row. */
record WindowRows(Windows windows) implements Operator.InMemory {
  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    return step.input().inMemory()
        ? Windows.of(step.relation().getWindow(), step.input().types())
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
