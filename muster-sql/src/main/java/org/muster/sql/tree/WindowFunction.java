package org.muster.sql.tree;

import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.WindowCall;

/** A function over a window. It has an aggregation exactly when its function is MEASURE. */
public record WindowFunction(
    WindowCall.Function function,
    SqlType type,
    @Nullable Aggregation aggregation,
    List<Term> arguments,
    List<Order> order,
    Frame frame) {

  /** Which rows of the partition the function sees. */
  public record Frame(boolean rows, Bound lower, Bound upper) {
    public static final Frame UP_TO_PEERS =
        new Frame(
            false,
            new Bound(WindowCall.Bound.Kind.UNBOUNDED, null),
            new Bound(WindowCall.Bound.Kind.CURRENT_ROW, null));
  }

  public record Bound(WindowCall.Bound.Kind kind, @Nullable Constant distance) {}

  public static WindowFunction rowNumber(List<Order> order) {
    return new WindowFunction(
        WindowCall.Function.ROW_NUMBER, SqlType.BIGINT, null, List.of(), order, Frame.UP_TO_PEERS);
  }

  public static WindowFunction of(Aggregation aggregation, List<Order> order, Frame frame) {
    return new WindowFunction(
        WindowCall.Function.MEASURE, aggregation.type(), aggregation, List.of(), order, frame);
  }

  public WindowFunction mapTerms(UnaryOperator<Term> change) {
    return new WindowFunction(
        function,
        type,
        aggregation == null ? null : aggregation.mapTerms(change),
        arguments.stream().map(change).toList(),
        Order.map(order, change),
        frame);
  }

  public boolean isRank() {
    return function == WindowCall.Function.ROW_NUMBER
        || function == WindowCall.Function.RANK
        || function == WindowCall.Function.DENSE_RANK;
  }

  /** Whether the frame is the same for every row. */
  public boolean seesWholePartition() {
    return (frame.lower.kind == WindowCall.Bound.Kind.UNBOUNDED
            && frame.upper.kind == WindowCall.Bound.Kind.UNBOUNDED)
        || (order.isEmpty() && !frame.rows);
  }

  public Variable newColumn() {
    return new Variable(function.name().toLowerCase(Locale.ROOT), type, Variety.MANY);
  }
}
