package org.muster.engine.rows;

import static java.math.BigDecimal.ONE;
import static java.math.RoundingMode.HALF_UP;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import org.muster.core.query.Problem;

/**
 * Roots, powers and logarithms of numerics, with the digits that PostgreSQL 15 gives them. It
 * guesses the result's size, and keeps enough decimals for 16 digits, or as many as an argument
 * has. The guesses here are the same.
 *
 * <p>Logarithms are summed in fixed point: a whole number stands for itself divided by 2^bits.
 */
public final class NumericFunctions {
  private static final int DIGITS = 16;
  private static final int MOST_DECIMALS = 1000;
  private static final int GUARD_DIGITS = 8;
  private static final int GUARD_BITS = 48;

  /** A result must fit a double, and lie within this many powers of ten from 1. */
  private static final int RANGE = 308;

  /** PostgreSQL's value, whose last digit decides some guesses. */
  private static final double LOG10_OF_E = 0.434294481903252;

  private static final BigDecimal TENTH = new BigDecimal("0.1");
  private static final BigDecimal HUNDREDTH = new BigDecimal("0.01");
  private static final BigDecimal HALF = new BigDecimal("0.5");
  private static final int LN_2_BITS = bitsFor(4 * MOST_DECIMALS);
  private static final BigInteger LN_2 = lnNearOne(BigInteger.TWO.shiftLeft(LN_2_BITS), LN_2_BITS);

  private NumericFunctions() {}

  static BigDecimal sqrt(BigDecimal number) {
    return Numerics.root(number.setScale(scale(2 * Numerics.weight(number) + 1, number, number)));
  }

  static BigDecimal ln(BigDecimal number) {
    return ln(number, scale(sizeOfLn(number), number, number));
  }

  static BigDecimal log(BigDecimal base, BigDecimal number) {
    int scale = scale(sizeOfLn(number) - sizeOfLn(base), base, number);
    int bits = bitsFor(scale + 4 - 2 * Math.min(0, sizeOfLn(base)));
    BigInteger divisor = fixedLn(base, bits);
    if (divisor.signum() == 0) {
      throw new QueryException(Problem.DIVISION_BY_ZERO, "division by zero");
    }
    return new BigDecimal(fixedLn(number, bits)).divide(new BigDecimal(divisor), scale, HALF_UP);
  }

  static BigDecimal exp(BigDecimal exponent) {
    double size = inRange(exponent.doubleValue() * LOG10_OF_E);
    return exp(exponent, scale((int) size, exponent, exponent));
  }

  static BigDecimal power(BigDecimal base, BigDecimal exponent) {
    boolean isWhole = exponent.stripTrailingZeros().scale() <= 0;
    if (base.signum() == 0 && exponent.signum() < 0) {
      throw new QueryException("zero raised to a negative power is undefined");
    }
    if (base.signum() < 0 && !isWhole) {
      throw new QueryException(
          "a negative number raised to a non-integer power yields a complex result");
    }
    if (isWhole && exponent.toBigInteger().bitLength() < Integer.SIZE) {
      return wholePower(base, exponent.intValue());
    }
    if (base.signum() == 0) {
      return BigDecimal.ZERO.setScale(DIGITS);
    }
    int rough = Math.max(0, GUARD_DIGITS - sizeOfLn(base.abs()));
    double size = inRange(lnOfPower(base, exponent, rough).doubleValue() * LOG10_OF_E);
    int scale = scale((int) size, base, exponent);
    int fine = Math.max(0, Math.max(0, scale + (int) size) + GUARD_DIGITS - sizeOfLn(base.abs()));
    BigDecimal result = exp(lnOfPower(base, exponent, fine), scale);
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result;
  }

  private static BigDecimal lnOfPower(BigDecimal base, BigDecimal exponent, int scale) {
    return ln(base.abs(), scale).multiply(exponent).setScale(scale, HALF_UP);
  }

  /** Its decimals do not follow its size, so a small one is zero. */
  private static BigDecimal wholePower(BigDecimal base, int exponent) {
    int scale = scale(0, base, base);
    if (base.signum() == 0) {
      return (exponent == 0 ? ONE : BigDecimal.ZERO).setScale(scale);
    }
    double size = exponent * roughLn(base.abs()) * LOG10_OF_E;
    if (size < -scale - 2) {
      return BigDecimal.ZERO.setScale(scale);
    }
    MathContext digits = new MathContext(scale + (int) inRange(size) + 2 * DIGITS);
    // BigDecimal takes no exponent of ten digits.
    return base.pow(exponent / 4, digits)
        .pow(4, digits)
        .multiply(base.pow(exponent % 4, digits))
        .setScale(scale, HALF_UP);
  }

  private static int scale(int size, BigDecimal one, BigDecimal other) {
    return Math.clamp(
        Math.max(DIGITS - size, Math.max(one.scale(), other.scale())), 0, MOST_DECIMALS);
  }

  private static double inRange(double size) {
    if (Math.abs(size) > RANGE) {
      throw new QueryException(
          Problem.OUT_OF_RANGE, "value out of range: " + (size > 0 ? "overflow" : "underflow"));
    }
    return size;
  }

  /** The power of ten of the logarithm, as PostgreSQL guesses it from two groups of digits. */
  private static int sizeOfLn(BigDecimal number) {
    if (number.signum() <= 0) {
      throw new QueryException(
          "cannot take logarithm of " + (number.signum() == 0 ? "zero" : "a negative number"));
    }
    BigDecimal distance = number.subtract(ONE);
    if (distance.abs().compareTo(TENTH) <= 0) {
      return distance.signum() == 0 ? 0 : distance.precision() - distance.scale() - 1;
    }
    int decimals = Numerics.GROUP_DIGITS * (1 - Numerics.weight(number));
    return (int) StrictMath.log10(Math.abs(roughLn(number.setScale(decimals, RoundingMode.DOWN))));
  }

  private static double roughLn(BigDecimal number) {
    int size = number.precision() - number.scale() - 1;
    return size == 0 || size == -1
        ? StrictMath.log1p(number.subtract(ONE).doubleValue())
        : StrictMath.log(number.scaleByPowerOfTen(-size).doubleValue()) + size / LOG10_OF_E;
  }

  private static BigDecimal ln(BigDecimal number, int scale) {
    int bits = bitsFor(scale);
    return decimal(fixedLn(number, bits), bits, scale);
  }

  /** The number is first halved or doubled until it is near 1. */
  private static BigInteger fixedLn(BigDecimal number, int bits) {
    int halvings = (int) Math.round(roughLn(number) / StrictMath.log(2));
    return lnNearOne(fixed(number, bits - halvings), bits)
        .add(ln2(bits).multiply(BigInteger.valueOf(halvings)));
  }

  /** With z = (x - 1) / (x + 1), ln x is twice the sum of z^n / n over the odd n. */
  private static BigInteger lnNearOne(BigInteger number, int bits) {
    BigInteger one = BigInteger.ONE.shiftLeft(bits);
    BigInteger z = number.subtract(one).abs().shiftLeft(bits).divide(number.add(one));
    BigInteger square = z.multiply(z).shiftRight(bits);
    BigInteger sum = BigInteger.ZERO;
    BigInteger power = z;
    for (int n = 1; power.signum() > 0; n += 2) {
      sum = sum.add(power.divide(BigInteger.valueOf(n)));
      power = power.multiply(square).shiftRight(bits);
    }
    return number.compareTo(one) < 0 ? sum.shiftLeft(1).negate() : sum.shiftLeft(1);
  }

  /**
   * The exponent is halved until Taylor's series is short, and the sum is squared as often. Each
   * step is rounded where PostgreSQL rounds it, since that decides what is all but a half.
   */
  private static BigDecimal exp(BigDecimal exponent, int scale) {
    int halvings = 0;
    BigDecimal small = exponent;
    for (; small.abs().compareTo(HUNDREDTH) > 0; halvings++) {
      small = small.multiply(HALF);
    }
    int size = (int) (exponent.doubleValue() * LOG10_OF_E);
    int digits =
        Math.max(0, 1 + size + scale + (int) (halvings * StrictMath.log10(2))) + GUARD_DIGITS;
    BigDecimal sum = ONE;
    BigDecimal term = small;
    for (int n = 2; term.signum() != 0; n++) {
      sum = sum.add(term);
      term =
          term.multiply(small).setScale(digits - 1, HALF_UP).divide(BigDecimal.valueOf(n), HALF_UP);
    }
    for (; halvings > 0; halvings--) {
      int decimals = Math.max(0, digits - 2 * Numerics.GROUP_DIGITS * Numerics.weight(sum));
      sum = sum.multiply(sum).setScale(decimals, HALF_UP);
    }
    return sum.setScale(scale, HALF_UP);
  }

  private static BigInteger ln2(int bits) {
    return LN_2.shiftRight(LN_2_BITS - bits);
  }

  private static int bitsFor(int digits) {
    return digits * 10 / 3 + GUARD_BITS;
  }

  private static BigInteger fixed(BigDecimal number, int bits) {
    return new BigDecimal(number.unscaledValue().shiftLeft(bits), number.scale()).toBigInteger();
  }

  /** PostgreSQL rounds twice, so what is all but a half goes up, as in ln(1 + 1e-16). */
  private static BigDecimal decimal(BigInteger fixed, int bits, int scale) {
    int finer = scale + GUARD_DIGITS;
    BigInteger twice = fixed.multiply(BigInteger.TEN.pow(finer)).shiftRight(bits - 1);
    return new BigDecimal(twice.add(BigInteger.ONE).shiftRight(1), finer).setScale(scale, HALF_UP);
  }
}
