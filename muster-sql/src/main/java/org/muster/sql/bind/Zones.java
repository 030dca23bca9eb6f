package org.muster.sql.bind;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.functions.Arguments;
import org.muster.sql.functions.TimeZone;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;

/**
 * Binds what depends on whether a time is a timestamptz or a timestamp. Muster has one type for
 * both, so that is read from how the time is written, and the query is rejected if it cannot be.
 */
final class Zones {
  private Zones() {}

  /** AT TIME ZONE converts a timestamptz to the zone's local time, and a timestamp from it. */
  static Term convert(List<Syntax> operands, TermBinder binder) {
    Arguments call = binder.arguments("timezone", binder.bindAll(operands));
    if (TimeZone.isUtc(call)) {
      return call.as(1, SqlType.TIMESTAMP);
    }
    return TimeZone.convert(
        call,
        isZonedOperand(operands.getLast(), binder)
            .orElseThrow(
                () ->
                    new Rejection(
                        "say which way to convert: x::timestamptz AT TIME ZONE gives the local time,"
                            + " and x::timestamp AT TIME ZONE gives UTC")));
  }

  /** Prepares a value for becoming text. That of a timestamptz ends with its offset. */
  static Term forText(Syntax written, Term value, TermBinder binder) {
    if (!value.type().equals(SqlType.TIMESTAMP)) {
      return value;
    }
    Optional<Boolean> isZoned = isZoned(written, binder);
    if (isZoned.isEmpty() && binder.scope().statement().mayHaveZonedTimes()) {
      throw new Rejection(
          "say whether this text has a zone: write x::timestamptz::text or x::timestamp::text, or use to_char");
    }
    return isZoned.orElse(false)
        ? Terms.compute(Operator.CONCAT, Terms.cast(value, SqlType.TEXT), Constant.text("+00"))
        : value;
  }

  /**
   * Notes whether an expression that has just been bound may pass on a timestamptz.
   *
   * @param before whether the statement could have one before that expression
   */
  static void note(Syntax written, Term value, TermBinder binder, boolean before) {
    StatementContext statement = binder.scope().statement();
    if (value.type().isInterval()) {
      statement.addInterval(written);
    }
    if (!value.type().equals(SqlType.TIMESTAMP)) {
      statement.setMayHaveZonedTimes(before);
    } else if (!written.is("class", "COLUMN_REF") || written.flag("keyword")) {
      boolean ifUnknown = statement.mayHaveZonedTimes() || written.is("function_name", "timezone");
      statement.setMayHaveZonedTimes(before || isZoned(written, binder).orElse(ifUnknown));
    }
  }

  /** To AT TIME ZONE, a quoted literal is a timestamptz. */
  private static Optional<Boolean> isZonedOperand(Syntax time, TermBinder binder) {
    return time.is("class", "CONSTANT") ? Optional.of(true) : isZoned(time, binder);
  }

  private static Optional<Boolean> isZoned(Syntax time, TermBinder binder) {
    if (time.is("class", "CAST") && CastBinder.TypeName.of(time).name().startsWith("timestamp")) {
      return Optional.of(CastBinder.TypeName.of(time).name().equals("timestamptz"));
    }
    if (time.is("class", "COLUMN_REF") && time.flag("keyword")) {
      return Optional.of(true)
          .filter(_ -> time.texts("column_names").contains("current_timestamp"));
    }
    if (time.is("class", "COLUMN_REF")) {
      return Optional.of(false).filter(_ -> binder.scope().statement().isStored(binder.bind(time)));
    }
    List<Syntax> operands = time.children("children");
    return switch (time.text("function_name")) {
      case "timezone" -> isZonedOperand(operands.getLast(), binder).map(isZoned -> !isZoned);
      case "to_timestamp", "transaction_timestamp", "statement_timestamp" -> Optional.of(true);
      case "+" ->
          isZoned(
              binder.scope().statement().isInterval(operands.getFirst())
                  ? operands.getLast()
                  : operands.getFirst(),
              binder);
      case "-", "min", "max" -> isZoned(operands.getFirst(), binder);
      case "date_trunc", "time_bucket" -> isZoned(operands.getLast(), binder);
      default -> Optional.empty();
    };
  }
}
