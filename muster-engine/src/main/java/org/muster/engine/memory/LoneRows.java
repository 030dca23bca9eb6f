package org.muster.engine.memory;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Bounds;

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
    Expression argument = input.outputs().get(measure.getArguments(0));
    ToLongFunction<Segment> greatest =
        flood ->
            boundsOf(argument, log.columns(), column -> flood.bounds(log.vectorOf(column)))
                .map(Bounds::greatest)
                .orElse(Long.MAX_VALUE);
    return boundsOf(argument, log.columns(), pages::bounds)
        .filter(ofAll -> !ofAll.hasNulls())
        .map(_ -> new LoneRows(pages, floods, greatest));
  }

  /** Present for whole numbers, their products unless they may be negative, and COALESCE. */
  private static Optional<Bounds> boundsOf(
      Expression expression, List<Type> columns, Function<Integer, Bounds> ofColumn) {
    Call call = unwidened(expression).getCall();
    if (call.getArgumentsCount() != 2) {
      return wholeColumn(expression, columns)
          .map(ofColumn)
          .or(() -> wholeConstant(expression).map(value -> new Bounds(value, value, false)));
    }
    Bounds one = boundsOf(call.getArguments(0), columns, ofColumn).orElse(null);
    Bounds other = boundsOf(call.getArguments(1), columns, ofColumn).orElse(null);
    if (one == null || other == null) {
      return Optional.empty();
    }
    Bounds either = one.or(other);
    if (call.getOperator() == Call.Operator.COALESCE) {
      return Optional.of(
          new Bounds(either.least(), either.greatest(), one.hasNulls() && other.hasNulls()));
    }
    long product = LongMath.saturatedMultiply(one.greatest(), other.greatest());
    return call.getOperator() == Call.Operator.MULTIPLY
            && either.least() >= 0
            && product < Long.MAX_VALUE
        ? Optional.of(new Bounds(0, product, either.hasNulls()))
        : Optional.empty();
  }

  /** The column of whole numbers whose value the expression has. */
  static Optional<Integer> wholeColumn(Expression expression, List<Type> columns) {
    return Optional.of(unwidened(expression))
        .filter(Expression::hasColumn)
        .map(Expression::getColumn)
        .filter(column -> column < columns.size() && isWhole(columns.get(column)));
  }

  /** Present if the expression is a whole number that fits in 64 bits. */
  static Optional<Long> wholeConstant(Expression expression) {
    Expression constant = unwidened(expression);
    Literal literal = constant.getLiteral();
    return Optional.ofNullable(
            literal.hasInteger()
                ? Long.valueOf(literal.getInteger())
                : Longs.tryParse(literal.getDigits()))
        .filter(_ -> isWhole(constant.getType()));
  }

  private static Expression unwidened(Expression expression) {
    Type.Kind kind = expression.getType().getKind();
    return expression.getCall().getOperator() == Call.Operator.CAST
            && (kind == Type.Kind.BIGINT || kind == Type.Kind.HUGEINT)
        ? unwidened(expression.getCall().getArguments(0))
        : expression;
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
