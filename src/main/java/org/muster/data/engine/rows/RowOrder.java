package org.muster.data.engine.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Orders rows by some of their fields. Neighbours are then alike, which makes a batch small, and
 * equal keys are together. It is not SQL's order, and no reader relies on it.
 */
final class RowOrder {
  private static final int DIGIT_BITS = 11;
  private static final int LEAST_ROWS_FOR_RADIX = 2048;

  private final List<long[]> lanes = new ArrayList<>();
  private final int[] order;
  private final boolean[] ties;
  private final boolean wasSorted;
  private long[] packed = {};
  private long[] spare = {};

  private RowOrder(Rows rows, IntStream fields) {
    fields.forEach(field -> addLanes(rows.vector(field)));
    order = Rows.numbers(0, rows.size());
    ties = new boolean[order.length];
    wasSorted = isSorted();
    if (!wasSorted) {
      sort(0, order.length, 0);
    }
  }

  static RowOrder by(Rows rows, int[] fields) {
    return new RowOrder(rows, Arrays.stream(fields));
  }

  /**
   * By the keys and then by all other fields. The outcome does not depend on how the rows came, so
   * a site that replays a contribution gets the same bytes.
   */
  static RowOrder startingWith(Rows rows, int[] keys) {
    IntStream all = IntStream.range(0, rows.vectors().size());
    return new RowOrder(rows, IntStream.concat(Arrays.stream(keys), all).distinct());
  }

  /** The number of the row at each place. */
  int[] rows() {
    return order;
  }

  /** Whether each row is at its own place. */
  boolean wasSorted() {
    return wasSorted;
  }

  /** Whether the row at each place equals the one before it, in the fields that were sorted by. */
  boolean[] ties() {
    return ties;
  }

  private void addLanes(Vector vector) {
    if (vector.nulls() != null) {
      long[] nulls = new long[vector.size()];
      Arrays.setAll(nulls, row -> vector.isNull(row) ? 1 : 0);
      lanes.add(nulls);
    }
    if (!vector.isConstant()) {
      lanes.add(vector.dictionary().size() > 1 ? ranksOfTexts(vector) : vector.values());
    }
    if (vector.carries() != null) {
      lanes.add(vector.carries());
    }
  }

  private static long[] ranksOfTexts(Vector vector) {
    List<String> sorted = vector.dictionary().stream().sorted().toList();
    int[] ranks =
        vector.dictionary().stream()
            .mapToInt(text -> Collections.binarySearch(sorted, text))
            .toArray();
    long[] lane = new long[vector.size()];
    Arrays.setAll(lane, row -> ranks[(int) vector.values()[row]]);
    return lane;
  }

  /** Rows often come sorted. Finds the ties if so. */
  private boolean isSorted() {
    long[][] all = lanes.toArray(long[][]::new);
    for (int row = 1; row < order.length; row++) {
      if (all.length > 0 && all[0][row] > all[0][row - 1]) {
        continue;
      }
      int lane = 0;
      while (lane < all.length && all[lane][row] == all[lane][row - 1]) {
        lane++;
      }
      if (lane < all.length && all[lane][row] < all[lane][row - 1]) {
        Arrays.fill(ties, 0, row, false);
        return false;
      }
      ties[row] = lane == all.length;
    }
    return true;
  }

  /** Sorts by the leading 32 bits in which the values differ, then sorts each tie in turn. */
  private void sort(int from, int to, int lane) {
    if (lane == lanes.size()) {
      Arrays.fill(ties, from + 1, to, true);
      return;
    }
    long[] values = lanes.get(lane);
    long least = values[order[from]];
    long greatest = least;
    boolean inOrder = true;
    for (int i = from + 1; i < to; i++) {
      long value = values[order[i]];
      inOrder &= value >= greatest;
      least = value < least ? value : least;
      greatest = value > greatest ? value : greatest;
    }
    if (least == greatest) {
      sort(from, to, lane + 1);
      return;
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    int dropped = Math.max(0, bits - Integer.SIZE);
    if (packed.length == 0) {
      packed = new long[order.length];
    }
    // The key goes above the row's number, and is centred so that the signed order is right.
    for (int i = from; i < to; i++) {
      packed[i] =
          ((((values[order[i]] - least) >>> dropped) << Integer.SIZE) | order[i]) ^ Long.MIN_VALUE;
    }
    if (!inOrder) {
      sortPacked(from, to, bits - dropped);
      for (int i = from; i < to; i++) {
        order[i] = (int) packed[i];
      }
    }
    int start = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || (packed[i] ^ packed[start]) >>> Integer.SIZE != 0) {
        if (i - start > 1) {
          sort(start, i, dropped == 0 ? lane + 1 : lane);
        }
        start = i;
      }
    }
  }

  /** The JDK would merge the sorted runs that batches are, and mispredict a branch for each row. */
  private void sortPacked(int from, int to, int keyBits) {
    if (to - from < LEAST_ROWS_FOR_RADIX) {
      Arrays.sort(packed, from, to);
      return;
    }
    if (spare.length == 0) {
      spare = new long[order.length];
    }
    long[] source = packed;
    long[] target = spare;
    for (int shift = Integer.SIZE; shift < Integer.SIZE + keyBits; shift += DIGIT_BITS) {
      distribute(source, target, from, to, shift);
      long[] filled = target;
      target = source;
      source = filled;
    }
    System.arraycopy(source, from, packed, from, source == packed ? 0 : to - from);
  }

  private static void distribute(long[] source, long[] target, int from, int to, int shift) {
    int[] next = new int[(1 << DIGIT_BITS) + 1];
    next[0] = from;
    for (int i = from; i < to; i++) {
      next[digit(source[i], shift) + 1]++;
    }
    for (int digit = 1; digit < next.length; digit++) {
      next[digit] += next[digit - 1];
    }
    for (int i = from; i < to; i++) {
      target[next[digit(source[i], shift)]++] = source[i];
    }
  }

  private static int digit(long packedRow, int shift) {
    return (int) ((packedRow ^ Long.MIN_VALUE) >>> shift) & ((1 << DIGIT_BITS) - 1);
  }
}
