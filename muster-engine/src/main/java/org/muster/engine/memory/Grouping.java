package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.operators.Combiner;
import org.muster.engine.rows.operators.KeyTable;

/**
 * An aggregate in the form that the in-memory engine runs. It reads its keys and then one column
 * for each measure that has an argument. A FILTER has become a CASE that makes the argument NULL.
 *
 * @param columns expressions over the input of the original aggregate
 * @param aggregate the same aggregate, over those columns
 * @param resultTypes those of the keys and then those of the measures
 */
public record Grouping(List<Expression> columns, Aggregate aggregate, List<Type> resultTypes) {
  /** Empty unless the measures are counts, whole sums and extremes, and the keys can be hashed. */
  public static Optional<Grouping> of(Aggregate aggregate, List<Type> types) {
    List<Expression> columns = new ArrayList<>();
    Aggregate.Builder simple = Aggregate.newBuilder();
    for (int key : aggregate.getKeysList()) {
      simple.addKeys(columns.size());
      columns.add(column(key, types));
    }
    for (Measure measure : aggregate.getMeasuresList()) {
      if (measure.getArgumentsCount() > 1) {
        return Optional.empty();
      }
      Measure.Builder plain = measure.toBuilder().clearFilter().clearArguments();
      if (measure.hasFilter() || measure.getArgumentsCount() > 0) {
        plain.addArguments(columns.size());
        columns.add(argumentOf(measure, types));
      }
      simple.addMeasures(plain);
    }
    List<Type> columnTypes = Expressions.typesOf(columns, types);
    return Combiner.forTotals(simple.build(), columnTypes)
        .filter(_ -> KeyTable.suits(columnTypes.subList(0, aggregate.getKeysCount())))
        .map(combiner -> new Grouping(columns, simple.build(), combiner.resultTypes()));
  }

  int keyCount() {
    return aggregate.getKeysCount();
  }

  private static Expression argumentOf(Measure measure, List<Type> types) {
    Expression argument =
        measure.getArgumentsCount() == 0
            ? Expressions.truth()
            : column(measure.getArguments(0), types);
    if (!measure.hasFilter()) {
      return argument;
    }
    Type type = Expressions.typesOf(List.of(argument), types).getFirst();
    Expression none =
        Expression.newBuilder().setType(type).setLiteral(Literal.getDefaultInstance()).build();
    return Expressions.call(
        type.toBuilder().setNullable(true).build(),
        Call.Operator.CASE,
        List.of(column(measure.getFilter(), types), argument, none));
  }

  private static Expression column(int position, List<Type> types) {
    QueryException.checkPlan(position >= 0 && position < types.size(), "no such column");
    return Expressions.column(position);
  }
}
