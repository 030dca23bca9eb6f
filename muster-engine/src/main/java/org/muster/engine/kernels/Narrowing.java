package org.muster.engine.kernels;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Loops that turn the first so many values of an array into the numbers that are stored. */
public final class Narrowing {
  private Narrowing() {}

  /** The least value, or with an inversion of -1 the greatest, of those that are not marked. */
  public static long extreme(long[] values, boolean @Nullable [] marks, int size, long inversion) {
    long least = Long.MAX_VALUE;
    for (int row = 0; row < size; row++) {
      long value = values[row] ^ inversion;
      if (value < least && (marks == null || !marks[row])) {
        least = value;
      }
    }
    return least ^ inversion;
  }

  public static boolean anyMarked(boolean @Nullable [] marks, int size) {
    for (int row = 0; marks != null && row < size; row++) {
      if (marks[row]) {
        return true;
      }
    }
    return false;
  }

  public static void fillMarked(long[] values, boolean @Nullable [] marks, int size, long value) {
    for (int row = 0; marks != null && row < size; row++) {
      if (marks[row]) {
        values[row] = value;
      }
    }
  }

  /**
   * Divides each value's excess over the least by a thousand, if all are small and that is exact.
   */
  public static boolean toThousands(long[] values, int size, long least) {
    long inexact = 0;
    for (int row = 0; row < size; row++) {
      long excess = values[row] - least;
      inexact |= (excess >>> 32) | (excess - 1000 * thousands(excess));
    }
    for (int row = 0; inexact == 0 && row < size; row++) {
      values[row] = least + thousands(values[row] - least);
    }
    return inexact == 0;
  }

  /** Exact up to 32 bits. The quick compiler would call into the JVM for a division. */
  private static long thousands(long number) {
    return (number * 274_877_907L) >>> 38;
  }

  /** Copies the values from the limit on, and counts them. Gives -1 if they do not fit. */
  public static int findOutliers(long[] values, int size, long limit, long[] found) {
    int count = 0;
    for (int row = 0; row < size; row++) {
      if (values[row] >= limit) {
        if (count == found.length) {
          return -1;
        }
        found[count++] = values[row];
      }
    }
    return count;
  }

  /** Replaces each value from the limit on by the limit plus its place among the outliers. */
  public static void rankOutliers(long[] values, int size, long limit, long[] sorted, int count) {
    for (int row = 0; row < size; row++) {
      if (values[row] >= limit) {
        values[row] = limit + Arrays.binarySearch(sorted, 0, count, values[row]);
      }
    }
  }

  public static byte[] toBytes(long[] values, int size, long least) {
    byte[] numbers = new byte[size];
    for (int row = 0; row < size; row++) {
      numbers[row] = (byte) (values[row] - least);
    }
    return numbers;
  }

  public static char[] toChars(long[] values, int size, long least) {
    char[] numbers = new char[size];
    for (int row = 0; row < size; row++) {
      numbers[row] = (char) (values[row] - least);
    }
    return numbers;
  }

  public static int[] toInts(long[] values, int size, long least) {
    int[] numbers = new int[size];
    for (int row = 0; row < size; row++) {
      numbers[row] = (int) (values[row] - least);
    }
    return numbers;
  }

  public static long[] toLongs(long[] values, int size, long least) {
    long[] numbers = new long[size];
    for (int row = 0; row < size; row++) {
      numbers[row] = values[row] - least;
    }
    return numbers;
  }

  /**
   * Numbers the distinct values as they come, and notes a row for each. Gives how many they are, or
   * -1 if there is no room to note one.
   */
  public static int numberFew(
      long[] values, long least, int spread, byte[] numbers, int[] firstRows) {
    char[] known = new char[spread + 1];
    int count = 0;
    for (int row = 0; row < numbers.length; row++) {
      int slot = (int) (values[row] - least);
      if (known[slot] == 0) {
        if (count == firstRows.length) {
          return -1;
        }
        firstRows[count++] = row;
        known[slot] = (char) count;
      }
      numbers[row] = (byte) (known[slot] - 1);
    }
    return count;
  }

  /** Each pair is sixteen bits. */
  public static void pair(byte[] ones, byte[] others, long[] pairs) {
    for (int row = 0; row < ones.length; row++) {
      pairs[row] = ((ones[row] & 0xffL) << Byte.SIZE) | (others[row] & 0xff);
    }
  }
}
