package org.muster.engine.kernels;

/**
 * Loops that turn the stored numbers of some rows, which are unsigned, into values. Each writes
 * {@code count} of them to the start of an array: with an offset there, the compiled loops take up
 * to twice as long.
 */
public final class Widening {
  private Widening() {}

  public static void scale(byte[] numbers, long base, long unit, int[] rows, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = base + unit * (numbers[rows[i]] & 0xff);
    }
  }

  public static void scale(char[] numbers, long base, long unit, int[] rows, int count, long[] to) {
    if (unit == 1) {
      for (int i = 0; i < count; i++) {
        to[i] = base + numbers[rows[i]];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      to[i] = base + unit * numbers[rows[i]];
    }
  }

  public static void scale(int[] numbers, long base, long unit, int[] rows, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = base + unit * (numbers[rows[i]] & 0xffff_ffffL);
    }
  }

  public static void scale(long[] numbers, long base, long unit, int[] rows, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = base + unit * numbers[rows[i]];
    }
  }

  /** The numbers from the limit on are rare, and stand for the outliers in turn. */
  public static void patch(
      char[] numbers, long base, int limit, long[] outliers, int[] rows, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      int number = numbers[rows[i]];
      to[i] = number < limit ? base + number : outliers[number - limit];
    }
  }

  public static void lookUp(byte[] numbers, long[] table, int[] rows, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = table[numbers[rows[i]] & 0xff];
    }
  }

  public static void lookUp(byte[] numbers, boolean[] table, int[] rows, int count, boolean[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = table[numbers[rows[i]] & 0xff];
    }
  }

  public static void lookUp(
      char[] numbers, int base, int[] table, int[] rows, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = table[base + numbers[rows[i]]];
    }
  }

  public static void lookUp(
      int[] numbers, int base, int[] table, int[] rows, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = table[base + numbers[rows[i]]];
    }
  }

  /** Replaces each value with its entry in the table, which is unsigned. */
  public static void replace(long[] values, int from, int to, int[] table) {
    for (int i = from; i < to; i++) {
      values[i] = table[(int) values[i]] & 0xffff_ffffL;
    }
  }

  /** Replaces each value with the bit of that number. */
  public static void replaceWithBits(long[] values, int from, int to, long[] bits) {
    for (int i = from; i < to; i++) {
      int number = (int) values[i];
      values[i] = (bits[number >>> 6] >>> number) & 1;
    }
  }

  /** Turns the value that stands for NULL into a zero with a mark. */
  public static void markNulls(long[] values, long ofNull, boolean[] nulls, int from, int to) {
    for (int row = from; row < to; row++) {
      long value = values[row];
      long difference = value ^ ofNull;
      nulls[row] = difference == 0;
      values[row] = value & ((difference | -difference) >> 63);
    }
  }

  /** The first row that has a value, or else the end. */
  public static int find(long[] values, long wanted, int from, int to) {
    for (int row = from; row < to; row++) {
      if (values[row] == wanted) {
        return row;
      }
    }
    return to;
  }
}
