package org.muster.sql.typing;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.muster.core.plan.Call.Operator;
import org.muster.core.query.Problem;
import org.muster.core.query.RaisedError;
import org.muster.core.schema.IntervalText;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;

/**
 * The days of an interval, and the rest of it. PostgreSQL holds the two apart: {@code extract(hour
 * ...)} is 25 for '25 hours' and 1 for '1 day 1 hour', although they are equal.
 *
 * <p>Muster holds only the length, which is all that comparing, grouping and adding to a timestamp
 * need. The days are derived from the interval's type, or from the arithmetic that made it. Where
 * neither tells, whatever depends on them is rejected.
 */
public final class IntervalParts {
  private static final Constant DAY = Constant.bigint(IntervalText.DAY);
  private static final Constant ZERO = Constant.bigint(0);
  private static final Constant BILLION_MICROSECONDS = Constant.bigint(1_000_000_000);
  private static final String UNKNOWN_DAYS =
      "this depends on how the interval divides into days and hours, which is not known here;"
          + " write justify_hours(x) in its place, or use extract(epoch FROM x)";

  private IntervalParts() {}

  /** NULL where the interval is, although its days may be known without reading all of it. */
  public static Term daysOrNull(Term interval) {
    return Terms.onlyIf(Terms.isNotNull(interval), days(interval));
  }

  private static Term days(Term interval) {
    return knownDays(interval).orElseThrow(IntervalParts::unknownDays);
  }

  static Rejection unknownDays() {
    return new Rejection(UNKNOWN_DAYS);
  }

  /** The microseconds that are not part of the days. */
  public static Term time(Term interval) {
    return Arithmetic.subtract(
        Arithmetic.microseconds(interval), Arithmetic.multiply(days(interval), DAY));
  }

  /** Drops what is finer than the unit, which is at most a day. */
  public static Term truncate(Term interval, long unit) {
    Term time = time(interval);
    Term dropped = unit >= IntervalText.DAY ? time : Arithmetic.modulo(time, Constant.bigint(unit));
    return Apply.of(
        Operator.SUBTRACT, interval.type(), interval, Terms.cast(dropped, SqlType.DAYLESS));
  }

  /** Rounds to a number of microseconds, with halves away from zero. */
  public static Term round(Term interval, long unit) {
    Term negative = Terms.test(Operator.LESS, time(interval), ZERO);
    Term half =
        Terms.choose(
            negative,
            new Constant(SqlType.DAYLESS, -unit / 2),
            new Constant(SqlType.DAYLESS, unit / 2));
    return truncate(Arithmetic.add(interval, half), unit);
  }

  /** The sum of intervals. The days are added up separately, so that they stay known. */
  public static Term sum(Term interval, UnaryOperator<Term> sumOf) {
    if (interval.type().equals(SqlType.DAYLESS) || knownDays(interval).isEmpty()) {
      return sumOf.apply(interval);
    }
    return Arithmetic.add(
        sumOf.apply(Terms.cast(Arithmetic.multiply(daysOrNull(interval), DAY), SqlType.JUSTIFIED)),
        sumOf.apply(Terms.cast(time(interval), SqlType.DAYLESS)));
  }

  /**
   * The interval multiplied or divided by a double. PostgreSQL rounds what comes of the days to a
   * microsecond before it adds the rest.
   */
  static Term scale(Operator operator, Term interval, Term factor) {
    if (interval.type().equals(SqlType.DAYLESS)) {
      return scaleLength(operator, interval, factor, SqlType.DAYLESS);
    }
    if (knownDays(interval).isEmpty()) {
      // A literal such as '1 day -23 hours' has days, however short it is.
      Term longest =
          interval instanceof Constant
              ? new Constant(SqlType.INTERVAL, IntervalText.DAY)
              : interval;
      return unlessDaysMatter(longest, scaleLength(operator, interval, factor, SqlType.INTERVAL));
    }
    Term days = Terms.compute(operator, Terms.cast(days(interval), SqlType.DOUBLE), factor);
    Term whole = Terms.compute(Operator.TRUNC, days);
    Term seconds = Arithmetic.multiply(Arithmetic.subtract(days, whole), Constant.integer(86_400));
    Term rest = toMicroseconds(Arithmetic.multiply(seconds, Constant.integer(1_000_000)));
    Term time = Terms.compute(operator, Terms.cast(time(interval), SqlType.DOUBLE), factor);
    Term ofDays = Arithmetic.add(Arithmetic.multiply(toMicroseconds(whole), DAY), rest);
    Term ofTime = Arithmetic.subtract(toMicroseconds(Arithmetic.add(time, rest)), rest);
    return Arithmetic.add(
        Terms.cast(ofDays, SqlType.JUSTIFIED), Terms.cast(ofTime, SqlType.DAYLESS));
  }

  /** The average of intervals, given their sum, their number, and a way to find a greatest. */
  public static Term average(Term interval, Term sum, Term count, UnaryOperator<Term> maxOf) {
    return knownDays(interval).isPresent()
        ? Arithmetic.divide(sum, count)
        : unlessDaysMatter(
            maxOf.apply(length(interval)),
            scaleLength(Operator.DIVIDE, sum, Terms.cast(count, SqlType.DOUBLE), SqlType.INTERVAL));
  }

  private static Term scaleLength(Operator operator, Term interval, Term factor, SqlType type) {
    Term length = Terms.cast(Arithmetic.microseconds(interval), SqlType.DOUBLE);
    return Terms.cast(toMicroseconds(Terms.compute(operator, length, factor)), type);
  }

  /** Days that are not known can change the result by a microsecond, which a short one shows. */
  private static Term unlessDaysMatter(Term longest, Term result) {
    return Terms.failIf(
        Terms.and(
            Terms.test(Operator.GREATER_OR_EQUAL, length(longest), DAY),
            Terms.test(Operator.LESS, length(result), BILLION_MICROSECONDS),
            Terms.test(Operator.NOT_EQUAL, length(result), ZERO)),
        RaisedError.text(Problem.UNKNOWN_DAYS, UNKNOWN_DAYS),
        result);
  }

  private static Term length(Term interval) {
    return Terms.compute(Operator.ABS, Arithmetic.microseconds(interval));
  }

  private static Term toMicroseconds(Term number) {
    return Terms.cast(number, SqlType.BIGINT);
  }

  /** The interval as PostgreSQL spells it; empty if the default spelling, as justified, must do. */
  public static Optional<Term> text(Term interval, SqlType type) {
    return interval.type().equals(SqlType.JUSTIFIED)
        ? Optional.empty()
        : knownDays(interval).map(days -> Apply.of(Operator.INTERVAL_TEXT, type, interval, days));
  }

  /** Whether the term is a constant that is both without days and justified, or is NULL. */
  static boolean isShortConstant(Term term) {
    return term instanceof Constant constant
        && constant.type().equals(SqlType.DAYLESS)
        && (constant.isNull() || constant.asLong() / IntervalText.DAY == 0);
  }

  private static Optional<Term> knownDays(Term interval) {
    if (interval.type().equals(SqlType.DAYLESS)
        || interval.equals(Constant.nullOf(SqlType.INTERVAL))) {
      return Optional.of(ZERO);
    }
    if (interval.type().equals(SqlType.JUSTIFIED)) {
      return Optional.of(Arithmetic.divide(Arithmetic.microseconds(interval), DAY));
    }
    if (!interval.type().isInterval() || !(interval instanceof Apply call)) {
      return Optional.empty();
    }
    if (call.is(Operator.CASE)) {
      return daysOfBranches(call);
    }
    Optional<Term> first = knownDays(call.argument(0));
    return switch (call.operator()) {
      case CAST -> first.or(() -> multipliedDays(uncast(call.argument(0))));
      case NEGATE -> first.map(days -> Arithmetic.subtract(ZERO, days));
      case ADD ->
          first.flatMap(
              days -> knownDays(call.argument(1)).map(more -> Arithmetic.add(days, more)));
      case SUBTRACT ->
          first.flatMap(
              days -> knownDays(call.argument(1)).map(less -> Arithmetic.subtract(days, less)));
      default -> Optional.empty();
    };
  }

  private static Optional<Term> daysOfBranches(Apply choice) {
    List<Term> arguments = new ArrayList<>();
    for (Term argument : choice.arguments()) {
      Optional<Term> days =
          argument.type().isInterval() ? knownDays(argument) : Optional.of(argument);
      if (days.isEmpty()) {
        return Optional.empty();
      }
      arguments.add(days.orElseThrow());
    }
    return Optional.of(Apply.of(Operator.CASE, SqlType.BIGINT, arguments));
  }

  /** The days of a whole multiple, which is computed in microseconds. */
  private static Optional<Term> multipliedDays(Term microseconds) {
    List<Term> factors = microseconds.argumentsOf(Operator.MULTIPLY);
    return factors.isEmpty() || !microseconds.type().isInteger()
        ? Optional.empty()
        : knownDays(uncast(factors.getFirst()))
            .map(days -> Arithmetic.multiply(days, factors.getLast()));
  }

  /** The term without any casts to numbers. */
  private static Term uncast(Term term) {
    return term.is(Operator.CAST) && term.type().isNumber()
        ? uncast(term.argumentsOf(Operator.CAST).getFirst())
        : term;
  }
}
