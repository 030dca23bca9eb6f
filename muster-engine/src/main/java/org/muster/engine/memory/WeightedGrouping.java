package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Fallback;

/**
 * An aggregate of a log, rewritten so that a row may stand for several records, as one of a {@link
 * RollUp} does. A count becomes a sum of weights, for example. The scan then takes a roll-up
 * wherever that is fine enough for the keys, the conditions and the measures, and elsewhere the
 * records.
 */
record WeightedGrouping(Pipeline input, Grouping grouping) {
  private static final Type BIGINT = Type.newBuilder().setKind(Type.Kind.BIGINT).build();
  private static final Type HUGEINT =
      Type.newBuilder().setKind(Type.Kind.HUGEINT).setNullable(true).build();

  /** Empty unless some roll-up would be read. */
  static Optional<WeightedGrouping> of(Pipeline input, Grouping grouping, Resources resources) {
    if (!(input.source() instanceof Pipeline.Stored log)
        || log.source().isEmpty()
        || log.selection().isPresent()
        || log.grain().isPresent()) {
      return Optional.empty();
    }
    Grain grain = new Grain(log);
    Pipeline.Stored weighted = grain.log();
    // The two further columns come before those that no plan can name.
    int width = log.columns().size();
    IntFunction<Expression> moved =
        column ->
            Expressions.column(
                column < width ? column : column + weighted.columns().size() - width);
    List<Expression> conditions = Expressions.substitute(input.conditions(), moved);
    List<Expression> read =
        Expressions.substitute(input.project(grouping.columns()).outputs(), moved);
    List<Expression> columns = new ArrayList<>(read.subList(0, grouping.keyCount()));
    if (!grain.includeAll(columns) || !grain.includeAll(conditions)) {
      return Optional.empty();
    }
    Aggregate.Builder aggregate = Aggregate.newBuilder();
    for (int key = 0; key < columns.size(); key++) {
      aggregate.addKeys(key);
    }
    for (Measure measure : grouping.aggregate().getMeasuresList()) {
      Expression argument =
          measure.getArgumentsCount() == 0
              ? Expressions.truth()
              : read.get(measure.getArguments(0));
      Optional<Expression> weighed =
          measure.getArgumentsCount() > 1 || measure.getOrderByCount() > 0
              ? Optional.empty()
              : new Weighing(weighted, grain).argumentOf(measure, argument);
      if (weighed.isEmpty()) {
        return Optional.empty();
      }
      aggregate.addMeasures(
          measure.toBuilder()
              .setFunction(isPlainCount(measure) ? Measure.Function.SUM : measure.getFunction())
              .clearArguments()
              .addArguments(columns.size()));
      columns.add(weighed.get());
    }
    Pipeline rows = new Pipeline(weighted, conditions, columns);
    return readsRollUps(rows, weighted, grain, resources)
        ? Grouping.of(aggregate.build(), rows.types())
            .map(ofWeights -> new WeightedGrouping(rows, ofWeights))
        : Optional.empty();
  }

  /** The result of the original aggregate. Of no rows at all, a count is zero but a sum is NULL. */
  static Pipeline restored(Pipeline result, Grouping original) {
    if (original.keyCount() > 0) {
      return result;
    }
    Expression zero = Expressions.literal(Type.Kind.BIGINT, Literal.newBuilder().setInteger(0));
    List<Expression> outputs = new ArrayList<>();
    for (Measure measure : original.aggregate().getMeasuresList()) {
      Expression total = Expressions.column(outputs.size());
      outputs.add(
          isPlainCount(measure)
              ? Expressions.call(measure.getType(), Call.Operator.COALESCE, List.of(total, zero))
              : total);
    }
    return result.project(outputs);
  }

  private static boolean isPlainCount(Measure measure) {
    return measure.getFunction() == Measure.Function.COUNT && !measure.getDistinct();
  }

  private static boolean readsRollUps(
      Pipeline rows, Pipeline.Stored log, Grain grain, Resources resources) {
    TimeWindow window = log.windowOf(rows.conditions());
    Optional<RecentRows> recent = resources.recentRows(log.table(), window.from());
    Fallback.unless(recent.isPresent(), Fallback.Reason.ROWS_ON_DISK);
    List<RollUp> rollUps = recent.orElseThrow().minutes().rollUps().ofMinutes();
    for (int i = rollUps.size() - 1; i >= 0; i--) {
      RollUp each = rollUps.get(i);
      if (each.rows().isPresent() && each.of().getFirst().overlaps(window) && grain.allows(each)) {
        return true;
      }
    }
    return false;
  }

  private record Weighing(Pipeline.Stored log, Grain grain) {
    /** What the measure must read of weighted rows. That of a plain count is to be added up. */
    Optional<Expression> argumentOf(Measure measure, Expression argument) {
      boolean ofTime = argument.hasColumn() && log.time().equals(Optional.of(argument.getColumn()));
      Expression lastTime = Expressions.column(log.columns().size() - 1);
      if (measure.getDistinct()) {
        return ofKeys(argument);
      }
      return switch (measure.getFunction()) {
        case COUNT -> counted(argument);
        case SUM ->
            !isWhole(argument)
                ? Optional.empty()
                : isLinear(argument)
                    ? Optional.of(argument)
                    : ofKeys(argument).map(this::timesWeight);
        case MIN -> ofTime ? Optional.of(argument) : ofKeys(argument);
        case MAX -> ofTime ? Optional.of(lastTime) : ofKeys(argument);
        case BOOL_AND, BOOL_OR -> ofKeys(argument);
        default -> Optional.empty();
      };
    }

    private Optional<Expression> ofKeys(Expression argument) {
      return Optional.of(argument).filter(grain::include);
    }

    private Optional<Expression> counted(Expression argument) {
      if (argument.equals(Expressions.truth())
          || (argument.hasColumn() && !typeOf(argument).getNullable())) {
        return Optional.of(weight());
      }
      Expression counts =
          Expressions.condition(
              Call.Operator.NOT, Expressions.condition(Call.Operator.IS_NULL, argument));
      return ofKeys(argument).map(_ -> timesWeight(counts));
    }

    private Expression timesWeight(Expression value) {
      Type.Kind kind = typeOf(value).getKind();
      Type wide =
          kind == Type.Kind.BOOLEAN || kind == Type.Kind.INTEGER
              ? BIGINT.toBuilder().setNullable(true).build()
              : HUGEINT;
      return Expressions.call(
          wide,
          Call.Operator.MULTIPLY,
          List.of(Expressions.call(wide, Call.Operator.CAST, List.of(value)), weight()));
    }

    /**
     * Whether its value for some records' sums is the sum of its values for each. No summand is
     * negative, so if it overflows for one record, it does so for the sums too.
     */
    private boolean isLinear(Expression expression) {
      List<Expression> operands = expression.getCall().getArgumentsList();
      if (expression.hasLiteral()) {
        Literal constant = expression.getLiteral();
        return constant.equals(Literal.getDefaultInstance())
            || (constant.hasInteger() && constant.getInteger() == 0);
      }
      Type.Kind kind = typeOf(expression).getKind();
      if (expression.hasColumn() || (kind != Type.Kind.BIGINT && kind != Type.Kind.HUGEINT)) {
        return kind == Type.Kind.BIGINT;
      }
      return switch (expression.getCall().getOperator()) {
        case CAST, ADD -> operands.stream().allMatch(this::isLinear);
        case MULTIPLY ->
            Stream.of(operands, operands.reversed())
                .anyMatch(pair -> isLinear(pair.getFirst()) && grain.include(pair.getLast()));
        case CASE ->
            IntStream.range(0, operands.size())
                .allMatch(
                    i ->
                        (i % 2 == 0 && i + 1 < operands.size())
                            ? grain.include(operands.get(i))
                            : isLinear(operands.get(i)));
        default -> false;
      };
    }

    private boolean isWhole(Expression expression) {
      return Set.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.HUGEINT)
          .contains(typeOf(expression).getKind());
    }

    private Expression weight() {
      return Expressions.column(log.columns().size() - 2);
    }

    private Type typeOf(Expression expression) {
      return Expressions.typesOf(List.of(expression), log.types()).getFirst();
    }
  }
}
