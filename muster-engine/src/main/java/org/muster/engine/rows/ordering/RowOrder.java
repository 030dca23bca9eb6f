package org.muster.engine.rows.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.Bits;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Orders rows by some of their fields. Neighbours are then alike, which makes a batch small, and
 * equal keys are together. It is not SQL's order, and no reader relies on it.
 */
public final class RowOrder {
  private static final int KEY_BITS = 32;
  private static final int ROW_BITS = 31;

  private final List<long[]> lanes;
  private final int size;
  private final boolean[] ties;
  private final RadixSort radix;
  private final int @Nullable [] order;

  private RowOrder(Rows rows, int[] fields, RadixSort radix) {
    lanes = lanesOf(rows, fields);
    this.radix = radix;
    size = rows.size();
    ties = new boolean[size];
    order = isSorted() ? null : sorted();
  }

  public static RowOrder by(Rows rows, int[] fields, RadixSort radix) {
    return new RowOrder(rows, fields, radix);
  }

  /**
   * By the keys and then by all other fields. The outcome does not depend on how the rows came, so
   * a site that replays a contribution gets the same bytes.
   */
  static RowOrder startingWith(Rows rows, int[] keys) {
    IntStream all = IntStream.range(0, rows.vectors().size());
    return by(
        rows, IntStream.concat(Arrays.stream(keys), all).distinct().toArray(), new RadixSort());
  }

  /** The number of the row at each place. */
  public int[] rows() {
    return order == null ? Rows.numbers(0, size) : order;
  }

  /** Whether each row is at its own place. */
  public boolean wasSorted() {
    return order == null;
  }

  /** Whether the row at each place equals the one before it, in the fields that were sorted by. */
  boolean[] ties() {
    return ties;
  }

  /**
   * Whether the rows are in this order already.
   *
   * @param strictly whether two rows that agree in these fields are out of order
   */
  public static boolean ascend(Rows rows, int[] fields, boolean strictly) {
    long[][] all = lanesOf(rows, fields).toArray(long[][]::new);
    int size = rows.size();
    for (int row = nextInDoubt(all, 1, size); row < size; row = nextInDoubt(all, row + 1, size)) {
      int order = compareWithPrevious(all, row);
      if (order < 0 || (order == 0 && strictly)) {
        return false;
      }
    }
    return true;
  }

  private static int compareWithPrevious(long[][] lanes, int row) {
    for (long[] lane : lanes) {
      if (lane[row] != lane[row - 1]) {
        return Long.compare(lane[row], lane[row - 1]);
      }
    }
    return 0;
  }

  private static List<long[]> lanesOf(Rows rows, int[] fields) {
    List<long[]> lanes = new ArrayList<>();
    for (int field : fields) {
      addLanes(rows.vector(field), lanes);
    }
    return lanes;
  }

  private static void addLanes(Vector vector, List<long[]> lanes) {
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
    for (int row = nextInDoubt(all, 1, size); row < size; row = nextInDoubt(all, row + 1, size)) {
      int order = compareWithPrevious(all, row);
      if (order < 0) {
        Arrays.fill(ties, 0, row, false);
        return false;
      }
      ties[row] = order == 0;
    }
    return true;
  }

  /** Passes over rows that the first three lanes, as many as an address has, show to ascend. */
  private static int nextInDoubt(long[][] lanes, int from, int size) {
    if (lanes.length == 0) {
      return from;
    }
    long[] first = lanes[0];
    long[] second = lanes[Math.min(1, lanes.length - 1)];
    long[] third = lanes[Math.min(2, lanes.length - 1)];
    for (int row = from; row < size; row++) {
      boolean ascends =
          first[row] != first[row - 1]
              ? first[row] > first[row - 1]
              : second[row] != second[row - 1]
                  ? second[row] > second[row - 1]
                  : third[row] > third[row - 1];
      if (!ascends) {
        return row;
      }
    }
    return size;
  }

  private int[] sorted() {
    int[] rows = Rows.numbers(0, size);
    sort(rows, 0, size, 0);
    return rows;
  }

  /** Sorts by the leading bits in which the values differ, then sorts each tie in turn. */
  private void sort(int[] rows, int from, int to, int lane) {

    if (lane == lanes.size()) {
      Arrays.fill(ties, from + 1, to, true);
      return;
    }
    long[] values = lanes.get(lane);
    long least = values[rows[from]];
    long greatest = least;
    for (int i = from + 1; i < to; i++) {
      long value = values[rows[i]];
      least = value < least ? value : least;
      greatest = value > greatest ? value : greatest;
    }
    if (least == greatest) {
      sort(rows, from, to, lane + 1);
      return;
    }
    int bits = Bits.length(greatest - least);
    int dropped = Math.max(0, bits - KEY_BITS);
    enter(values, rows, from, to, least, dropped);
    radix.sort(from, to, ROW_BITS, ROW_BITS + bits - dropped);
    takeSorted(rows, from, to);
    int nextLane = dropped == 0 ? lane + 1 : lane;
    if (nextLane < lanes.size()) {
      sortTies(rows, from, to, nextLane);
    }
  }

  private void enter(long[] values, int[] rows, int from, int to, long least, int dropped) {
    long[] entries = radix.entries(size);
    for (int i = from; i < to; i++) {
      entries[i] = ((values[rows[i]] - least) >>> dropped) << ROW_BITS | rows[i];
    }
  }

  private void takeSorted(int[] rows, int from, int to) {
    long[] entries = radix.entries(size);
    boolean[] same = ties;
    long before = -1;
    for (int i = from; i < to; i++) {
      long key = entries[i] >>> ROW_BITS;
      rows[i] = (int) entries[i] & Integer.MAX_VALUE;
      same[i] = key == before;
      before = key;
    }
  }

  /** Ties are often whole, as when sites send the same network, and those are passed over. */
  private void sortTies(int[] rows, int from, int to, int lane) {
    int unequal = firstUnequal(rows, from + 1, to, lane);
    while (unequal < to) {
      int start = unequal;
      while (ties[start]) {
        start--;
      }
      int end = unequal;
      while (end < to && ties[end]) {
        end++;
      }
      sort(rows, start, end, lane);
      unequal = firstUnequal(rows, end + 1, to, lane);
    }
  }

  /** The first place that is tied with the one before, and may differ in this lane or later. */
  private int firstUnequal(int[] rows, int from, int to, int lane) {
    long[] values = lanes.get(lane);
    long[] more = lanes.get(Math.min(lane + 1, lanes.size() - 1));
    long others = lane + 2 < lanes.size() ? 1 : 0;
    boolean[] same = ties;
    for (int i = from; i < to; i++) {
      int row = rows[i];
      int before = rows[i - 1];
      long difference = (values[row] ^ values[before]) | (more[row] ^ more[before]) | others;
      if ((difference & (same[i] ? -1 : 0)) != 0) {
        return i;
      }
    }
    return to;
  }
}
