package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Type;
import org.muster.engine.memory.Grouping;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.Step;

/** Groups rows by their keys, or by the codes of those. */
record HashAggregate(Grouping grouping, List<Type> types) implements Operator.InMemory {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Step input = step.input();
    return Grouping.of(step.relation().getAggregate(), input.types())
        .filter(grouping -> input.inMemory() && input.outline().supports(grouping.columns()))
        .map(
            grouping ->
                step.computedBy(
                    new HashAggregate(grouping, step.types()),
                    Grouping.asTyped(Pipeline.outline(grouping.resultTypes()), step.types())));
  }

  @Override
  public String describe() {
    return "hash aggregate";
  }

  @Override
  public Pipeline compute(List<Pipeline> inputs, InMemoryEngine engine) {
    return Grouping.asTyped(engine.aggregate(inputs.getFirst(), grouping), types);
  }
}
