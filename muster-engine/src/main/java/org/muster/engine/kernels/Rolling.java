package org.muster.engine.kernels;

import java.util.Arrays;

/**
 * Loops that make roll-ups. Those that group write each row's group and each group's first row, and
 * count the groups. Rows of different combinations are never in one group.
 */
public final class Rolling {
  private static final int COMBINATIONS = 256;
  private static final int SECOND_MICROS = 1_000_000;
  private static final int SECONDS = 60;

  private Rolling() {}

  /** Each source's rows must follow one another. */
  public static int bySource(long[] sources, byte[] combinations, int[] groups, int[] firstRows) {
    int[] latest = new int[COMBINATIONS];
    Arrays.fill(latest, -1);
    int count = 0;
    for (int row = 0, firstOfSource = 0; row < groups.length; row++) {
      firstOfSource = row > 0 && sources[row] == sources[row - 1] ? firstOfSource : count;
      count = enter(latest, combinations[row] & 0xff, firstOfSource, count, row, groups, firstRows);
    }
    return count;
  }

  public static int bySecond(long[] times, byte[] combinations, int[] groups, int[] firstRows) {
    int[] known = new int[SECONDS * COMBINATIONS];
    Arrays.fill(known, -1);
    long start = times[0] - Math.floorMod(times[0], SECONDS * SECOND_MICROS);
    int count = 0;
    for (int row = 0; row < groups.length; row++) {
      int second = (int) (times[row] - start) / SECOND_MICROS;
      count =
          enter(
              known,
              (combinations[row] & 0xff) * SECONDS + second,
              0,
              count,
              row,
              groups,
              firstRows);
    }
    return count;
  }

  /**
   * Puts a row in a slot's group, or in a new one if that is too old. Gives the number of groups.
   */
  private static int enter(
      int[] slots, int slot, int oldest, int count, int row, int[] groups, int[] firstRows) {
    int known = slots[slot];
    int isNew = (known - oldest) >>> 31;
    int group = known + isNew * (count - known);
    slots[slot] = group;
    groups[row] = group;
    firstRows[count] = row;
    return count + isNew;
  }

  public static void add(long[] values, int[] groups, long[] sums) {
    for (int row = 0; row < groups.length; row++) {
      sums[groups[row]] += values[row];
    }
  }

  /** Keeps the earliest times or, with an inversion of -1, the latest. */
  public static void keepExtremes(long[] times, long inversion, int[] groups, long[] extremes) {
    for (int row = 0; row < groups.length; row++) {
      long difference = times[row] - extremes[groups[row]];
      extremes[groups[row]] += difference & ((difference >> 63) ^ inversion);
    }
  }
}
