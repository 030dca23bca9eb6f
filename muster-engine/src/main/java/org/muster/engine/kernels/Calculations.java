package org.muster.engine.kernels;

/** Arithmetic and comparisons of the first so many whole numbers of arrays. */
public final class Calculations {
  private static final int SMALL_BITS = 31;

  private Calculations() {}

  /**
   * With an inversion of -1 it subtracts, by adding the inverted bits and one. False on overflow.
   */
  public static boolean add(long[] left, long[] right, long inversion, long[] target, int size) {
    long overflows = 0;
    for (int row = 0; row < size; row++) {
      long addend = right[row] ^ inversion;
      long sum = left[row] + addend - inversion;
      overflows |= (left[row] ^ sum) & (addend ^ sum);
      target[row] = sum;
    }
    return overflows >= 0;
  }

  /** False if a factor is negative or large, so that a product may be wrong. */
  public static boolean multiplySmall(long[] left, long[] right, long[] target, int size) {
    long bits = 0;
    for (int row = 0; row < size; row++) {
      long one = left[row];
      long other = right[row];
      bits |= one | other;
      target[row] = one * other;
    }
    return bits >>> SMALL_BITS == 0;
  }

  /**
   * Gives {@code origin + (value - origin) / divisor * factor}, by multiplying with the divisor's
   * inverse. False if a difference is negative or large, so that a result may be wrong.
   */
  public static boolean divideSmall(
      long[] values, long origin, long divisor, long factor, long[] target, int size) {
    if (divisor <= 0 || divisor >>> SMALL_BITS != 0) {
      return false;
    }
    int shift = SMALL_BITS + Long.SIZE - Long.numberOfLeadingZeros(divisor - 1);
    long inverse = Math.ceilDiv(1L << shift, divisor);
    long bits = 0;
    for (int row = 0; row < size; row++) {
      long difference = values[row] - origin;
      bits |= difference;
      target[row] = origin + ((difference * inverse) >>> shift) * factor;
    }
    return bits >>> SMALL_BITS == 0;
  }

  /**
   * Gives the quotients, or else the remainders, by a product with the divisor's inverse, which is
   * at most one too small. False if the divisor is below two or a value is negative.
   */
  public static boolean divideLarge(
      long[] values, long divisor, boolean remainder, long[] target, int size) {
    if (divisor < 2) {
      return false;
    }
    long inverse = Long.divideUnsigned(-1, divisor);
    long bits = 0;
    for (int row = 0; row < size; row++) {
      long value = values[row];
      bits |= value;
      long quotient = Math.multiplyHigh(value, inverse);
      quotient += (divisor - 1 - (value - quotient * divisor)) >>> 63;
      target[row] = remainder ? value - quotient * divisor : quotient;
    }
    return bits >= 0;
  }

  /** Stops at the first divisor of 0 or -1 from a row on, and returns its row or else the size. */
  public static int divide(
      long[] left, long[] right, boolean remainder, long[] target, int from, int size) {
    for (int row = from; row < size; row++) {
      if (right[row] == 0 || right[row] == -1) {
        return row;
      }
      target[row] = remainder ? left[row] % right[row] : left[row] / right[row];
    }
    return size;
  }

  public static void roundDown(long[] values, long width, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = values[row] - Math.floorMod(values[row], width);
    }
  }

  /** With an inversion of -1 it gives OR. */
  public static void and(long[] left, long[] right, long inversion, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = ((left[row] ^ inversion) & (right[row] ^ inversion)) ^ inversion;
    }
  }

  public static boolean allWithin(long[] values, int size, long least, long greatest) {
    long outside = 0;
    for (int row = 0; row < size; row++) {
      outside |= (values[row] - least) | (greatest - values[row]);
    }
    return outside >= 0;
  }

  /** One for each value from the first to the last, which may wrap around, and otherwise zero. */
  public static void within(long[] values, long first, long last, long[] truths, int size) {
    long offset = Long.MIN_VALUE - first;
    long bound = last + offset;
    for (int row = 0; row < size; row++) {
      truths[row] = isLess(bound, values[row] + offset) ^ 1;
    }
  }

  /**
   * Writes -1 or 1 where the two differ, after their bits are flipped. Elsewhere it leaves what the
   * mask does of the order that is there.
   */
  public static void compare(
      long[] ones, long[] others, long flip, long mask, long[] orders, int size) {
    for (int row = 0; row < size; row++) {
      long one = ones[row] ^ flip;
      long other = others[row] ^ flip;
      long order = isLess(other, one) - isLess(one, other);
      orders[row] = order | (orders[row] & mask & ((order & 1) - 1));
    }
  }

  /** Replaces -1, 0 and 1 by the first, the second and the third bit. */
  public static void toTruths(long[] orders, long bits, int size) {
    for (int row = 0; row < size; row++) {
      orders[row] = (bits >>> (orders[row] + 1)) & 1;
    }
  }

  /** Copies the rows for which {@code taken} holds 1. */
  public static void overwrite(long[] source, long[] taken, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] ^= (target[row] ^ source[row]) & -taken[row];
    }
  }

  public static void overwrite(boolean[] source, long[] taken, boolean[] target, int size) {
    for (int row = 0; row < size; row++) {
      boolean differs = target[row] ^ source[row];
      differs &= taken[row] != 0;
      target[row] ^= differs;
    }
  }

  /** Makes the rows NULL that are so in another vector. */
  public static void addNulls(boolean[] added, long[] values, boolean[] nulls, int size) {
    for (int row = 0; row < size; row++) {
      nulls[row] |= added[row];
      values[row] &= added[row] ? 0 : -1;
    }
  }

  /** One or zero, without a branch that the processor would mispredict. */
  static long isLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }
}
