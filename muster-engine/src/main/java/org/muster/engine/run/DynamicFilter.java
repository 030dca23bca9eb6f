package org.muster.engine.run;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.operators.GroupFilter;

/**
 * Says that a join above will drop every row whose column is not among the keys of its other side.
 * When those are few, as after a HAVING, the rest can go before anything is done with them.
 */
record DynamicFilter(int column, Pipeline.Held keys, int keyColumn) {
  /** With more keys than this share of the rows, too few would be dropped. */
  private static final int LEAST_ROWS_PER_KEY = 4;

  private static final int MOST_LISTED = 2_000;

  /** For the left side of a join that needs a match, if the join equates two columns. */
  static Optional<DynamicFilter> of(Join join, int leftWidth, Pipeline.Held right) {
    for (Expression condition : join.getConditionsList()) {
      List<Expression> operands = condition.getCall().getArgumentsList();
      if (condition.getCall().getOperator() == Call.Operator.EQUAL
          && operands.size() == 2
          && operands.stream().allMatch(Expression::hasColumn)) {
        int one = operands.getFirst().getColumn();
        int other = operands.getLast().getColumn();
        int column = Math.min(one, other);
        int keyColumn = Math.max(one, other) - leftWidth;
        if (column >= 0
            && column < leftWidth
            && keyColumn >= 0
            && keyColumn < right.types().size()) {
          return Optional.of(new DynamicFilter(column, right, keyColumn));
        }
      }
    }
    return Optional.empty();
  }

  /** The same demand on the relation's first input, if rows may as well be dropped there. */
  Optional<DynamicFilter> below(Relation relation) {
    return switch (relation.getKindCase()) {
      case FILTER -> Optional.of(this);
      case JOIN ->
          Optional.of(this)
              .filter(
                  _ ->
                      List.of(Join.Kind.SEMI, Join.Kind.ANTI)
                          .contains(relation.getJoin().getKind()));
      case PROJECT ->
          atColumn(relation.getProject().getExpressionsList())
              .filter(Expression::hasColumn)
              .map(source -> on(source.getColumn()));
      case AGGREGATE -> atColumn(relation.getAggregate().getKeysList()).map(this::on);
      default -> Optional.empty();
    };
  }

  /** The input with fewer rows, if that is worth the while. */
  Optional<Pipeline.Held> narrow(Pipeline.Held input, Place place) {
    Type.Kind kind = keys.types().get(keyColumn).getKind();
    // Equal decimals may be spelled differently.
    if (kind == Type.Kind.DECIMAL
        || atColumn(input.types()).filter(type -> type.getKind() == kind).isEmpty()
        || input.rows().count() < LEAST_ROWS_PER_KEY * keys.rows().count()) {
      return Optional.empty();
    }
    int[] fields = Field.positions(input.types(), List.of(column));
    int[] keyFields = Field.positions(keys.types(), List.of(keyColumn));
    return Optional.of(GroupFilter.among(input.rows(), fields, keys.rows(), keyFields))
        .filter(
            rows -> place.reserveHeap(rows.count(), Long.BYTES * Field.of(input.types()).size()))
        .map(rows -> new Pipeline.Held(input.types(), rows));
  }

  /** A scan of a site's logs that looks up the keys, if they are a short list of addresses. */
  Optional<Pipeline> narrow(Pipeline scan) {
    if (!scan.readsLogs()
        || keys.rows().count() > MOST_LISTED
        || keys.types().get(keyColumn).getKind() != Type.Kind.INET
        || atColumn(scan.types()).filter(type -> type.getKind() == Type.Kind.INET).isEmpty()) {
      return Optional.empty();
    }
    List<Expression> operands = Lists.newArrayList(Expressions.column(column));
    keys.columns(List.of(keyColumn))
        .rows()
        .read()
        .forEachRemaining(run -> operands.addAll(Constants.addresses(run)));
    return Optional.of(Expressions.condition(Call.Operator.IN, operands.toArray(Expression[]::new)))
        .filter(scan::supportsCondition)
        .map(listed -> scan.filter(List.of(listed)));
  }

  private DynamicFilter on(int otherColumn) {
    return new DynamicFilter(otherColumn, keys, keyColumn);
  }

  private <T> Optional<T> atColumn(List<T> columns) {
    return column >= 0 && column < columns.size()
        ? Optional.of(columns.get(column))
        : Optional.empty();
  }
}
