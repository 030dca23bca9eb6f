package org.muster.engine.rows;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import org.muster.core.query.Problem;

/** Quotients and variances of any size, rounded where PostgreSQL rounds them. */
public final class Numerics {
  public static final int MAX_SCALE = 38;

  private static final int SIGNIFICANT_DIGITS = 16;
  static final int GROUP_DIGITS = 4;
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);
  private static final BigDecimal LIMB = BigDecimal.valueOf(1L << 32);

  private Numerics() {}

  /** Takes no exponent, with which a short text could stand for a number that fills memory. */
  public static BigDecimal parse(String digits) {
    try {
      if (digits.length() <= 1000 && digits.indexOf('e') < 0 && digits.indexOf('E') < 0) {
        return new BigDecimal(digits);
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw QueryException.invalidPlan("a number that is not plain digits");
  }

  /** As PostgreSQL casts a double to a numeric. */
  public static BigDecimal of(double value) {
    return new BigDecimal(value).round(DOUBLE_DIGITS).stripTrailingZeros();
  }

  /** Whether {@link #parse} takes this text. */
  public static boolean isPlain(String digits) {
    try {
      var _ = parse(digits);
      return true;
    } catch (QueryException _) {
      return false;
    }
  }

  /**
   * PostgreSQL holds digits in groups of four. It guesses the quotient's size from each operand's
   * first group, and keeps enough digits after the point to have 16 in all.
   */
  static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw new QueryException(Problem.DIVISION_BY_ZERO, "division by zero");
    }
    int groups = weight(dividend) - weight(divisor);
    if (firstGroup(dividend) <= firstGroup(divisor)) {
      groups--;
    }
    int scale =
        Math.max(
            SIGNIFICANT_DIGITS - groups * GROUP_DIGITS,
            Math.max(dividend.scale(), divisor.scale()));
    return dividend.divide(divisor, scale, RoundingMode.HALF_UP);
  }

  /** The sum of the squares of values that were each split into high * 2^32 + low. */
  static BigDecimal joinSquares(BigDecimal highs, BigDecimal mixed, BigDecimal lows) {
    return highs.multiply(LIMB).add(mixed).add(mixed).multiply(LIMB).add(lows);
  }

  static BigDecimal variance(long count, long degrees, BigDecimal sum, BigDecimal squares) {
    BigDecimal size = BigDecimal.valueOf(count);
    BigDecimal dividend = squares.multiply(size).subtract(sum.multiply(sum));
    return dividend.signum() <= 0
        ? BigDecimal.ZERO
        : divide(dividend, size.multiply(BigDecimal.valueOf(degrees)));
  }

  /** A deviation gets only as many digits after the point as its variance has. */
  static BigDecimal root(BigDecimal variance) {
    if (variance.signum() < 0) {
      throw new QueryException("cannot take square root of a negative number");
    }
    // The whole part of twice the root tells which way to round. Whole numbers are far quicker.
    BigInteger twice =
        variance.movePointRight(2 * variance.scale()).toBigIntegerExact().shiftLeft(2).sqrt();
    return new BigDecimal(twice.add(BigInteger.ONE).shiftRight(1), variance.scale());
  }

  /** The place of the first group of digits, which is 0 for the numbers from 1 to 9999. */
  static int weight(BigDecimal number) {
    return number.signum() == 0
        ? 0
        : Math.floorDiv(number.precision() - number.scale() - 1, GROUP_DIGITS);
  }

  private static int firstGroup(BigDecimal number) {
    return number.abs().movePointLeft(weight(number) * GROUP_DIGITS).intValue();
  }
}
