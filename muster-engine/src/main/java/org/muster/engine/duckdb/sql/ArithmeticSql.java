package org.muster.engine.duckdb.sql;

import static org.muster.core.plan.Type.Kind.DOUBLE;
import static org.muster.core.plan.Type.Kind.INTERVAL;
import static org.muster.core.plan.Type.Kind.TIMESTAMP;

import org.muster.core.plan.Type;
import org.muster.core.query.Problem;

/**
 * Arithmetic that fails where PostgreSQL's does. DuckDB checks whole numbers for overflow itself,
 * but gives NULL or infinity for the rest. An interval is a number of microseconds.
 */
final class ArithmeticSql {
  private ArithmeticSql() {}

  static Value add(Value left, String sign, Value right, Type type) {
    if (left.kind() == TIMESTAMP && right.kind() == TIMESTAMP) {
      return new Value(
          type, "(epoch_us(%s) %s epoch_us(%s))".formatted(left.sql(), sign, right.sql()));
    }
    return checked(operand(left, type) + " " + sign + " " + operand(right, type), type);
  }

  static Value multiply(Value left, Value right, Type type) {
    return checked(left.sql() + " * " + right.sql(), type);
  }

  static Value divide(Value left, Value right, boolean mayBeZero, Type type) {
    String operator =
        isWhole(left.type()) && isWhole(right.type()) && isWhole(type) ? " // " : " / ";
    return checked(left.sql() + operator + divisor(left, right, mayBeZero), type);
  }

  static Value modulo(Value left, Value right, boolean mayBeZero, Type type) {
    return Value.cast(left.sql() + " % " + divisor(left, right, mayBeZero), type);
  }

  static Value timeBucket(Value width, boolean knownPositive, Value time, Type type) {
    String micros = "epoch_us(" + time.sql() + ")";
    String step =
        knownPositive
            ? width.sql()
            : "CASE WHEN %s <= 0 THEN error('the width of a bucket must be positive') ELSE %s END"
                .formatted(width.sql(), width.sql());
    // The second remainder makes times before 1970 round down too.
    return new Value(
        type, "make_timestamp(%1$s - (%1$s %% %2$s + %2$s) %% %2$s)".formatted(micros, step));
  }

  private static String divisor(Value left, Value right, boolean mayBeZero) {
    if (!mayBeZero) {
      return right.sql();
    }
    return "CASE WHEN %s = 0 AND %s IS NOT NULL THEN %s ELSE %s END"
        .formatted(
            right.sql(),
            left.sql(),
            Literals.error(Problem.DIVISION_BY_ZERO, "division by zero"),
            right.sql());
  }

  private static String operand(Value value, Type result) {
    return value.kind() == INTERVAL && result.getKind() != INTERVAL
        ? "to_microseconds(" + value.sql() + ")"
        : value.sql();
  }

  private static Value checked(String sql, Type type) {
    return type.getKind() == DOUBLE
        ? new Value(type, "finite(" + sql + ")")
        : Value.cast(sql, type);
  }

  private static boolean isWhole(Type type) {
    return type.getKind() != DOUBLE && type.getKind() != Type.Kind.DECIMAL;
  }
}
