package org.muster.engine.physical;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.engine.memory.Pipeline;

/**
 * One node of a physical plan.
 *
 * @param relation what it computes, and so what DuckDB is given if the operator falls back. It is
 *     of no kind if the step only prunes its input
 * @param outline a pipeline that is never run, and tells the rules above what the result will be
 *     like
 * @param inMemory whether the result is expected in memory, rather than from DuckDB
 */
public record Step(
    Relation relation, List<Step> inputs, Operator operator, Pipeline outline, boolean inMemory) {
  public Step {
    inputs = List.copyOf(inputs);
  }

  public static Step inDuckDb(Relation relation, List<Step> inputs) {
    List<List<Type>> ofInputs = new ArrayList<>();
    for (int input = 0, count = inputs.size(); input < count; input++) {
      ofInputs.add(inputs.get(input).types());
    }
    List<Type> types = Trees.typesOf(relation, ofInputs);
    return new Step(
        relation,
        inputs,
        new Operator.InDuckDb(relation.getKindCase()),
        Pipeline.outline(types),
        false);
  }

  /** The same relation, computed in memory. */
  public Step computedBy(Operator other, Pipeline result) {
    return new Step(relation, inputs, other, result, true);
  }

  /** The same result, by another operator. */
  public Step with(Operator other) {
    return new Step(relation, inputs, other, outline, inMemory);
  }

  /** The same, with another first input. */
  public Step over(Step first) {
    List<Step> others = new ArrayList<>(inputs);
    others.set(0, first);
    return new Step(relation, others, operator, outline, inMemory);
  }

  /** A step above this one, which gives all of its rows that matter. */
  public Step prunedBy(Operator pruner) {
    return new Step(Relation.getDefaultInstance(), List.of(this), pruner, outline, inMemory);
  }

  public boolean onlyPrunes() {
    return relation.getKindCase() == Relation.KindCase.KIND_NOT_SET;
  }

  /**
   * Whether the result will still be rows of the site's copy in memory, which nothing has read yet.
   */
  public boolean readsLogs() {
    return inMemory && outline.readsLogs();
  }

  /** The first input. */
  public Step input() {
    return inputs.get(0);
  }

  public List<Type> types() {
    return outline.types();
  }
}
