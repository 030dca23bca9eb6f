package org.muster.engine.kernels;

import org.jspecify.annotations.Nullable;

/** Looks over the values of vectors that are being packed, or that another peer has sent. */
public final class ValueChecks {
  private ValueChecks() {}

  public static boolean areWithin(long[] values, int count, long least, long greatest) {
    for (int row = 0; row < count; row++) {
      if (values[row] < least || values[row] > greatest) {
        return false;
      }
    }
    return true;
  }

  public static int countZeros(long[] values, int count) {
    int zeros = 0;
    for (int row = 0; row < count; row++) {
      zeros += values[row] == 0 ? 1 : 0;
    }
    return zeros;
  }

  /** The first row from this one whose value is negative, or is no multiple of the divisor. */
  public static int firstIndivisible(long[] values, int from, int count, long divisor) {
    int row = from;
    if (divisor <= 0) {
      return row;
    }
    // Only a multiple gives a small product with the inverse (Granlund and Montgomery).
    int twos = Long.numberOfTrailingZeros(divisor);
    long inverse = ValueCopies.inverse(divisor >> twos);
    long greatest = Long.MAX_VALUE / divisor;
    while (row < count
        && Long.compareUnsigned(Long.rotateRight(values[row] * inverse, twos), greatest) <= 0) {
      row++;
    }
    return row;
  }

  public static boolean areAddresses(
      long[] families, long[] highs, long[] lows, boolean @Nullable [] nulls, int count) {
    for (int row = 0; row < count; row++) {
      boolean isAddress =
          families[row] == 4
              ? (highs[row] | lows[row] >>> 32) == 0
              : families[row] == 6 || (nulls != null && nulls[row]);
      if (!isAddress) {
        return false;
      }
    }
    return true;
  }

  /** Whether each length suits its address's family, and all the bits beyond it are zero. */
  public static boolean areNetworks(
      long[] families, long[] highs, long[] lows, long[] lengths, int count) {
    for (int row = 0; row < count; row++) {
      long width = families[row] == 4 ? 32 : 128;
      int zeros =
          lows[row] != 0
              ? Long.numberOfTrailingZeros(lows[row])
              : 64 + Long.numberOfTrailingZeros(highs[row]);
      if (lengths[row] < 0 || lengths[row] > width || zeros < width - lengths[row]) {
        return false;
      }
    }
    return true;
  }

  /** Adds up a table's entries at those of the places that are not NULL. */
  public static long sumOfEntries(
      long[] places, boolean @Nullable [] nulls, int count, int[] table) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += nulls != null && nulls[row] ? 0 : table[(int) places[row]];
    }
    return sum;
  }
}
