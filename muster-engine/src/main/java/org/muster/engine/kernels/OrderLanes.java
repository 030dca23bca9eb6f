package org.muster.engine.kernels;

/** Makes the lanes that a {@link LaneSort} orders rows by. */
public final class OrderLanes {
  private OrderLanes() {}

  /** The mark for each NULL, and zero for each value. */
  public static long[] ofNulls(boolean[] nulls, long mark, int size) {
    long[] lane = new long[size];
    for (int row = 0; row < size; row++) {
      lane[row] = nulls[row] ? mark : 0;
    }
    return lane;
  }

  /** The values with these bits inverted. With none, that is the same array. */
  public static long[] flipped(long[] values, long bits, int size) {
    if (bits == 0) {
      return values;
    }
    long[] lane = new long[size];
    for (int row = 0; row < size; row++) {
      lane[row] = values[row] ^ bits;
    }
    return lane;
  }
}
