package org.muster.engine.duckdb.sql;

import static org.muster.engine.rows.QueryException.checkPlan;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Network;
import org.muster.core.plan.Type;
import org.muster.core.query.Problem;
import org.muster.core.query.RaisedError;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.rows.QueryException;

/** The only way by which a plan's own bytes get into a statement. */
final class Literals {
  private static final Pattern DIGITS = Pattern.compile("-?[0-9]{1,40}(\\.[0-9]{1,40})?");

  private Literals() {}

  static Value render(Literal literal, Type type) {
    return switch (literal.getValueCase()) {
      case VALUE_NOT_SET -> nullOf(type);
      case BOOLEAN -> Value.cast(Boolean.toString(literal.getBoolean()), type);
      case INTEGER -> integer(literal.getInteger(), type);
      case DIGITS -> {
        checkPlan(DIGITS.matcher(literal.getDigits()).matches(), "a malformed number");
        yield Value.cast(quote(literal.getDigits()), type);
      }
      case FLOATING -> Value.cast(quote(Double.toString(literal.getFloating())), type);
      case TEXT -> Value.cast(quote(literal.getText()), type);
      case NETWORK -> network(literal.getNetwork(), type);
    };
  }

  static Value nullOf(Type type) {
    return new Value(type, Value.sqlTypes(type).stream().map(name -> "NULL::" + name).toList());
  }

  static String quote(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new QueryException("text cannot hold a zero byte");
    }
    return "'" + text.replace("'", "''") + "'";
  }

  /** An expression that fails the query. */
  static String error(Problem problem, String message) {
    return "error('" + RaisedError.text(problem, message) + "')";
  }

  static String unsigned(long value) {
    return Long.toUnsignedString(value) + "::UBIGINT";
  }

  private static Value integer(long value, Type type) {
    if (type.getKind() == Type.Kind.TIMESTAMP) {
      return new Value(type, "make_timestamp(CAST(" + value + " AS BIGINT))");
    }
    if (type.getKind() == Type.Kind.DATE) {
      return new Value(type, "(DATE '1970-01-01' + CAST(" + value + " AS INTEGER))");
    }
    return Value.cast(Long.toString(value), type);
  }

  /** An address is given as a network of one. */
  static IpNetwork networkOf(Network network, Type type) {
    int length = network.getAddress().size();
    checkPlan(length == 4 || length == 16, "a malformed address");
    int bits = type.getKind() == Type.Kind.CIDR ? network.getBits() : 8 * length;
    checkPlan(bits >= 0 && bits <= 8 * length, "a malformed network");
    return IpNetwork.holding(IpAddress.of(network.getAddress().toByteArray()), bits);
  }

  private static Value network(Network network, Type type) {
    IpAddress address = networkOf(network, type).address();
    List<String> parts = new ArrayList<>();
    if (type.getKind() == Type.Kind.CIDR) {
      parts.add(network.getBits() + "::UTINYINT");
    }
    parts.addAll(
        0,
        List.of(
            address.family() + "::UTINYINT", unsigned(address.high()), unsigned(address.low())));
    return new Value(type, parts);
  }
}
