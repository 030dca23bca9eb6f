package org.muster.engine.run;

import java.util.List;
import java.util.stream.Stream;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.engine.rows.operators.Combiner;

/**
 * Chooses the engine for each relation of a plan. The in-memory engine takes every relation that it
 * can compute and whose inputs it has computed, and DuckDB takes the rest.
 *
 * <p>The choice depends on the plan alone. At run time a peer still gives a relation to DuckDB if
 * its rows are older than those in memory, or would not fit there.
 */
public final class PhysicalPlanner {
  /** The engines that run a stage. */
  public enum Engines {
    IN_MEMORY,
    IN_MEMORY_THEN_DUCKDB
  }

  private final Plan plan;
  private final List<Relation> shared;

  private PhysicalPlanner(Plan plan, int stage) {
    this.plan = plan;
    shared = plan.getStages(stage).getSharedList();
  }

  /** The engines that run this stage of a plan that has been checked. */
  public static Engines enginesOf(Plan plan, int stage) {
    Stream<Relation> outputs =
        stage == plan.getStagesCount() - 1
            ? Stream.of(plan.getResult())
            : plan.getExchangesList().stream()
                .filter(exchange -> exchange.getStage() == stage)
                .map(Exchange::getSource);
    return outputs.allMatch(new PhysicalPlanner(plan, stage)::isInMemory)
        ? Engines.IN_MEMORY
        : Engines.IN_MEMORY_THEN_DUCKDB;
  }

  private boolean isInMemory(Relation relation) {
    Relation input = relation.getAggregate().getInput();
    return switch (relation.getKindCase()) {
      case SHARED -> isInMemory(shared.get(relation.getShared()));
      case AGGREGATE ->
          input.hasReceive()
              ? Combiner.of(
                      relation.getAggregate(), plan.getExchanges(input.getReceive()).getTypesList())
                  .isPresent()
              : ScanAggregate.match(relation).isPresent();
      case PROJECT ->
          relation.getProject().getExpressionsList().stream().noneMatch(Expression::hasCall)
              && isInMemory(relation.getProject().getInput());
      case UNION -> RelationTrees.inputs(relation).stream().allMatch(this::isInMemory);
      default -> false;
    };
  }
}
