package org.muster.sql.functions;

import java.math.BigDecimal;
import java.util.Locale;
import org.muster.core.plan.Call.Operator;
import org.muster.core.schema.IntervalText;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.ValueText;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Conversions;
import org.muster.sql.typing.ExplicitCasts;
import org.muster.sql.typing.IntervalParts;

/** Functions on timestamps and intervals. */
final class TimeFunctions {
  private static final Constant EPOCH = new Constant(SqlType.TIMESTAMP, 0L);
  private static final long YEAR_2000 = 946_684_800;
  private static final Constant FIRST_MONDAY =
      new Constant(SqlType.TIMESTAMP, 4 * IntervalText.DAY);

  private TimeFunctions() {}

  static void addTo(Functions functions) {
    functions.add("now", 0, Arguments::now);
    functions.add(
        "transaction_timestamp statement_timestamp",
        0,
        call -> Conversions.cast(call.now(), SqlType.TIMESTAMPTZ));
    functions.add(
        "time_bucket",
        2,
        call -> bucket(call.as(0, SqlType.INTERVAL), call.timestamp(1, SqlType.TIMESTAMP)));
    functions.add("date_bin", 3, TimeFunctions::bin);
    functions.add("timezone", 2, TimeZone::convert);
    functions.add("date_trunc", 2, TimeFunctions::truncate);
    functions.add("date", 1, call -> ExplicitCasts.cast(call.get(0), SqlType.DATE));
    functions.add("extract", 2, TimeFunctions::extract);
    functions.add("date_part", 2, call -> Terms.cast(extract(call), SqlType.DOUBLE));
    functions.add(
        "to_timestamp", 1, 2, call -> call.size() == 1 ? fromEpoch(call) : TimeFormats.read(call));
    functions.add(
        "justify_hours",
        1,
        call -> Conversions.cast(call.as(0, SqlType.INTERVAL), SqlType.JUSTIFIED));
    functions.add(
        "to_char",
        2,
        call ->
            call.get(0).type().isNumber()
                ? NumberFormats.withTemplate(call)
                : TimeFormats.write(call));
    functions.add("age", 1, 2, TimeFunctions::age);
  }

  private static Term bin(Arguments call) {
    SqlType type = Conversions.timestampOf(SqlType.TIMESTAMPTZ, call.get(1), call.get(2));
    return bucket(call.as(0, SqlType.INTERVAL), call.as(1, type), call.as(2, type));
  }

  /** Below a month, an age is the plain difference. An interval here cannot hold months. */
  private static Term age(Arguments call) {
    SqlType type = Conversions.timestampOf(SqlType.TIMESTAMPTZ, call.terms().toArray(Term[]::new));
    Term end = call.size() == 1 ? bucket(interval(IntervalText.DAY), call.now()) : call.as(0, type);
    Term start = call.as(call.size() - 1, type);
    return Terms.failIf(
        Terms.or(isMonthAfter(end, start), isMonthAfter(start, end)),
        "age is supported below one month; subtract the timestamps instead",
        Arithmetic.subtract(end, start));
  }

  /** Whether PostgreSQL counts at least one whole month from the earlier time to the later. */
  private static Term isMonthAfter(Term later, Term earlier) {
    Term month = Apply.of(Operator.DATE_TRUNC, SqlType.TIMESTAMP, Constant.text("month"), earlier);
    Term next = Terms.compute(Operator.ADD_MONTHS, month, Constant.integer(1));
    Term afterNext = Terms.compute(Operator.ADD_MONTHS, month, Constant.integer(2));
    return Terms.or(
        Terms.test(
            Operator.GREATER_OR_EQUAL,
            later,
            Arithmetic.add(next, Arithmetic.subtract(earlier, month))),
        Terms.test(Operator.GREATER_OR_EQUAL, later, afterNext));
  }

  /** PostgreSQL counts from the year 2000, which decides how a fraction is rounded. */
  private static Term fromEpoch(Arguments call) {
    Term number = call.number(0);
    Term seconds =
        Arithmetic.subtract(
            number.type().isInteger() ? number : call.as(0, SqlType.DOUBLE),
            Constant.bigint(YEAR_2000));
    return Arithmetic.add(
        new Constant(SqlType.TIMESTAMPTZ, YEAR_2000 * IntervalText.SECOND),
        Arithmetic.multiply(interval(IntervalText.SECOND), seconds));
  }

  private static Term truncate(Arguments call) {
    String unit = call.constantText(0, "hour").toLowerCase(Locale.ROOT);
    if (call.get(1).type().isInterval()) {
      if (ValueText.unit(unit) > IntervalText.DAY) {
        throw new Rejection("an interval has no " + unit);
      }
      return IntervalParts.truncate(call.get(1), ValueText.unit(unit));
    }
    Term time = call.timestamp(1);
    return switch (unit) {
      case "month", "quarter", "year" ->
          Apply.of(Operator.DATE_TRUNC, time.type(), Constant.text(unit), time);
      case "w", "week", "weeks" -> bucket(interval(ValueText.unit(unit)), time, FIRST_MONDAY);
      default -> bucket(interval(ValueText.unit(unit)), time);
    };
  }

  private static Term extract(Arguments call) {
    String field = call.constantText(0, "hour").toLowerCase(Locale.ROOT).replaceFirst("s$", "");
    boolean ofInterval = call.get(1).type().isInterval();
    Term time = ofInterval ? call.get(1) : call.timestamp(1);
    Term total = Arithmetic.microseconds(ofInterval ? time : Arithmetic.subtract(time, EPOCH));
    if (field.equals("epoch")) {
      return scaled(total, 6);
    }
    Term ofDay =
        ofInterval
            ? IntervalParts.time(time)
            : Arithmetic.microseconds(
                Arithmetic.subtract(time, bucket(interval(IntervalText.DAY), time)));
    return switch (field) {
      case "microsecond" -> scaled(within(ofDay, IntervalText.MINUTE, 1), 0);
      case "millisecond" -> scaled(within(ofDay, IntervalText.MINUTE, 1), 3);
      case "second" -> scaled(within(ofDay, IntervalText.MINUTE, 1), 6);
      case "minute" -> scaled(within(ofDay, IntervalText.HOUR, IntervalText.MINUTE), 0);
      case "hour" -> scaled(Arithmetic.divide(ofDay, Constant.bigint(IntervalText.HOUR)), 0);
      case "day", "dow", "isodow", "doy", "week", "month", "quarter", "year", "isoyear" -> {
        if (ofInterval && !field.equals("day")) {
          throw new Rejection("an interval has no " + field);
        }
        yield ofInterval
            ? scaled(IntervalParts.daysOrNull(time), 0)
            : Apply.of(Operator.DATE_PART, SqlType.WHOLE, Constant.text(field), time);
      }
      default -> throw new Rejection("the field \"" + field + "\" is not supported");
    };
  }

  private static Term within(Term microseconds, long period, long unit) {
    return Arithmetic.divide(
        Arithmetic.modulo(microseconds, Constant.bigint(period)), Constant.bigint(unit));
  }

  private static Term scaled(Term whole, int scale) {
    return scale == 0
        ? Terms.cast(whole, SqlType.WHOLE)
        : Arithmetic.multiply(whole, Constant.numeric(BigDecimal.ONE.movePointLeft(scale)));
  }

  private static Term bucket(Term width, Term time) {
    return Apply.of(Operator.TIME_BUCKET, time.type(), width, time);
  }

  private static Term bucket(Term width, Term time, Term origin) {
    Term shift = Arithmetic.subtract(origin, EPOCH);
    return Arithmetic.add(bucket(width, Arithmetic.subtract(time, shift)), shift);
  }

  private static Constant interval(long microseconds) {
    return new Constant(SqlType.INTERVAL, microseconds);
  }
}
