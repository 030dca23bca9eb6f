package org.muster.engine.kernels;

/** Loops that find the rows which can be among a ranking's first. */
public final class Rankings {
  private Rankings() {}

  /**
   * Writes the rows whose value, with some bits inverted, reaches the bar, and counts them. Few do,
   * so the branch is well predicted.
   */
  public static int selectAtLeast(long[] values, int rows, long inversion, long bar, int[] places) {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      if ((values[row] ^ inversion) >= bar) {
        places[count++] = row;
      }
    }
    return count;
  }
}
