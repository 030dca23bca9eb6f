package org.muster.engine.kernels;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Quotients of numbers that fit in 64 bits, with just the digits that {@code Numerics.divide} gives
 * them. Each is the whole number at or below it, and the decimals that it has beyond that.
 */
public final class LongDivision {
  private static final int LIMBS = 4;
  private static final int LIMB_DIGITS = 9;
  private static final long LIMB = 1_000_000_000;
  private static final int SIGNIFICANT_DIGITS = 16;
  private static final int GROUP_DIGITS = 4;
  private static final long[] POWERS =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  /**
   * What an operand is counted in: ten to the power of minus a scale.
   *
   * @param powerScale negative unless the operand is itself the quotient of a whole number and a
   *     power of ten, as seconds are of milliseconds. Then it is the decimals that the power is
   *     written with
   */
  public record Unit(int scale, int powerScale) {
    private int decimalsOf(long units) {
      return powerScale < 0 ? scale : Math.max(powerScale, scaleOf(units, 0, POWERS[scale], 0));
    }
  }

  private long[] wholes = {};
  private int[] scales = {};

  /** Nine decimals each, for one row after another. */
  private int[] limbs = {};

  /**
   * Divides numbers that are given in units of their last digits. False if it cannot for some row.
   *
   * @param skipped rows whose quotients do not matter
   */
  public boolean divide(
      long[] dividends, Unit upper, long[] divisors, Unit lower, boolean[] skipped, int size) {
    int dividendScale = upper.scale;
    int divisorScale = lower.scale;
    if (wholes.length < size) {
      wholes = new long[size];
      scales = new int[size];
      limbs = new int[LIMBS * size];
    }
    long greatestDividend = Long.MAX_VALUE / 2 / POWERS[divisorScale];
    long greatestDivisor = Long.MAX_VALUE / 1000 / POWERS[dividendScale];
    for (int row = 0; row < size; row++) {
      long dividend = skipped[row] ? 0 : Math.abs(dividends[row]);
      long divisor = skipped[row] ? 1 : Math.abs(divisors[row]);
      if (dividend < 0
          || dividend > greatestDividend
          || divisor <= 0
          || divisor > greatestDivisor) {
        return false;
      }
      int ofDividend = upper.decimalsOf(dividend);
      int ofDivisor = lower.decimalsOf(divisor);
      int scale =
          Math.max(
              scaleOf(dividend, dividendScale, divisor, divisorScale),
              Math.max(ofDividend, ofDivisor));
      if (scale >= LIMBS * LIMB_DIGITS || ofDividend < dividendScale || ofDivisor < divisorScale) {
        return false;
      }
      scales[row] = scale;
      divide(dividend * POWERS[divisorScale], divisor * POWERS[dividendScale], scale, row);
      if ((dividends[row] ^ divisors[row]) < 0) {
        negate(row);
      }
    }
    return true;
  }

  private static int scaleOf(long dividend, int dividendScale, long divisor, int divisorScale) {
    int upper = weight(dividend, dividendScale);
    int lower = weight(divisor, divisorScale);
    boolean isLess =
        firstGroup(dividend, dividendScale, upper) <= firstGroup(divisor, divisorScale, lower);
    return Math.max(
        SIGNIFICANT_DIGITS - (upper - lower - (isLess ? 1 : 0)) * GROUP_DIGITS,
        Math.max(dividendScale, divisorScale));
  }

  private static int weight(long units, int scale) {
    return units == 0
        ? 0
        : Math.floorDiv(LongMath.log10(units, RoundingMode.FLOOR) - scale, GROUP_DIGITS);
  }

  private static long firstGroup(long units, int scale, int weight) {
    int dropped = scale + weight * GROUP_DIGITS;
    return dropped >= 0 ? units / POWERS[dropped] : units * POWERS[-dropped];
  }

  /** Works out one decimal more than the scale, and rounds half up. */
  private void divide(long dividend, long divisor, int scale, int row) {
    int first = LIMBS * row;
    int last = scale / LIMB_DIGITS;
    long step = divisor <= Long.MAX_VALUE / LIMB ? LIMB : 1000;
    long rest = dividend % divisor;
    for (int limb = 0; limb < LIMBS; limb++) {
      long digits = 0;
      for (long done = 1; limb <= last && done < LIMB; done *= step) {
        digits = digits * step + rest * step / divisor;
        rest = rest * step % divisor;
      }
      limbs[first + limb] = (int) digits;
    }
    long unit = POWERS[LIMB_DIGITS - scale % LIMB_DIGITS];
    long rounded = (limbs[first + last] + unit / 2) / unit * unit;
    for (int limb = last; limb >= 0; limb--) {
      long carry = rounded >= LIMB ? 1 : 0;
      limbs[first + limb] = (int) (rounded - carry * LIMB);
      rounded = carry + (limb > 0 ? limbs[first + limb - 1] : dividend / divisor);
    }
    wholes[row] = rounded;
  }

  private void negate(int row) {
    int borrow = 0;
    for (int place = LIMBS * row + LIMBS - 1; place >= LIMBS * row; place--) {
      int difference = -limbs[place] - borrow;
      borrow = difference >>> 31;
      limbs[place] = difference + borrow * (int) LIMB;
    }
    wholes[row] = -wholes[row] - borrow;
  }

  public void copyWholes(long[] target, int size) {
    System.arraycopy(wholes, 0, target, 0, size);
  }

  /** The length of each row's {@link #text}. */
  public void copyLengths(int wholeDigits, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = lengthOf(row, wholeDigits);
    }
  }

  private int lengthOf(int row, int wholeDigits) {
    return wholeDigits + (scales[row] == 0 ? 0 : 1 + scales[row]);
  }

  /** The 27 decimals after so many, as a signed number plus a carry times 2^64. */
  public void copyDecimals(int skipped, long[] values, long[] carries, int size) {
    int first = skipped / LIMB_DIGITS;
    for (int row = 0; row < size; row++) {
      long leading = limb(row, first) * LIMB + limb(row, first + 1);
      long low = leading * LIMB;
      long sum = low + limb(row, first + 2);
      long overflow = (low & ~sum) >>> 63;
      values[row] = sum;
      carries[row] = Math.multiplyHigh(leading, LIMB) + overflow + (sum >>> 63);
    }
  }

  private long limb(int row, int limb) {
    return limb < LIMBS ? limbs[LIMBS * row + limb] : 0;
  }

  /**
   * A row's quotient plus the number that is a five and then zeroes, with so many digits in all.
   */
  public String text(int row, int wholeDigits) {
    byte[] text = new byte[wholeDigits + 1 + LIMBS * LIMB_DIGITS];
    boolean isNegative = wholes[row] < 0;
    Arrays.fill(text, 0, wholeDigits, (byte) (isNegative ? '9' : '0'));
    text[0] = (byte) (isNegative ? '4' : '5');
    // Below zero, each digit is nine less that of the magnitude less one.
    long rest = isNegative ? ~wholes[row] : wholes[row];
    for (int place = wholeDigits - 1; rest > 0; place--, rest /= 10) {
      text[place] += (byte) (isNegative ? -(rest % 10) : rest % 10);
    }
    text[wholeDigits] = '.';
    for (int limb = 0; limb * LIMB_DIGITS < scales[row]; limb++) {
      int digits = limbs[LIMBS * row + limb];
      for (int place = LIMB_DIGITS; place > 0; place--, digits /= 10) {
        text[wholeDigits + limb * LIMB_DIGITS + place] = (byte) ('0' + digits % 10);
      }
    }
    return new String(text, 0, lengthOf(row, wholeDigits), StandardCharsets.ISO_8859_1);
  }
}
