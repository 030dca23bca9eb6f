package org.muster.data.engine.sql;

import org.muster.core.plan.Type;
import org.muster.data.engine.rows.Field;

/** Conversions between types, where PostgreSQL's differ from DuckDB's. */
final class Casts {
  private Casts() {}

  static Value cast(Value value, Type type) {
    if (value.kind() == type.getKind() && value.type().getScale() == type.getScale()) {
      return new Value(type, value.parts());
    }
    if (Field.of(type).size() > 1) {
      return value.isAddress() ? Addresses.convert(value, type) : Addresses.parse(value, type);
    }
    if (type.getKind() == Type.Kind.TEXT) {
      return new Value(type, text(value));
    }
    if (value.kind() == Type.Kind.TEXT && type.getKind() == Type.Kind.INTERVAL) {
      return Value.cast("epoch_us(CAST(" + value.sql() + " AS INTERVAL))", type);
    }
    if (value.kind() == Type.Kind.TEXT
        && (type.getKind() == Type.Kind.INTEGER || type.getKind() == Type.Kind.BIGINT)) {
      // DuckDB would round '1.5'.
      return Value.cast(
          ("CASE WHEN NOT regexp_full_match(%1$s, '\\s*[-+]?[0-9]+\\s*')"
                  + " THEN error('invalid input syntax for an integer') ELSE %1$s END")
              .formatted(value.sql()),
          type);
    }
    return Value.cast(value.sql(), type);
  }

  private static String text(Value value) {
    if (value.isAddress()) {
      return "(" + Addresses.host(value) + " || '/' || " + Addresses.length(value) + ")";
    }
    if (value.kind() == Type.Kind.INTERVAL) {
      return "interval_text(" + value.sql() + ")";
    }
    String text = "CAST(" + value.sql() + " AS VARCHAR)";
    return value.kind() == Type.Kind.DOUBLE ? "regexp_replace(" + text + ", '\\.0$', '')" : text;
  }
}
