package org.muster.engine.kernels;

/** The loops of {@link Widening}, for rows that follow one another from {@code row} on. */
public final class WideningRuns {
  private WideningRuns() {}

  public static void scale(byte[] numbers, long base, long unit, int row, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = base + unit * (numbers[row + i] & 0xff);
    }
  }

  public static void scale(char[] numbers, long base, long unit, int row, int count, long[] to) {
    if (unit == 1) {
      for (int i = 0; i < count; i++) {
        to[i] = base + numbers[row + i];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      to[i] = base + unit * numbers[row + i];
    }
  }

  public static void scale(int[] numbers, long base, long unit, int row, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = base + unit * (numbers[row + i] & 0xffff_ffffL);
    }
  }

  /** The numbers from the limit on are rare, and stand for the outliers in turn. */
  public static void patch(
      char[] numbers, long base, int limit, long[] outliers, int row, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      int number = numbers[row + i];
      to[i] = number < limit ? base + number : outliers[number - limit];
    }
  }

  public static void lookUp(byte[] numbers, long[] table, int row, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = table[numbers[row + i] & 0xff];
    }
  }

  public static void lookUp(byte[] numbers, boolean[] table, int row, int count, boolean[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = table[numbers[row + i] & 0xff];
    }
  }

  public static void lookUp(char[] numbers, int base, int[] table, int row, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = table[base + numbers[row + i]];
    }
  }

  public static void lookUp(int[] numbers, int base, int[] table, int row, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = table[base + numbers[row + i]];
    }
  }
}
