package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.engine.physical.Step;

/**
 * Follows a column down a plan, to the lowest step at which the rows with unwanted values in it may
 * be dropped.
 */
final class ColumnOrigin {
  /** Gives the step with a pruner of one of its columns above it, unless that would not pay. */
  interface Pruning {
    Optional<Step> at(Step origin, int column);
  }

  private ColumnOrigin() {}

  /** The step with a pruner at the column's origin. */
  static Optional<Step> prune(Step step, int column, Pruning pruning) {
    Optional<Integer> below =
        step.operator() instanceof MergeAggregate || !step.operator().mayLoseRows()
            ? Optional.empty()
            : columnBelow(step, column);
    return below.isPresent()
        ? prune(step.input(), below.get(), pruning).map(step::over)
        : pruning.at(step, column);
  }

  /** The same column in the step's first input, if rows may as well be dropped there. */
  private static Optional<Integer> columnBelow(Step step, int column) {
    Relation relation = step.relation();
    return switch (relation.getKindCase()) {
      case FILTER -> Optional.of(column);
      case JOIN ->
          Optional.of(column)
              .filter(
                  _ ->
                      List.of(Join.Kind.SEMI, Join.Kind.ANTI)
                          .contains(relation.getJoin().getKind()));
      case PROJECT ->
          Optional.of(relation.getProject().getExpressions(column))
              .filter(Expression::hasColumn)
              .map(Expression::getColumn);
      case AGGREGATE -> relation.getAggregate().getKeysList().stream().skip(column).findFirst();
      default -> Optional.of(column).filter(_ -> step.onlyPrunes());
    };
  }
}
