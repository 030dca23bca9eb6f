package org.muster.engine.rows.operators;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** A measure of the {@link Totals} that is more than one whole number for each group. */
interface Accumulator {
  /** What makes a measure's accumulators, if there are any. */
  static Optional<Supplier<Accumulator>> of(Measure measure, List<Type> inputTypes) {
    Type type = measure.getType();
    Type.Kind kind = type.getKind();
    Measure.Function function = measure.getFunction();
    int[] fields = Field.positions(inputTypes, measure.getArgumentsList());
    if (measure.hasFilter()
        || measure.getArgumentsCount() != (function == Measure.Function.COVARIANCE ? 2 : 1)
        || measure.getArgumentsList().stream()
            .map(inputTypes::get)
            .anyMatch(each -> each.getKind() != kind || each.getScale() != type.getScale())) {
      return Optional.empty();
    }
    boolean addsDoubles = kind == Type.Kind.DOUBLE && !measure.getDistinct();
    boolean hasBits = kind == Type.Kind.INTEGER || kind == Type.Kind.BIGINT;
    return Optional.ofNullable(
        switch (function) {
          case SUM -> addsDoubles ? () -> new DoubleSum(fields[0]) : null;
          case COVARIANCE -> addsDoubles ? () -> new Covariance(fields[0], fields[1]) : null;
          case MIN, MAX -> () -> new Extreme(fields[0], type, function == Measure.Function.MAX);
          case BIT_AND, BIT_OR ->
              hasBits ? () -> new BitTotal(fields[0], function == Measure.Function.BIT_AND) : null;
          case STRING_AGG -> () -> new JoinedTexts(measure, inputTypes);
          default -> null;
        });
  }

  /** Whether the measure's accumulators may throw {@link org.muster.engine.rows.Fallback}. */
  static boolean mayFallBack(Measure measure) {
    return measure.getFunction() == Measure.Function.STRING_AGG;
  }

  void resize(int groups);

  long bytes();

  /** Row i of the input belongs to {@code groups[i]}. */
  void add(int[] groups, int count, Rows input);

  /** Appends the results of some groups to the measure's fields, and empties the groups. */
  void drain(int[] groups, int count, List<Vector> result);
}
