package org.muster.engine.kernels;

/**
 * Loops that add rows into arrays of totals. Row {@code i} belongs to the group {@code groups[i]}.
 * Sums wrap round, and say if any did.
 */
public final class Accumulators {
  private Accumulators() {}

  public static void count(int[] groups, int rows, long[] counts) {
    for (int row = 0; row < rows; row++) {
      counts[groups[row]]++;
    }
  }

  public static void countMarked(int[] groups, int rows, boolean[] marks, long[] counts) {
    for (int row = 0; row < rows; row++) {
      int mark = marks[row] ? 1 : 0;
      counts[groups[row]] += mark;
    }
  }

  public static int countMarked(int rows, boolean[] marks) {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      count += marks[row] ? 1 : 0;
    }
    return count;
  }

  /** False if a sum wrapped round. */
  public static boolean sum(int[] groups, int rows, long[] values, long[] sums) {
    long overflows = 0;
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      long value = values[row];
      long before = sums[group];
      long after = before + value;
      sums[group] = after;
      overflows |= (before ^ after) & (value ^ after);
    }
    return overflows >= 0;
  }

  /** The same for rows that all hold one value. */
  public static boolean sum(int[] groups, int rows, long value, long[] sums) {
    long overflows = 0;
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      long before = sums[group];
      long after = before + value;
      sums[group] = after;
      overflows |= (before ^ after) & (value ^ after);
    }
    return overflows >= 0;
  }

  /**
   * Both in one loop. Neighbouring rows often share a group, and each then waits for the one before
   * it, so a second total costs next to nothing.
   */
  public static boolean countAndSum(
      int[] groups, int rows, long[] values, long[] counts, long[] sums) {
    long overflows = 0;
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      long value = values[row];
      long before = sums[group];
      long after = before + value;
      sums[group] = after;
      counts[group]++;
      overflows |= (before ^ after) & (value ^ after);
    }
    return overflows >= 0;
  }

  /** Undoes a sum, even one that wrapped round. */
  public static void subtract(int[] groups, int rows, long[] values, long[] sums) {
    for (int row = 0; row < rows; row++) {
      sums[groups[row]] -= values[row];
    }
  }

  /** The sum of all the rows, or -1 if a value is negative or so large that it might wrap round. */
  public static long smallSum(int rows, long[] values) {
    long sum = 0;
    long allBits = 0;
    for (int row = 0; row < rows; row++) {
      long value = values[row];
      sum += value;
      allBits |= value;
    }
    return allBits >= 0 && allBits <= Long.MAX_VALUE / rows ? sum : -1;
  }

  /** Values are compared and kept with these bits inverted. Inverting all reverses the order. */
  public static void greatest(
      int[] groups, int rows, long[] values, long inversion, long[] extremes) {
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      long value = values[row] ^ inversion;
      if (value > extremes[group]) {
        extremes[group] = value;
      }
    }
  }

  public static void greatest(
      int[] groups, int rows, long[] values, boolean[] nulls, long inversion, long[] extremes) {
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      long absent = nulls[row] ? -1 : 0;
      long value = ((values[row] ^ inversion) & ~absent) | (absent << 63);
      if (value > extremes[group]) {
        extremes[group] = value;
      }
    }
  }

  /** Writes the groups from one to just before another that have rows, and says how many do. */
  public static int selectCounted(long[] counts, int from, int to, int[] groups, int first) {
    int next = first;
    for (int group = from; group < to; group++) {
      groups[next] = group;
      next += (int) (-counts[group] >>> 63);
    }
    return next - first;
  }

  /** Moves some groups' totals to a vector, with some bits inverted, and leaves them empty. */
  public static void drain(
      int[] groups, int count, long[] totals, long empty, long inversion, long[] target, int at) {
    for (int i = 0; i < count; i++) {
      int group = groups[i];
      target[at + i] = totals[group] ^ inversion;
      totals[group] = empty;
    }
  }

  /** Subtracts some groups' totals from a vector, and leaves them zero. */
  public static void drainFrom(int[] groups, int count, long[] totals, long[] target, int at) {
    for (int i = 0; i < count; i++) {
      int group = groups[i];
      target[at + i] -= totals[group];
      totals[group] = 0;
    }
  }

  /** Makes NULL the results of the groups that have only NULLs, and leaves their counts zero. */
  public static void drainNulls(
      int[] groups,
      int count,
      long[] nullCounts,
      long[] counts,
      long[] values,
      boolean[] nulls,
      int at) {
    for (int i = 0; i < count; i++) {
      int group = groups[i];
      long present = (nullCounts[group] - counts[group]) >> 63;
      nulls[at + i] = present == 0;
      values[at + i] &= present;
      nullCounts[group] = 0;
    }
  }

  public static void copy(int[] groups, int count, long[] totals, long[] target, int at) {
    for (int i = 0; i < count; i++) {
      target[at + i] = totals[groups[i]];
    }
  }

  public static void clear(int[] groups, int count, long[] totals) {
    for (int i = 0; i < count; i++) {
      totals[groups[i]] = 0;
    }
  }
}
