package org.muster.engine.kernels;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Loops that test stored numbers, which are unsigned, and write the rows that pass. Each returns
 * how many did. Those named {@code select} read a run of rows, and those named {@code keep} read
 * the rows that an earlier loop passed. None branches on a value.
 */
public final class Filters {
  private static final int[] FIRST_ROWS = IntStream.range(0, 4096).toArray();

  private Filters() {}

  public static void selectAll(int first, int count, int[] rows, int offset) {
    // The compiler adds arrays with vectors, but does not count with them.
    int copied = offset == 0 ? Math.min(count, FIRST_ROWS.length) : 0;
    for (int i = 0; i < copied; i++) {
      rows[i] = first + FIRST_ROWS[i];
    }
    for (int i = copied; i < count; i++) {
      rows[offset + i] = first + i;
    }
  }

  /**
   * The JDK's own is a plain loop, which the optimising compiler sees only if it is called here.
   */
  public static void fill(byte[] flags, int from, int to, byte flag) {
    Arrays.fill(flags, from, to, flag);
  }

  /** The table has a one for each number that passes, and otherwise a zero. */
  public static int selectListed(byte[] numbers, byte[] table, int from, int to, int[] rows) {
    int kept = 0;
    for (int row = from; row < to; row++) {
      rows[kept] = row;
      kept += table[numbers[row] & 0xff];
    }
    return kept;
  }

  public static int keepListed(byte[] numbers, byte[] table, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      kept += table[numbers[row] & 0xff];
    }
    return kept;
  }

  /** The same, but the table's last entry is for all greater numbers too. */
  public static int selectListed(char[] numbers, byte[] table, int from, int to, int[] rows) {
    int kept = 0;
    for (int row = from; row < to; row++) {
      rows[kept] = row;
      kept += table[Math.min(numbers[row], table.length - 1)];
    }
    return kept;
  }

  public static int keepListed(char[] numbers, byte[] table, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      kept += table[Math.min(numbers[row], table.length - 1)];
    }
    return kept;
  }

  /** Passes so many numbers from the first on. They may wrap around from the greatest to zero. */
  public static int selectWithin(
      char[] numbers, int first, int length, int from, int to, int[] rows) {
    int kept = 0;
    for (int row = from; row < to; row++) {
      rows[kept] = row;
      kept += (((numbers[row] - first) & 0xffff) - length) >>> 31;
    }
    return kept;
  }

  public static int selectWithin(
      int[] numbers, int first, long length, int from, int to, int[] rows) {
    int kept = 0;
    for (int row = from; row < to; row++) {
      rows[kept] = row;
      kept += (int) ((((numbers[row] - first) & 0xffff_ffffL) - length) >>> 63);
    }
    return kept;
  }

  public static int keepWithin(char[] numbers, int first, int length, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      kept += (((numbers[row] - first) & 0xffff) - length) >>> 31;
    }
    return kept;
  }

  public static int keepWithin(int[] numbers, int first, long length, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      kept += (int) ((((numbers[row] - first) & 0xffff_ffffL) - length) >>> 63);
    }
    return kept;
  }

  /** A number passes if its sum with the base has its bit set. */
  public static int selectMarked(
      char[] numbers, int base, long[] bits, int from, int to, int[] rows) {
    int kept = 0;
    for (int row = from; row < to; row++) {
      int number = base + numbers[row];
      rows[kept] = row;
      kept += (int) (bits[number >>> 6] >>> number) & 1;
    }
    return kept;
  }

  public static int selectMarked(
      int[] numbers, int base, long[] bits, int from, int to, int[] rows) {
    int kept = 0;
    for (int row = from; row < to; row++) {
      int number = base + numbers[row];
      rows[kept] = row;
      kept += (int) (bits[number >>> 6] >>> number) & 1;
    }
    return kept;
  }

  public static int keepMarked(char[] numbers, int base, long[] bits, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int number = base + numbers[row];
      rows[kept] = row;
      kept += (int) (bits[number >>> 6] >>> number) & 1;
    }
    return kept;
  }

  public static int keepMarked(int[] numbers, int base, long[] bits, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int number = base + numbers[row];
      rows[kept] = row;
      kept += (int) (bits[number >>> 6] >>> number) & 1;
    }
    return kept;
  }

  /** There is a one or a zero for each of these rows in turn. The two lists of rows may be one. */
  public static int keepTrue(long[] truths, int[] rows, int count, int[] passing) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      passing[kept] = rows[i];
      kept += (int) truths[i];
    }
    return kept;
  }

  /** Sets the flag of each of the rows to one. The flags begin with that of {@code base}. */
  public static void flag(int[] rows, int count, byte[] flags, int base) {
    for (int i = 0; i < count; i++) {
      flags[rows[i] - base] = 1;
    }
  }

  public static int selectFlagged(byte[] flags, int base, int flag, int count, int[] passing) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      passing[kept] = base + i;
      kept += flags[i] ^ flag ^ 1;
    }
    return kept;
  }

  public static int keepFlagged(
      byte[] flags, int base, int flag, int[] rows, int count, int[] passing) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      passing[kept] = row;
      kept += flags[row - base] ^ flag ^ 1;
    }
    return kept;
  }
}
