package org.muster.engine.duckdb;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigInteger;
import java.util.function.BinaryOperator;
import org.muster.core.query.Problem;
import org.muster.core.schema.IpAddress;
import org.muster.engine.rows.QueryException;

/**
 * Computes with the texts of addresses as unsigned numbers. Where PostgreSQL fails, each method
 * throws {@link IllegalArgumentException}.
 */
final class AddressNumbers {
  private AddressNumbers() {}

  static String add(String text, long distance) {
    IpAddress address = IpAddress.parse(text);
    BigInteger sum = number(address).add(BigInteger.valueOf(distance));
    checkRange(sum.signum() >= 0 && sum.bitLength() <= address.width());
    return text(address.family(), sum);
  }

  /** As in PostgreSQL, the difference of two IPv6 addresses wraps around at 128 bits. */
  static long difference(String left, String right) {
    IpAddress one = IpAddress.parse(left);
    BigInteger difference = number(one).subtract(number(sameFamily(one, right)));
    long low = difference.longValue();
    checkRange(difference.shiftRight(Long.SIZE).longValue() == (low < 0 ? -1 : 0));
    return low;
  }

  private static void checkRange(boolean holds) {
    if (!holds) {
      throw new QueryException(Problem.OUT_OF_RANGE, "result is out of range");
    }
  }

  static String combine(String left, String right, BinaryOperator<BigInteger> operator) {
    IpAddress one = IpAddress.parse(left);
    return text(one.family(), operator.apply(number(one), number(sameFamily(one, right))));
  }

  static String complement(String text) {
    IpAddress address = IpAddress.parse(text);
    return text(address.family(), number(address).not());
  }

  private static IpAddress sameFamily(IpAddress one, String text) {
    IpAddress other = IpAddress.parse(text);
    checkArgument(one.family() == other.family(), "cannot combine inet values of different sizes");
    return other;
  }

  private static BigInteger number(IpAddress address) {
    return new BigInteger(1, address.toBytes());
  }

  private static String text(int family, BigInteger number) {
    IpAddress address =
        family == 4
            ? IpAddress.ipv4(number.intValue())
            : IpAddress.ipv6(number.shiftRight(Long.SIZE).longValue(), number.longValue());
    return address.toString();
  }
}
