package org.muster.engine.physical;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.engine.memory.Pipeline;

/**
 * What a step has given: a pipeline if its rows are in memory, and in any case a way for DuckDB to
 * get them.
 */
public final class StepResult {
  private final Optional<Pipeline> pipeline;
  private final Supplier<Relation> forDuckDb;
  private @Nullable Relation relation;

  StepResult(Optional<Pipeline> pipeline, Supplier<Relation> forDuckDb) {
    this.pipeline = pipeline;
    this.forDuckDb = forDuckDb;
  }

  /** The relation with these results as its inputs, for DuckDB. */
  public static Relation over(Relation relation, List<StepResult> inputs) {
    return RelationTrees.withInputs(relation, inputs.stream().map(StepResult::forDuckDb).toList());
  }

  public Optional<Pipeline> pipeline() {
    return pipeline;
  }

  /**
   * One of the statement's {@link Inputs} if the pipeline can be run, and otherwise what computes
   * the rows.
   */
  public Relation forDuckDb() {
    if (relation == null) {
      relation = forDuckDb.get();
    }
    return relation;
  }
}
