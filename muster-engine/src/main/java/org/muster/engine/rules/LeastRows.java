package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Window;
import org.muster.engine.memory.expressions.Expressions;

/**
 * Says that a HAVING above will drop every group that has fewer than so many rows here. Such a
 * group's rows may as well be dropped first, provided that they all are.
 *
 * @param keys the columns that make the groups
 */
record LeastRows(long count, List<Integer> keys) {
  /** Too many groups seem to reach a smaller count, by sharing their bucket with another. */
  private static final int LEAST_WORTH_TESTING = 3;

  /** The demand on the input of an aggregate, by a filter on one of that aggregate's counts. */
  static Optional<LeastRows> of(Relation filter) {
    Aggregate aggregate = filter.getFilter().getInput().getAggregate();
    if (aggregate.getMeasuresCount() == 0) {
      return Optional.empty();
    }
    for (Expression condition : Expressions.conjuncts(filter.getFilter().getCondition())) {
      long count = leastCount(condition.getCall(), aggregate);
      if (count >= LEAST_WORTH_TESTING) {
        return Optional.of(new LeastRows(count, aggregate.getKeysList()));
      }
    }
    return Optional.empty();
  }

  /**
   * The same demand on the relation's input, if an aggregate or a window is still to come. None of
   * these relations gives a group more rows than it had, or mixes the rows of two.
   */
  Optional<LeastRows> below(Relation relation) {
    return switch (relation.getKindCase()) {
      case FILTER -> unlessPipeline(relation.getFilter().getInput());
      case PROJECT ->
          unlessPipeline(relation.getProject().getInput())
              .flatMap(_ -> through(relation.getProject().getExpressionsList()));
      case AGGREGATE ->
          through(relation.getAggregate().getKeysList().stream().map(Expressions::column).toList());
      case WINDOW -> Optional.of(this).filter(_ -> partitionsByKeys(relation.getWindow()));
      default -> Optional.empty();
    };
  }

  /** Filters and projections of the logs are done first, so that fewer rows are counted. */
  private Optional<LeastRows> unlessPipeline(Relation input) {
    return switch (input.getKindCase()) {
      case FILTER -> unlessPipeline(input.getFilter().getInput());
      case PROJECT -> unlessPipeline(input.getProject().getInput());
      case AGGREGATE, WINDOW -> Optional.of(this);
      default -> Optional.empty();
    };
  }

  private Optional<LeastRows> through(List<Expression> outputs) {
    return keys.stream()
            .allMatch(key -> key >= 0 && key < outputs.size() && outputs.get(key).hasColumn())
        ? Optional.of(
            new LeastRows(count, keys.stream().map(key -> outputs.get(key).getColumn()).toList()))
        : Optional.empty();
  }

  private boolean partitionsByKeys(Window window) {
    return window.getCallsList().stream()
        .allMatch(call -> call.getPartitionByList().containsAll(keys));
  }

  /** Zero unless the condition is a lower bound on a count. */
  private static long leastCount(Call condition, Aggregate aggregate) {
    if (condition.getArgumentsCount() != 2 || !condition.getArguments(0).hasColumn()) {
      return 0;
    }
    int measure = condition.getArguments(0).getColumn() - aggregate.getKeysCount();
    if (measure < 0
        || measure >= aggregate.getMeasuresCount()
        || aggregate.getMeasures(measure).getFunction() != Measure.Function.COUNT) {
      return 0;
    }
    long bound = condition.getArguments(1).getLiteral().getInteger();
    return switch (condition.getOperator()) {
      case GREATER -> bound + 1;
      case GREATER_OR_EQUAL, EQUAL -> bound;
      default -> 0;
    };
  }
}
