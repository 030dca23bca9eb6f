package org.muster.peer.postgres.statement;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.BinaryValues;
import org.muster.peer.postgres.wire.ClientText;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;

/**
 * Writes a parameter as SQL. Its value is always inside quotes, so it can never become syntax, and
 * the answer's stored text shows what was really asked.
 */
final class ParameterLiterals {
  private ParameterLiterals() {}

  static String textOf(int oid, byte[] value, boolean binary) throws SqlError {
    String text = binary ? decode(oid, value) : ClientText.decode(value);
    if (text.indexOf('\0') >= 0) {
      throw new SqlError(State.INVALID_VALUE, "A parameter holds a zero byte.");
    }
    return text;
  }

  /** Text stays untyped, so that a driver's string can be compared with an address or a time. */
  static String of(int oid, @Nullable String text) {
    String literal = text == null ? "NULL" : SqlText.quote(text);
    return castOf(oid).map(type -> cast(literal, type)).orElse(literal);
  }

  static String cast(String literal, String type) {
    return "CAST(" + literal + " AS " + type + ")";
  }

  static Optional<String> castOf(int oid) {
    return ValueType.withOid(oid).flatMap(ParameterLiterals::castTarget);
  }

  static Optional<String> castTarget(ValueType type) {
    return switch (type) {
      case TEXT, VARCHAR, NAME -> Optional.empty();
      case OID -> Optional.of("bigint");
      case SMALLINT -> Optional.of("integer");
      case REAL -> Optional.of("double precision");
      case TIMESTAMP -> Optional.of("timestamp");
      case INSTANT -> Optional.of("timestamptz");
      case BOOLEAN, INTEGER, BIGINT, DOUBLE, NUMERIC, DATE, INTERVAL, INET, CIDR ->
          Optional.of(type.sqlName());
      default -> castTarget(type.element().orElseThrow()).map(element -> element + "[]");
    };
  }

  private static String decode(int oid, byte[] value) throws SqlError {
    Optional<ValueType> type = oid == 0 ? Optional.of(ValueType.TEXT) : ValueType.withOid(oid);
    if (type.isEmpty()) {
      throw new SqlError(State.UNSUPPORTED, "Parameters of type " + oid + " are not supported.");
    }
    try {
      return BinaryValues.decode(type.get(), value);
    } catch (RuntimeException malformed) {
      throw new SqlError(State.INVALID_VALUE, "A parameter is no " + type.get().sqlName() + ".");
    }
  }
}
