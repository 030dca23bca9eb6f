package org.muster.engine.duckdb.sql;

import org.muster.core.plan.Type;
import org.muster.core.query.Problem;
import org.muster.core.schema.IntervalText;
import org.muster.engine.rows.Field;

/** Conversions between types, where PostgreSQL's differ from DuckDB's. */
final class Casts {
  private static final String NUMBER = "[-+]?[0-9.]+([eE][-+]?[0-9]+)?";

  private Casts() {}

  static Value cast(Value value, Type type) {
    if (value.kind() == type.getKind() && value.type().getScale() == type.getScale()) {
      return new Value(type, value.parts());
    }
    if (Field.of(type).size() > 1) {
      return value.isAddress() ? AddressSql.convert(value, type) : AddressSql.parse(value, type);
    }
    if (type.getKind() == Type.Kind.TEXT) {
      return new Value(type, text(value));
    }
    if (value.kind() == Type.Kind.DOUBLE && type.getKind() == Type.Kind.INTEGER) {
      // DuckDB checks the range before it rounds, so 2147483647.6 would wrap around.
      return Value.cast("CAST(" + value.sql() + " AS BIGINT)", type);
    }
    return Value.cast(value.kind() == Type.Kind.TEXT ? read(value.sql(), type) : value.sql(), type);
  }

  /** DuckDB alone would round '1.5' to an integer, take 'nan', and pass over parts of a time. */
  private static String read(String text, Type type) {
    return switch (type.getKind()) {
      case INTEGER, BIGINT -> checked(text, "[-+]?[0-9]+", "an integer");
      case DECIMAL -> checked(text, NUMBER, "a number");
      case DOUBLE -> "finite(CAST(" + checked(text, NUMBER, "a number") + " AS DOUBLE))";
      case DATE -> "make_timestamp(read_date(" + text + ") * " + IntervalText.DAY + ")";
      case TIMESTAMP -> "make_timestamp(read_timestamp(" + text + "))";
      case INTERVAL -> "read_interval(" + text + ")";
      default -> text;
    };
  }

  private static String checked(String text, String syntax, String what) {
    return ("CASE WHEN NOT regexp_full_match(%1$s, '\\s*%2$s\\s*')" + " THEN %3$s ELSE %1$s END")
        .formatted(
            text,
            syntax,
            Literals.error(Problem.INVALID_SYNTAX, "invalid input syntax for " + what));
  }

  private static String text(Value value) {
    if (value.isAddress()) {
      return "(" + AddressSql.host(value) + " || '/' || " + AddressSql.length(value) + ")";
    }
    if (value.kind() == Type.Kind.INTERVAL) {
      return "interval_text(%1$s, (%1$s // %2$d)::INTEGER)"
          .formatted(value.sql(), IntervalText.DAY);
    }
    String text = "CAST(" + value.sql() + " AS VARCHAR)";
    return value.kind() == Type.Kind.DOUBLE ? "regexp_replace(" + text + ", '\\.0$', '')" : text;
  }
}
