package org.muster.engine.kernels;

import org.jspecify.annotations.Nullable;

/** Loops for rows of which most have one usual value, and the others are set apart. */
public final class Exceptions {
  private Exceptions() {}

  /** Adds the bits in which each value differs from the usual one. */
  public static void compare(long[] values, int count, long usual, long[] differences) {
    for (int row = 0; row < count; row++) {
      differences[row] |= values[row] ^ usual;
    }
  }

  /** The same for whether each is NULL. */
  public static void compare(boolean[] nulls, int count, boolean usual, long[] differences) {
    for (int row = 0; row < count; row++) {
      int differs = nulls[row] ^ usual ? 1 : 0;
      differences[row] |= differs;
    }
  }

  /** Gives each of some rows a number, with an offset. */
  public static void place(int[] numbers, int count, int offset, int[] rows, int[] target) {
    for (int i = 0; i < count; i++) {
      target[rows[i]] = offset + numbers[i];
    }
  }

  /**
   * Puts further groups among the first so many of an ascending list, which must have room.
   *
   * @param limits for each further group, in ascending order: the least listed one that follows it
   * @param places receives where each further group is
   */
  public static void insert(
      int[] listed, int count, int[] further, long[] limits, int furtherCount, int[] places) {
    int left = count;
    for (int waiting = furtherCount; waiting > 0; waiting--) {
      long limit = limits[waiting - 1];
      for (; left > 0 && listed[left - 1] >= limit; left--) {
        listed[left + waiting - 1] = listed[left - 1];
      }
      listed[left + waiting - 1] = further[waiting - 1];
      places[waiting - 1] = left + waiting - 1;
    }
  }

  public static void place(long[] values, int count, int[] places, long[] target) {
    for (int i = 0; i < count; i++) {
      target[places[i]] = values[i];
    }
  }

  public static void place(boolean @Nullable [] nulls, int count, int[] places, boolean[] target) {
    for (int i = 0; i < count; i++) {
      target[places[i]] = nulls != null && nulls[i];
    }
  }

  /**
   * Makes each order -1 or 1 where a value is before or after the usual one, with NULL last. Where
   * they are equal it stays.
   */
  public static void order(
      long[] values,
      boolean @Nullable [] nulls,
      int count,
      long usual,
      boolean usualIsNull,
      long[] orders) {
    for (int row = 0; row < count; row++) {
      boolean isNull = nulls != null && nulls[row];
      int order = isNull == usualIsNull ? Long.compare(values[row], usual) : isNull ? 1 : -1;
      orders[row] = order == 0 ? orders[row] : order;
    }
  }

  /** Replaces each such order with the least group that a row of this code comes before. */
  public static void toLimits(long[] codes, int count, long firstCode, long[] orders) {
    for (int row = 0; row < count; row++) {
      orders[row] = codes[row] - firstCode + (orders[row] > 0 ? 1 : 0);
    }
  }

  /** Hides each row whose group has been seen, and notes that it has. */
  public static void hideSeen(int[] groups, int count, byte[] seen, boolean[] hidden) {
    for (int row = 0; row < count; row++) {
      int group = groups[row];
      hidden[row] = seen[group] != 0;
      seen[group] = 1;
    }
  }

  /** Writes the rows that have the usual value, which is not NULL, and counts them. */
  public static int selectUsual(
      long[] values, boolean @Nullable [] nulls, int count, long usual, int[] rows) {
    int found = 0;
    for (int row = 0; row < count; row++) {
      rows[found] = row;
      found += values[row] == usual && (nulls == null || !nulls[row]) ? 1 : 0;
    }
    return found;
  }
}
