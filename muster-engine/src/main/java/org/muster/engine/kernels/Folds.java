package org.muster.engine.kernels;

import org.jspecify.annotations.Nullable;

/**
 * Loops that take further rows into totals, each of which began as its group's first row. Row
 * {@code rows[i]} belongs to the total at {@code first + groups[i]}.
 */
public final class Folds {
  private Folds() {}

  /** Whether no sum of any of these values can wrap round. */
  public static boolean areSmall(long[] values, int count) {
    long allBits = 0;
    for (int row = 0; row < count; row++) {
      allBits |= values[row] ^ (values[row] >> 63);
    }
    return allBits < Long.MAX_VALUE / Math.max(1, count);
  }

  public static void sum(
      long[] values, int[] rows, int[] groups, int count, long[] totals, int first) {
    for (int i = 0; i < count; i++) {
      totals[first + groups[i]] += values[rows[i]];
    }
  }

  /** The same for rows that all hold one value. */
  public static void sum(long value, int[] groups, int count, long[] totals, int first) {
    for (int i = 0; i < count; i++) {
      totals[first + groups[i]] += value;
    }
  }

  /** Values are compared with these bits inverted. Inverting all reverses the order. */
  public static void greatest(
      long[] values,
      boolean @Nullable [] nulls,
      long inversion,
      int[] rows,
      int[] groups,
      int count,
      long[] totals,
      boolean @Nullable [] nullTotals,
      int first) {
    for (int i = 0; i < count; i++) {
      int total = first + groups[i];
      long value = values[rows[i]];
      if (nulls == null || nullTotals == null || !(nulls[rows[i]] || nullTotals[total])) {
        totals[total] = Math.max(totals[total] ^ inversion, value ^ inversion) ^ inversion;
      } else if (nullTotals[total]) {
        totals[total] = value;
        nullTotals[total] = nulls[rows[i]];
      }
    }
  }

  /** A total stays NULL only if all its rows are. */
  public static void all(
      boolean[] nulls, int[] rows, int[] groups, int count, boolean[] totals, int first) {
    for (int i = 0; i < count; i++) {
      totals[first + groups[i]] &= nulls[rows[i]];
    }
  }
}
