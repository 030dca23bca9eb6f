package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;

/**
 * The rows of a flood whose sources have no other row. In a grouping by source each is a group by
 * itself, so its segment's bounds limit its measures. Whoever wants only greater ones need not read
 * it.
 *
 * @param greatest bounds one measure, for a group that is one row of a segment
 */
record LoneRows(StoredPages pages, List<Segment> floods, ToLongFunction<Segment> greatest) {
  private static final Set<Measure.Function> OF_ONE_ROW_IS_ITS_VALUE =
      EnumSet.of(Measure.Function.SUM, Measure.Function.MIN, Measure.Function.MAX);

  /**
   * Present if there is a flood, and the measure has such a bound and is never NULL.
   *
   * @param input what the measure's arguments are the outputs of, and the pages are read for
   */
  static Optional<LoneRows> of(StoredPages pages, Pipeline input, Measure measure) {
    List<Segment> floods = pages.floods();
    if (floods.isEmpty()) {
      return Optional.empty();
    }
    if (measure.getFunction() == Measure.Function.COUNT) {
      return Optional.of(new LoneRows(pages, floods, _ -> 1));
    }
    if (!OF_ONE_ROW_IS_ITS_VALUE.contains(measure.getFunction())) {
      return Optional.empty();
    }
    CodedSource log = pages.coded().orElseThrow().source();
    return wholeColumn(input.outputs().get(measure.getArguments(0)), log.columns())
        .filter(column -> !pages.bounds(column).hasNulls())
        .map(log::vectorOf)
        .map(place -> new LoneRows(pages, floods, flood -> flood.bounds(place).greatest()));
  }

  /** The column of whole numbers whose value the expression has. */
  static Optional<Integer> wholeColumn(Expression expression, List<Type> columns) {
    if (expression.getCall().getOperator() == Call.Operator.CAST
        && isWhole(expression.getType())
        && expression.getType().getKind() != Type.Kind.INTEGER) {
      return wholeColumn(expression.getCall().getArguments(0), columns);
    }
    return Optional.of(expression.getColumn())
        .filter(
            column ->
                expression.hasColumn() && column < columns.size() && isWhole(columns.get(column)));
  }

  private static boolean isWhole(Type type) {
    return switch (type.getKind()) {
      case INTEGER, BIGINT, HUGEINT -> true;
      default -> false;
    };
  }

  /** No such group's measure is greater. */
  long bound() {
    return floods.stream().mapToLong(greatest).max().orElseThrow();
  }

  /** Reads all the rows of each group whose measure is greater than this, and of some others. */
  Optional<RangeReader> readerAbove(long limit) {
    List<Segment> light = new ArrayList<>(floods);
    light.removeIf(flood -> greatest.applyAsLong(flood) > limit);
    return light.isEmpty()
        ? Optional.empty()
        : Optional.of(pages.sources().recurring())
            .filter(CodeSet::isSparse)
            .map(codes -> pages.only(codes, light::contains));
  }
}
