package org.muster.engine.kernels;

/**
 * Loops that add rows into arrays of totals. Row {@code i} belongs to the group {@code groups[i]}.
 * The caller must see to it that no sum wraps round.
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

  /** At least the magnitude of every value, less one for a negative value. */
  public static long magnitudeBits(long[] values, int rows) {
    long bits = 0;
    for (int row = 0; row < rows; row++) {
      bits |= values[row] ^ (values[row] >> 63);
    }
    return bits;
  }

  public static void sum(int[] groups, int rows, long[] values, long[] sums) {
    for (int row = 0; row < rows; row++) {
      sums[groups[row]] += values[row];
    }
  }

  /** The same for rows that all hold one value. */
  public static void sum(int[] groups, int rows, long value, long[] sums) {
    for (int row = 0; row < rows; row++) {
      sums[groups[row]] += value;
    }
  }

  /**
   * Both in one loop. Neighbouring rows often share a group, and each then waits for the one before
   * it, so a second total costs next to nothing.
   */
  public static void countAndSum(
      int[] groups, int rows, long[] values, long[] counts, long[] sums) {
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      sums[group] += values[row];
      counts[group]++;
    }
  }

  /** Adds rows until one would make a sum wrap round, and gives that row or the end. */
  public static int sumWhileExact(int[] groups, int from, int to, long[] values, long[] sums) {
    for (int row = from; row < to; row++) {
      long value = values[row];
      long before = sums[groups[row]];
      long after = before + value;
      if (((before ^ after) & (value ^ after)) < 0) {
        return row;
      }
      sums[groups[row]] = after;
    }
    return to;
  }

  public static long sumOfAll(int rows, long[] values) {
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      sum += values[row];
    }
    return sum;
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
