package org.muster.data.sql.tree;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.util.Locale;
import org.muster.core.schema.IpNetwork;
import org.muster.data.sql.syntax.Rejection;

/** Reads a value from its text, as PostgreSQL would. */
public final class ValueText {
  private ValueText() {}

  /** A numeric gets the scale that it was written with, and an inet may turn out to be PREFIXED. */
  public static Constant parse(String text, SqlType type) {
    String trimmed = text.strip();
    try {
      return switch (type.kind()) {
        case TEXT, UNKNOWN, DIGITS -> Constant.text(text);
        case BOOLEAN -> Constant.of(truth(trimmed));
        case INTEGER -> Constant.integer(Integer.parseInt(trimmed));
        case BIGINT -> Constant.bigint(Long.parseLong(trimmed));
        case NUMERIC -> Constant.numeric(finite(trimmed));
        case QUOTIENT, DOUBLE -> new Constant(type, finite(trimmed).doubleValue());
        case DATE -> new Constant(type, Math.floorDiv(TimeText.timestamp(trimmed), TimeText.DAY));
        case TIMESTAMP -> new Constant(type, TimeText.timestamp(trimmed));
        case INTERVAL -> new Constant(type, TimeText.interval(trimmed));
        case INET -> address(trimmed);
        case CIDR, PREFIXED -> new Constant(type, IpNetwork.parse(trimmed));
      };
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw invalid(text, type);
    }
  }

  static Rejection invalid(String text, SqlType type) {
    String hint =
        type.isAddress() && text.contains("/")
            ? "; a network must have no bits set after its prefix"
            : "";
    return new Rejection("'" + Ascii.truncate(text, 60, "...") + "' is not a valid " + type + hint);
  }

  private static BigDecimal finite(String text) {
    BigDecimal value = new BigDecimal(text);
    if (!Double.isFinite(value.doubleValue()) || Math.abs(value.scale()) > 400) {
      throw new IllegalArgumentException();
    }
    return value;
  }

  private static Constant address(String text) {
    IpNetwork network = IpNetwork.parse(text);
    return network.bits() == network.address().width()
        ? new Constant(SqlType.INET, network.address())
        : new Constant(SqlType.PREFIXED, network);
  }

  private static boolean truth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "t", "true", "y", "yes", "on", "1" -> true;
      case "f", "false", "n", "no", "off", "0" -> false;
      default -> throw new IllegalArgumentException();
    };
  }
}
