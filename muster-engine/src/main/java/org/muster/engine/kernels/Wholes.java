package org.muster.engine.kernels;

/** Signs and shifts of whole numbers. The width is that of their type, 32 bits or 64. */
public final class Wholes {
  private Wholes() {}

  /** Negates all the values, or only the negative ones. Says whether none overflowed. */
  public static boolean negate(long[] values, boolean all, int width, long[] target, int size) {
    long least = -1L << (width - 1);
    boolean fits = true;
    for (int row = 0; row < size; row++) {
      long value = values[row];
      fits &= value != least;
      target[row] = all || value < 0 ? -value : value;
    }
    return fits;
  }

  public static void shiftLeft(long[] values, long[] counts, int width, long[] target, int size) {
    int unused = Long.SIZE - width;
    for (int row = 0; row < size; row++) {
      target[row] = values[row] << (counts[row] & (width - 1)) << unused >> unused;
    }
  }

  public static void shiftRight(long[] values, long[] counts, int width, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      target[row] = values[row] >> (counts[row] & (width - 1));
    }
  }
}
