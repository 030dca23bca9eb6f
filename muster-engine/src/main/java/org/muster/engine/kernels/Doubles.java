package org.muster.engine.kernels;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Loops over doubles, which are held as their bits. Each gives the very bits that DuckDB does. */
public final class Doubles {
  private static final int DIGITS = 15;
  private static final MathContext ROUNDING = new MathContext(DIGITS, RoundingMode.HALF_EVEN);

  /** All the powers of ten that a double holds exactly. */
  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18, 1e19, 1e20, 1e21, 1e22
  };

  private Doubles() {}

  public static void add(long[] left, long[] right, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = doubleToRawLongBits(longBitsToDouble(left[row]) + longBitsToDouble(right[row]));
    }
  }

  public static void subtract(long[] left, long[] right, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = doubleToRawLongBits(longBitsToDouble(left[row]) - longBitsToDouble(right[row]));
    }
  }

  public static void multiply(long[] left, long[] right, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = doubleToRawLongBits(longBitsToDouble(left[row]) * longBitsToDouble(right[row]));
    }
  }

  public static void divide(long[] left, long[] right, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = doubleToRawLongBits(longBitsToDouble(left[row]) / longBitsToDouble(right[row]));
    }
  }

  public static void negate(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = values[row] ^ Long.MIN_VALUE;
    }
  }

  public static void abs(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = values[row] & Long.MAX_VALUE;
    }
  }

  public static void sqrt(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = doubleToRawLongBits(Math.sqrt(longBitsToDouble(values[row])));
    }
  }

  public static void floor(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = doubleToRawLongBits(Math.floor(longBitsToDouble(values[row])));
    }
  }

  public static void ceil(long[] values, long[] target, int size) {
    negate(values, target, size);
    floor(target, target, size);
    negate(target, target, size);
  }

  public static void truncate(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      double whole = Math.floor(Math.abs(longBitsToDouble(values[row])));
      target[row] = doubleToRawLongBits(whole) | (values[row] & Long.MIN_VALUE);
    }
  }

  /** Halves go away from zero. */
  public static void round(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      double magnitude = Math.abs(longBitsToDouble(values[row]));
      double whole = Math.floor(magnitude);
      double rounded = magnitude - whole >= 0.5 ? whole + 1 : whole;
      target[row] = doubleToRawLongBits(rounded) | (values[row] & Long.MIN_VALUE);
    }
  }

  /** Halves go to the even number. The values must be in range. */
  public static void toWhole(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = (long) Math.rint(longBitsToDouble(values[row]));
    }
  }

  public static void ofWhole(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = doubleToRawLongBits((double) values[row]);
    }
  }

  /** DuckDB takes a negative number of 128 bits from its complement, and so rounds twice. */
  public static void ofHuge(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      long value = values[row];
      target[row] = doubleToRawLongBits(value < 0 ? -(double) ~value - 1 : (double) value);
    }
  }

  /** Whether each value's magnitude is less than the bound, which that of a NaN never is. */
  public static boolean areBelow(double bound, long[] values, int size) {
    long greatest = doubleToRawLongBits(bound) - 1;
    long outside = 0;
    for (int row = 0; row < size; row++) {
      outside |= greatest - (values[row] & Long.MAX_VALUE);
    }
    return outside >= 0;
  }

  public static void toOrdered(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = ordered(values[row]);
    }
  }

  /** A signed number that compares as the double does. Both zeroes have the same. */
  public static long ordered(long bits) {
    long sign = bits >> 63;
    return ((bits & Long.MAX_VALUE) ^ sign) - sign;
  }

  /** Keeps the greatest value of each group or, with an inversion of -1, the least. */
  public static void keepExtremes(
      int[] groups,
      int size,
      long[] values,
      boolean @Nullable [] nulls,
      long inversion,
      long[] extremes,
      boolean[] present) {
    for (int row = 0; row < size; row++) {
      int group = groups[row];
      long value = values[row];
      long known = extremes[group];
      // Here -0 is less than 0, so that the order of the rows cannot decide between them.
      boolean beats =
          (value ^ (value >> 63 >>> 1) ^ inversion) > (known ^ (known >> 63 >>> 1) ^ inversion);
      if ((beats || !present[group]) && (nulls == null || !nulls[row])) {
        extremes[group] = value;
        present[group] = true;
      }
    }
  }

  /** What printing 15 digits and reading them again gives. */
  public static void keepSignificantDigits(long[] values, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      double rounded = significant(Math.abs(longBitsToDouble(values[row])));
      target[row] = doubleToRawLongBits(rounded) | (values[row] & Long.MIN_VALUE);
    }
  }

  /** The digits and the power of ten are both exact, so their quotient is rounded only once. */
  private static double significant(double magnitude) {
    if (magnitude == 0 || !Double.isFinite(magnitude)) {
      return magnitude;
    }
    if (magnitude < 1e-7 || magnitude >= POWERS_OF_TEN[DIGITS]) {
      return new BigDecimal(magnitude).round(ROUNDING).doubleValue();
    }
    // 1233 / 4096 is the logarithm of two, so this guess is right or one too many.
    int decimals = DIGITS - 1 - ((Math.getExponent(magnitude) * 1233) >> 12);
    if (magnitude * POWERS_OF_TEN[decimals] >= POWERS_OF_TEN[DIGITS]) {
      decimals--;
    }
    double power = POWERS_OF_TEN[decimals];
    double scaled = magnitude * power;
    double digits = Math.rint(scaled);
    if (Math.abs(scaled - digits) == 0.5) {
      // What the product lost decides what only looks like a half.
      digits = Math.rint(scaled + Math.signum(Math.fma(magnitude, power, -scaled)) / 2);
    }
    return digits / power;
  }
}
