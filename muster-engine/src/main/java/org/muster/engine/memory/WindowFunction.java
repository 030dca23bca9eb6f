package org.muster.engine.memory;

import com.google.common.collect.Iterables;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.WindowCall;
import org.muster.engine.memory.expressions.Decimals;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.SqlOrder;

/**
 * A window function that is computed from a {@link WindowOrder}.
 *
 * @param arguments over the window's input. If the function picks a value, they are that and what
 *     it gives where there is none
 * @param constant the offset of a lag or a lead, the number of tiles, or which value is wanted
 */
record WindowFunction(WindowCall call, List<Expression> arguments, long constant) {
  private static final long MOST_DISTANCE = 1L << 60;
  private static final Set<Type.Kind> WHOLE =
      EnumSet.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.HUGEINT);

  /** Empty for what DuckDB must compute, such as a moving sum of doubles. */
  static Optional<WindowFunction> of(WindowCall call, List<Type> types) {
    Type type = call.getType();
    List<Expression> given = call.getArgumentsList();
    if (!isKnown(call.getLower(), call, types) || !isKnown(call.getUpper(), call, types)) {
      return Optional.empty();
    }
    Optional<WindowFunction> bare = Optional.of(new WindowFunction(call, List.of(), 0));
    return switch (call.getFunction()) {
      case ROW_NUMBER, RANK, DENSE_RANK -> bare.filter(_ -> WHOLE.contains(type.getKind()));
      case PERCENT_RANK, CUME_DIST -> bare.filter(_ -> type.getKind() == Type.Kind.DOUBLE);
      case NTILE ->
          constantAt(0, given, 1).map(tiles -> new WindowFunction(call, List.of(), tiles));
      case LAG, LEAD ->
          constantAt(1, given, -MOST_DISTANCE)
              .flatMap(offset -> picking(call, given, offset, types));
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
          constantAt(1, given, 1).flatMap(place -> picking(call, given, place, types));
      case MEASURE -> ofMeasure(call, types);
      case UNRECOGNIZED -> Optional.empty();
    };
  }

  private static Optional<WindowFunction> ofMeasure(WindowCall call, List<Type> types) {
    Measure measure = call.getMeasure();
    if (measure.getDistinct() || measure.getArgumentsCount() > 1) {
      return Optional.empty();
    }
    Expression argument = Grouping.argumentOf(measure, 0, types);
    Type type = Expressions.typeOf(argument, types);
    Type.Kind kind = call.getType().getKind();
    boolean isWide = kind == Type.Kind.BIGINT || kind == Type.Kind.HUGEINT;
    Optional<WindowFunction> adding =
        Optional.of(new WindowFunction(call, List.of(Grouping.countable(argument, type)), 0));
    return switch (measure.getFunction()) {
      case COUNT -> adding.filter(_ -> isWide);
      case SUM ->
          adding.filter(
              _ ->
                  Decimals.areAlike(type, call.getType())
                      || (isWide && WHOLE.contains(type.getKind())));
      case MIN, MAX, BOOL_AND, BOOL_OR -> picking(call, List.of(argument), 0, types);
      default -> Optional.empty();
    };
  }

  private static Optional<WindowFunction> picking(
      WindowCall call, List<Expression> given, long constant, List<Type> types) {
    Expression none = Expressions.nullOf(call.getType());
    List<Expression> arguments =
        List.of(Iterables.get(given, 0, none), Iterables.get(given, 2, none));
    return Expressions.typesOf(arguments, types).stream().allMatch(type -> isOfType(type, call))
        ? Optional.of(
            new WindowFunction(
                call,
                Decimals.hasShortScale(call.getType())
                    ? arguments.stream()
                        .map(each -> Decimals.toUnits(each, call.getType()))
                        .toList()
                    : arguments,
                constant))
        : Optional.empty();
  }

  private static boolean isOfType(Type type, WindowCall call) {
    return type.getKind() == call.getType().getKind()
        && type.getScale() == call.getType().getScale();
  }

  /** One if the argument is absent. */
  private static Optional<Long> constantAt(int position, List<Expression> arguments, long least) {
    return position < arguments.size()
        ? number(arguments.get(position).getLiteral(), least)
        : Optional.of(1L);
  }

  private static Optional<Long> number(Literal literal, long least) {
    return Optional.of(literal.getInteger())
        .filter(number -> literal.hasInteger() && number >= least && number <= MOST_DISTANCE);
  }

  private static boolean isKnown(WindowCall.Bound bound, WindowCall call, List<Type> types) {
    return switch (bound.getKind()) {
      case UNBOUNDED, CURRENT_ROW -> true;
      case PRECEDING, FOLLOWING ->
          number(bound.getDistance(), 0).isPresent()
              && (call.getRows()
                  || (call.getOrderByCount() == 1
                      && hasDistances(types.get(call.getOrderBy(0).getColumn()).getKind())));
      case UNRECOGNIZED -> false;
    };
  }

  private static boolean hasDistances(Type.Kind kind) {
    return WHOLE.contains(kind) || kind == Type.Kind.TIMESTAMP;
  }

  /** The type of what {@link #compute} gives. */
  Type computedType() {
    return (isInUnits() ? arguments.getFirst().getType() : call.getType())
        .toBuilder().setNullable(true).build();
  }

  /** The call's value, from what has been computed. */
  Expression finished(Expression computed) {
    return isInUnits() ? Decimals.ofUnits(computed, call.getType()) : computed;
  }

  /** The same function, of an input in which each column has been replaced. */
  WindowFunction over(List<Expression> columns) {
    return new WindowFunction(call, Expressions.substitute(arguments, columns::get), constant);
  }

  /** Whether it adds or picks decimals as whole numbers. */
  private boolean isInUnits() {
    return Decimals.hasShortScale(call.getType())
        || (call.getFunction() == WindowCall.Function.MEASURE
            && call.getMeasure().getFunction() == Measure.Function.SUM
            && call.getType().getKind() == Type.Kind.DECIMAL);
  }

  /** Fills the empty result, given the values of each argument. */
  void compute(WindowOrder sorted, List<Rows> values, Rows result) {
    switch (call.getFunction()) {
      case LAG, LEAD -> {
        long distance = call.getFunction() == WindowCall.Function.LAG ? -constant : constant;
        pick(sorted.pickAfter(sorted.places(), distance, sorted.partitions()), values, result);
      }
      case FIRST_VALUE, NTH_VALUE, LAST_VALUE -> {
        WindowOrder.Spans frames = sorted.frames(call);
        boolean isLast = call.getFunction() == WindowCall.Function.LAST_VALUE;
        pick(
            sorted.pickAfter(
                isLast ? frames.ends() : frames.firsts(), isLast ? -1 : constant - 1, frames),
            values,
            result);
      }
      case MEASURE -> measure(sorted, values, result);
      default -> rank(sorted, result.vector(0));
    }
  }

  private void measure(WindowOrder sorted, List<Rows> values, Rows result) {
    Measure.Function function = call.getMeasure().getFunction();
    WindowOrder.Spans frames = sorted.frames(call);
    if (function != Measure.Function.COUNT && function != Measure.Function.SUM) {
      boolean greatest = function == Measure.Function.MAX || function == Measure.Function.BOOL_OR;
      List<SortKey> best = List.of(SortKey.newBuilder().setDescending(greatest).build());
      pick(
          sorted.pickFirst(
              SqlOrder.lanesOf(values.getFirst(), List.of(computedType()), best), frames),
          values,
          result);
      return;
    }
    Vector argument = values.getFirst().vector(0);
    Vector target = result.vector(0);
    int size = sorted.size();
    target.grow(size);
    long[] counts = function == Measure.Function.COUNT ? target.values() : new long[size];
    for (int row = 0; row < size; row++) {
      counts[row] = argument.isNull(row) ? 0 : 1;
    }
    sorted.sum(counts, frames, counts);
    if (function == Measure.Function.SUM) {
      sorted.sum(argument.narrowValues(), frames, target.values());
      for (int row = 0; row < size; row++) {
        if (counts[row] == 0) {
          target.setNull(row);
        }
      }
    }
  }

  private void rank(WindowOrder sorted, Vector target) {
    target.grow(sorted.size());
    long[] ranks = target.values();
    int[] order = sorted.order();
    WindowOrder.Spans partitions = sorted.partitions();
    WindowCall.Function function = call.getFunction();
    boolean readsPeers =
        function != WindowCall.Function.ROW_NUMBER && function != WindowCall.Function.NTILE;
    WindowOrder.Spans peers = readsPeers ? sorted.peers() : partitions;
    for (int place = 0; place < sorted.size(); place++) {
      int first = partitions.firsts()[place];
      int rows = partitions.ends()[place] - first;
      int before = peers.firsts()[place] - first;
      ranks[order[place]] =
          switch (function) {
            case RANK -> before + 1;
            case DENSE_RANK ->
                place == first ? 1 : ranks[order[place - 1]] + (first + before == place ? 1 : 0);
            case PERCENT_RANK ->
                Double.doubleToRawLongBits((double) before / Math.max(1, rows - 1));
            case CUME_DIST ->
                Double.doubleToRawLongBits((double) (peers.ends()[place] - first) / rows);
            case NTILE -> tile(place - first, rows);
            default -> place - first + 1;
          };
    }
  }

  /** The rows that are left over go to the first tiles, one to each. */
  private long tile(int place, int rows) {
    long least = rows / constant;
    long larger = rows % constant;
    return 1 + (place < larger * (least + 1) ? place / (least + 1) : (place - larger) / least);
  }

  /** A pick beyond the rows of the first argument is of the second. */
  private static void pick(int[] picks, List<Rows> values, Rows result) {
    int size = values.getFirst().size();
    Rows both = Rows.empty(result.fields());
    both.vectors().forEach(vector -> vector.reserve(2 * size));
    values.forEach(both::append);
    result.append(both, picks, 0, size);
    result.vectors().forEach(Vector::dropUnusedMarks);
  }
}
