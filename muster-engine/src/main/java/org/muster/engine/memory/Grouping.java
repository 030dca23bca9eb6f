package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Decimals;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.operators.Combiner;
import org.muster.engine.rows.operators.KeyTable;

/**
 * An aggregate in the form that the in-memory engine runs. It reads its keys and then the arguments
 * of each measure. A FILTER has become a CASE that makes the argument NULL. Decimals are grouped
 * and added as whole numbers, and addresses, whose codes are not in SQL's order, are compared as
 * networks.
 *
 * @param columns expressions over the input of the original aggregate
 * @param aggregate the same aggregate, over those columns
 * @param resultTypes those of the keys and then those of the measures
 */
public record Grouping(List<Expression> columns, Aggregate aggregate, List<Type> resultTypes) {
  /** Empty unless a {@link Combiner} knows the measures, and the keys can be hashed. */
  public static Optional<Grouping> of(Aggregate aggregate, List<Type> types) {
    List<Expression> columns = new ArrayList<>();
    Aggregate.Builder simple = Aggregate.newBuilder();
    for (int key : aggregate.getKeysList()) {
      simple.addKeys(columns.size());
      columns.add(hashable(column(key, types), types.get(key)));
    }
    for (Measure measure : aggregate.getMeasuresList()) {
      // A tuple of NULLs counts, so it cannot stand for a row that is left out.
      if (measure.hasFilter() && measure.getDistinct() && measure.getArgumentsCount() > 1) {
        return Optional.empty();
      }
      Measure.Builder plain = measure.toBuilder().clearFilter().clearArguments().clearOrderBy();
      int arguments = Math.max(measure.getArgumentsCount(), measure.hasFilter() ? 1 : 0);
      for (int position = 0; position < arguments; position++) {
        Expression argument = argumentOf(measure, position, types);
        Type type = Expressions.typeOf(argument, types);
        Expression read =
            switch (measure.getFunction()) {
              case SUM ->
                  Decimals.areAlike(type, measure.getType())
                      ? Decimals.toUnits(argument, type)
                      : argument;
              case COUNT -> countable(argument, type);
              case MIN, MAX ->
                  Decimals.areAlike(type, measure.getType()) && Decimals.hasShortScale(type)
                      ? Decimals.toUnits(argument, type)
                      : comparable(argument, type);
              default -> argument;
            };
        plain
            .addArguments(columns.size())
            .setType(
                read.equals(argument) || measure.getFunction() == Measure.Function.COUNT
                    ? measure.getType()
                    : read.getType());
        columns.add(read);
      }
      for (SortKey key : measure.getOrderByList()) {
        plain.addOrderBy(key.toBuilder().setColumn(columns.size()));
        columns.add(comparable(column(key.getColumn(), types), types.get(key.getColumn())));
      }
      simple.addMeasures(plain);
    }
    List<Type> columnTypes = Expressions.typesOf(columns, types);
    Aggregate rewritten = simple.build();
    Optional<Combiner> combiner = Combiner.forTotals(rewritten, columnTypes);
    return combiner.isPresent()
            && Field.firsts(columnTypes)[aggregate.getKeysCount()] <= KeyTable.MOST_FIELDS
        ? Optional.of(new Grouping(columns, rewritten, combiner.get().resultTypes()))
        : Optional.empty();
  }

  int keyCount() {
    return aggregate.getKeysCount();
  }

  /** The groups with the types that the original aggregate gives. */
  public static Pipeline asTyped(Pipeline groups, List<Type> wanted) {
    List<Type> types = groups.types();
    if (Field.areAlike(types, wanted)) {
      return groups;
    }
    List<Expression> outputs = new ArrayList<>(Expressions.columns(types.size()));
    for (int column = 0; column < types.size(); column++) {
      Type type = wanted.get(column);
      Expression value = outputs.get(column);
      if (type.getKind() != types.get(column).getKind()) {
        outputs.set(
            column,
            type.getKind() == Type.Kind.DECIMAL
                ? Decimals.ofUnits(value, type)
                : Expressions.call(type, Call.Operator.CAST, List.of(value)));
      }
    }
    return groups.project(outputs);
  }

  /** Equal values must have equal bits. Adding zero turns -0 into 0. */
  private static Expression hashable(Expression key, Type type) {
    return switch (type.getKind()) {
      case DECIMAL -> Decimals.toUnits(key, type);
      case DOUBLE ->
          Expressions.call(
              type,
              Call.Operator.ADD,
              List.of(
                  key, Expressions.literal(Type.Kind.DOUBLE, Literal.newBuilder().setFloating(0))));
      default -> key;
    };
  }

  /** A decimal need not be spelled out to be counted. */
  static Expression countable(Expression value, Type type) {
    return type.getKind() == Type.Kind.DECIMAL ? Decimals.toUnits(value, type) : value;
  }

  static Expression comparable(Expression value, Type type) {
    return type.getKind() == Type.Kind.INET
        ? Expressions.call(
            Type.newBuilder().setKind(Type.Kind.CIDR).setNullable(true).build(),
            Call.Operator.CAST,
            List.of(value))
        : value;
  }

  static Expression argumentOf(Measure measure, int position, List<Type> types) {
    Expression argument =
        measure.getArgumentsCount() == 0
            ? Expressions.truth()
            : column(measure.getArguments(position), types);
    if (!measure.hasFilter()) {
      return argument;
    }
    Type type = Expressions.typesOf(List.of(argument), types).getFirst();
    return Expressions.call(
        type.toBuilder().setNullable(true).build(),
        Call.Operator.CASE,
        List.of(column(measure.getFilter(), types), argument, Expressions.nullOf(type)));
  }

  private static Expression column(int position, List<Type> types) {
    QueryException.checkPlan(position >= 0 && position < types.size(), "no such column");
    return Expressions.column(position);
  }
}
