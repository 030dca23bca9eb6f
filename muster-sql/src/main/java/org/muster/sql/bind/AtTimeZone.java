package org.muster.sql.bind;

import java.util.List;
import org.muster.sql.functions.Arguments;
import org.muster.sql.functions.TimeZone;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;

/**
 * Binds {@code time AT TIME ZONE zone}. PostgreSQL converts a timestamptz to the zone's local time,
 * and a timestamp from it. Muster has one type for both, so the direction is read from how the
 * operand is written, and the query is rejected if that does not tell.
 */
final class AtTimeZone {
  private AtTimeZone() {}

  static Term bind(List<Syntax> operands, TermBinder binder) {
    Arguments call = binder.arguments("timezone", binder.bindAll(operands));
    return TimeZone.isUtc(call)
        ? call.as(1, SqlType.TIMESTAMP)
        : TimeZone.convert(call, isTimestamptz(operands.getLast(), binder));
  }

  private static boolean isTimestamptz(Syntax time, TermBinder binder) {
    if (time.is("class", "CAST") && CastBinder.TypeName.of(time).name().startsWith("timestamp")) {
      return CastBinder.TypeName.of(time).name().equals("timestamptz");
    }
    if (time.is("class", "COLUMN_REF") && binder.scope().statement().isStored(binder.bind(time))) {
      return false;
    }
    List<Syntax> operands = time.children("children");
    return switch (time.text("function_name")) {
      case "timezone" -> !isTimestamptz(operands.getLast(), binder);
      case "to_timestamp" -> true;
      case "+", "-", "min", "max" -> isTimestamptz(operands.getFirst(), binder);
      case "date_trunc", "time_bucket" -> isTimestamptz(operands.getLast(), binder);
      default ->
          throw new Rejection(
              "say which way to convert: x::timestamptz AT TIME ZONE gives the local time,"
                  + " and x::timestamp AT TIME ZONE gives UTC");
    };
  }
}
