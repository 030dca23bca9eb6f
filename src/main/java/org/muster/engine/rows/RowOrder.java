package org.muster.engine.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Orders rows so that neighbours are alike, which is what makes a batch small. It is not SQL's
 * order, and no reader relies on it. It does not depend on the order in which the rows came, so a
 * site that replays a contribution gets the same bytes.
 */
final class RowOrder {
  private final List<long[]> lanes = new ArrayList<>();
  private final int[] order;
  private final long[] packed;
  private final int rowBits;

  private RowOrder(Rows rows, int[] keys) {
    IntStream.concat(Arrays.stream(keys), IntStream.range(0, rows.vectors().size()))
        .distinct()
        .forEach(field -> addLanes(rows.vector(field)));
    order = Rows.numbers(0, rows.size());
    packed = new long[order.length];
    rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(order.length);
  }

  /** The rows' numbers, by the key fields and then by the others. */
  static int[] of(Rows rows, int[] keys) {
    RowOrder sorter = new RowOrder(rows, keys);
    sorter.sort(0, rows.size(), 0);
    return sorter.order;
  }

  private void addLanes(Vector vector) {
    if (vector.nulls() != null) {
      long[] nulls = new long[vector.size()];
      Arrays.setAll(nulls, row -> vector.isNull(row) ? 1 : 0);
      lanes.add(nulls);
    }
    lanes.add(vector.dictionary().size() > 1 ? ranksOfTexts(vector) : vector.values());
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

  /**
   * The JDK sorts plain numbers far faster than anything with a comparator. So as many leading bits
   * of the value as fit share one number with the row's, and ties are then sorted in the same way.
   */
  private void sort(int from, int to, int lane) {
    if (to - from < 2 || lane == lanes.size()) {
      return;
    }
    long[] values = lanes.get(lane);
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      least = Math.min(least, values[order[i]]);
      greatest = Math.max(greatest, values[order[i]]);
    }
    if (least == greatest) {
      sort(from, to, lane + 1);
      return;
    }
    int dropped = Math.max(0, rowBits + 1 - Long.numberOfLeadingZeros(greatest - least));
    for (int i = from; i < to; i++) {
      packed[i] = (((values[order[i]] - least) >>> dropped) << rowBits) | order[i];
    }
    Arrays.sort(packed, from, to);
    long rowMask = (1L << rowBits) - 1;
    for (int i = from; i < to; i++) {
      order[i] = (int) (packed[i] & rowMask);
    }
    int start = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || (packed[i] ^ packed[start]) > rowMask) {
        if (i - start > 1) {
          sort(start, i, dropped == 0 ? lane + 1 : lane);
        }
        start = i;
      }
    }
  }
}
