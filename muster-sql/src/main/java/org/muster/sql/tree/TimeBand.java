package org.muster.sql.tree;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.plan.Call.Operator;

/**
 * Join conditions which say that a time of the left side lies within a fixed distance of a time of
 * the right side: {@code right + from <= left <= right + to}, where either end may be strict.
 *
 * @param from in microseconds, as {@code to} is
 * @param conditions those of the join's conditions that say so
 */
public record TimeBand(Variable left, Variable right, long from, long to, List<Term> conditions) {
  /** Longer distances are left alone, so that no arithmetic on them can overflow. */
  private static final long FARTHEST = Duration.ofDays(365).toNanos() / 1000;

  /** A test that one term is less or greater than another. */
  public record Comparison(Term first, Operator operator, Term second) {
    private static final ImmutableMap<Operator, Operator> MIRRORED =
        ImmutableMap.of(
            Operator.LESS, Operator.GREATER,
            Operator.GREATER, Operator.LESS,
            Operator.LESS_OR_EQUAL, Operator.GREATER_OR_EQUAL,
            Operator.GREATER_OR_EQUAL, Operator.LESS_OR_EQUAL);

    public static Optional<Comparison> of(Term condition) {
      return condition instanceof Apply test && MIRRORED.containsKey(test.operator())
          ? Optional.of(new Comparison(test.argument(0), test.operator(), test.argument(1)))
          : Optional.empty();
    }

    /** The same test, turned round if its second term is the given one. */
    public Comparison withFirst(Term term) {
      return second.equals(term)
          ? new Comparison(
              /* first= */ second, MIRRORED.getOrDefault(operator, operator), /* second= */ first)
          : this;
    }
  }

  /** One end of a band. */
  private record End(Variable left, Variable right, long distance, boolean upper, Term condition) {}

  public static Optional<TimeBand> of(Node.Join join) {
    List<End> ends = join.conditions().stream().flatMap(each -> end(join, each).stream()).toList();
    for (End lower : ends) {
      for (End upper : ends) {
        boolean sameTimes = lower.left.equals(upper.left) && lower.right.equals(upper.right);
        if (sameTimes && !lower.upper && upper.upper && lower.distance < upper.distance) {
          return Optional.of(
              new TimeBand(
                  lower.left,
                  lower.right,
                  lower.distance,
                  upper.distance,
                  List.of(lower.condition, upper.condition)));
        }
      }
    }
    return Optional.empty();
  }

  public long width() {
    return to - from;
  }

  public static Term plus(Term time, long micros) {
    return micros == 0 ? time : Terms.compute(Operator.ADD, time, interval(micros));
  }

  public static Term bucket(long micros, Term time) {
    return Apply.of(Operator.TIME_BUCKET, SqlType.TIMESTAMP, interval(micros), time);
  }

  public static Constant interval(long micros) {
    return new Constant(SqlType.INTERVAL, micros);
  }

  private static Optional<End> end(Node.Join join, Term condition) {
    Optional<Comparison> comparison = Comparison.of(condition);
    Sum sum = new Sum();
    if (comparison.isEmpty()
        || !sum.add(comparison.get().first, 1)
        || !sum.add(comparison.get().second, -1)
        || sum.signs.size() != 2) {
      return Optional.empty();
    }
    List<Variable> times = List.copyOf(sum.signs.keySet());
    Variable one = times.getFirst();
    Variable other = times.getLast();
    Variable left = Equality.spans(join, one, other) ? one : other;
    Variable right = left.equals(one) ? other : one;
    int sign = sum.signs.getOrDefault(left, 0);
    if (!Equality.spans(join, left, right) || sum.signs.getOrDefault(right, 0) != -sign) {
      return Optional.empty();
    }
    // The condition compares sign * (left - right) + constant with zero.
    Operator operator = comparison.get().operator;
    boolean less = operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL;
    return Optional.of(new End(left, right, -sign * sum.constant, less == (sign > 0), condition));
  }

  /** A sum of times, each added or subtracted once, and of constant intervals. */
  private static final class Sum {
    final Map<Variable, Integer> signs = new LinkedHashMap<>();
    long constant;

    /** False if the term is no such sum. */
    boolean add(Term term, int sign) {
      return switch (term) {
        case Variable time ->
            time.type().equals(SqlType.TIMESTAMP) && signs.put(time, sign) == null;
        case Constant distance -> {
          boolean usable =
              distance.type().isInterval()
                  && !distance.isNull()
                  && distance.asLong() > -FARTHEST
                  && distance.asLong() < FARTHEST;
          constant += usable ? sign * distance.asLong() : 0;
          yield usable;
        }
        case Apply call ->
            switch (call.operator()) {
              case ADD -> add(call.argument(0), sign) && add(call.argument(1), sign);
              case SUBTRACT -> add(call.argument(0), sign) && add(call.argument(1), -sign);
              case CAST ->
                  call.type().isInterval()
                      && call.argument(0).type().isInterval()
                      && add(call.argument(0), sign);
              default -> false;
            };
      };
    }
  }
}
