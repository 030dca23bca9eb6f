package org.muster.engine.memory.expressions;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * A monotone function of one column. Where it is the same at both of a block's bounds, it is the
 * same for all its rows, and the column is not read. So a minute of logs has one bucket of time,
 * and is on one side of an instant.
 */
final class OncePerBlock implements Scalar {
  private static final Set<Call.Operator> MONOTONE =
      EnumSet.of(
          Call.Operator.LESS,
          Call.Operator.LESS_OR_EQUAL,
          Call.Operator.GREATER,
          Call.Operator.GREATER_OR_EQUAL,
          Call.Operator.TIME_BUCKET);

  private static final Set<Type.Kind> SIGNED =
      EnumSet.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.TIMESTAMP);

  private static final int[] BOTH = {0, 1};

  /** Fewer rows are computed as quickly as the bounds are. */
  private static final int LEAST_ROWS = 64;

  private final Scalar rowByRow;
  private final int field;
  private final Page ends;
  private final Vector result;

  /** The scalar must remember nothing of a page. */
  OncePerBlock(Scalar rowByRow, int column, List<Type> columns, Type type) {
    this.rowByRow = rowByRow;
    field = Field.firsts(columns)[column];
    ends = new Page(columns);
    result = new Vector(Field.of(type).getFirst());
  }

  /** The column, if the call is a monotone function of one, with a constant beside it. */
  static Optional<Integer> columnOf(Call call, List<Type> columns) {
    if (!MONOTONE.contains(call.getOperator()) || call.getArgumentsCount() != 2) {
      return Optional.empty();
    }
    int subject = call.getArguments(0).hasLiteral() ? 1 : 0;
    Expression column = call.getArguments(subject);
    return column.hasColumn()
            && call.getArguments(1 - subject).hasLiteral()
            && SIGNED.contains(columns.get(column.getColumn()).getKind())
        ? Optional.of(column.getColumn())
        : Optional.empty();
  }

  @Override
  public List<Vector> evaluate(Page page) {
    Bounds bounds = page.size() < LEAST_ROWS ? null : page.boundsOf(field);
    Vector atEnds = bounds == null || bounds.hasNulls() ? null : at(bounds);
    if (atEnds == null || !atEnds.isPlain() || !atEnds.isConstant()) {
      return rowByRow.evaluate(page);
    }
    result.clear();
    result.repeat(atEnds.value(0), page.size());
    return List.of(result);
  }

  private @Nullable Vector at(Bounds bounds) {
    Page.Block both =
        (_, target, _, _) -> {
          target.repeat(bounds.least(), 1);
          target.repeat(bounds.greatest(), 1);
        };
    try {
      return rowByRow.evaluate(ends.turnTo(both, BOTH, BOTH.length)).getFirst();
    } catch (Fallback perhapsOnExcludedRows) {
      return null;
    }
  }
}
