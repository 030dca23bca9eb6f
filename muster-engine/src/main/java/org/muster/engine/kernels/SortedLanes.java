package org.muster.engine.kernels;

/** Searches stretches of ascending signed numbers that are in the cache. */
public final class SortedLanes {
  private SortedLanes() {}

  /** Compares two keys of one length, by their first numbers first. */
  public static int compare(long[] one, long[] other) {
    for (int i = 0; i < one.length; i++) {
      if (one[i] != other[i]) {
        return one[i] < other[i] ? -1 : 1;
      }
    }
    return 0;
  }

  /** The first row whose value is above the bound, or else {@code to}. */
  public static int firstAbove(long[] values, long bound, int from, int to) {
    int low = from;
    for (int left = to - from; left > 0; left >>>= 1) {
      low += values[low + (left >>> 1)] <= bound ? left - (left >>> 1) : 0;
    }
    return low;
  }

  /** Where the rows that hold this value begin, given that none is above it; or else {@code to}. */
  public static int startOfEqual(long[] values, long value, int from, int to) {
    if (from == to || values[to - 1] != value) {
      return to;
    }
    return value == Long.MIN_VALUE ? from : firstAbove(values, value - 1, from, to);
  }
}
