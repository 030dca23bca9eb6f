package org.muster.engine.kernels;

/** Copies stored numbers in another order, which names the row that comes to each place. */
public final class Reordering {
  private Reordering() {}

  public static byte[] of(byte[] numbers, int[] order) {
    byte[] copy = new byte[numbers.length];
    for (int row = 0; row < copy.length; row++) {
      copy[row] = numbers[order[row]];
    }
    return copy;
  }

  public static char[] of(char[] numbers, int[] order) {
    char[] copy = new char[numbers.length];
    for (int row = 0; row < copy.length; row++) {
      copy[row] = numbers[order[row]];
    }
    return copy;
  }

  public static int[] of(int[] numbers, int[] order) {
    int[] copy = new int[numbers.length];
    for (int row = 0; row < copy.length; row++) {
      copy[row] = numbers[order[row]];
    }
    return copy;
  }

  public static long[] of(long[] numbers, int[] order) {
    long[] copy = new long[numbers.length];
    for (int row = 0; row < copy.length; row++) {
      copy[row] = numbers[order[row]];
    }
    return copy;
  }
}
