package org.muster.engine.kernels;

import java.util.Arrays;

/**
 * Sorts rows by some lanes of signed numbers, the first lane first. The rows are usually sorted
 * pieces, or are sorted already by their first lanes. So each lane is first looked over, is sorted
 * by radix only if it must be, and hands its ties on to the next. Merging the pieces instead would
 * take a pass for each doubling of their number. The room is used again, and so stays in the cache.
 */
public final class LaneSort {
  private static final int MOST_DIGIT_BITS = 12;
  private static final int LEAST_DIGIT_BITS = 4;
  private static final int MOST_ROWS_TO_INSERT = 12;
  private static final int ROWS_WORTH_A_CHECKPOINT = 1 << 12;

  private final Runnable checkpoint;
  private final WordSort words = new WordSort();
  private long[][] lanes = {};
  private int size;
  private int[] order = {};

  /** One where a row equals the one before it. Unlike a boolean, that is added with no branch. */
  private byte[] ties = {};

  private long[] entries = {};
  private long[] spare = {};
  private int[] counts = {};
  private long least;
  private long greatest;

  /** The checkpoint is run now and then, and may end the sort by throwing. */
  public LaneSort(Runnable checkpoint) {
    this.checkpoint = checkpoint;
  }

  /**
   * Whether the rows are in order already.
   *
   * @param strictly whether two rows that agree in all the lanes are out of order
   */
  public static boolean ascend(long[][] lanes, int size, boolean strictly) {
    if (lanes.length == 0) {
      return !strictly || size < 2;
    }
    long[] first = lanes[0];
    int leastOrder = strictly ? 1 : 0;
    for (int row = 1; row < size; row++) {
      if (first[row] <= first[row - 1] && compare(lanes, 0, row, row - 1) < leastOrder) {
        return false;
      }
    }
    return true;
  }

  public static boolean ascendStrictly(long[] lane, int size) {
    for (int row = 1; row < size; row++) {
      if (lane[row] <= lane[row - 1]) {
        return false;
      }
    }
    return true;
  }

  /** Equal rows keep their order. */
  public void sort(long[][] byLanes, int size) {
    if (order.length < size) {
      int room = Math.max(size, order.length + order.length / 4);
      order = new int[room];
      ties = new byte[room];
    }
    lanes = byLanes;
    this.size = size;
    number(order, size);
    if (size > 1) {
      sort(0, size, 0);
    }
  }

  /** The number of the row at each place. The next sort overwrites it. */
  public int[] order() {
    return order;
  }

  /**
   * Numbers the distinct rows in their order, and returns how many there are.
   *
   * @param groupOfRow receives each row's number
   * @param firstRows receives the first row that has each number
   */
  public int group(int size, int[] groupOfRow, int[] firstRows) {
    int[] rows = order;
    byte[] same = ties;
    int groups = 0;
    for (int place = 0; place < size; place++) {
      int row = rows[place];
      firstRows[groups] = row;
      groups += 1 - same[place];
      groupOfRow[row] = groups - 1;
    }
    return groups;
  }

  /**
   * Lists the first row of each set of equal rows, and all other rows with their set's number. Each
   * array needs room for all rows. Returns the number of sets.
   */
  public int separate(int[] firstRows, int[] laterRows, int[] groupOfLater) {
    int[] rows = order;
    byte[] same = ties;
    int later = 0;
    for (int place = 0, end = size; place < end; place++) {
      int row = rows[place];
      firstRows[place - later] = row;
      laterRows[later] = row;
      groupOfLater[later] = place - later - 1;
      later += same[place];
    }
    return size - later;
  }

  /** Gives one to the first of each set of equal rows, and zero to the others. */
  public void markFirsts(int size, long[] marks) {
    int[] rows = order;
    byte[] same = ties;
    for (int place = 0; place < size; place++) {
      marks[rows[place]] = 1L - same[place];
    }
  }

  private void sort(int from, int to, int firstLane) {
    if (to - from <= MOST_ROWS_TO_INSERT) {
      insert(from, to, firstLane);
      return;
    }
    if (to - from >= ROWS_WORTH_A_CHECKPOINT) {
      checkpoint.run();
    }
    for (int lane = firstLane; lane < lanes.length; lane++) {
      long[] values = lanes[lane];
      int tied = markTiesIfSorted(values, order, from, to, ties);
      if (tied == to - from - 1) {
        continue;
      }
      if (tied < 0 && to - from == size && sortByWords(lane)) {
        return;
      }
      int next = tied >= 0 || sortByLeadingBits(values, from, to) ? lane + 1 : lane;
      if (tied != 0 && next < lanes.length) {
        sortTies(from, to, next);
      }
      return;
    }
    Arrays.fill(ties, from + 1, to, (byte) 1);
  }

  /** For all the rows, which are still in their first order. Says whether they suit it. */
  private boolean sortByWords(int lane) {
    if (size < WordSort.LEAST_ROWS || size > WordSort.MOST_ROWS) {
      return false;
    }
    makeRoomForEntries();
    int next = words.makeWords(lanes, lane, size, entries);
    if (next > lane && words.sort(entries, spare, size, order, ties) > 0 && next < lanes.length) {
      sortTies(0, size, next);
    }
    return next > lane;
  }

  private void makeRoomForEntries() {
    if (entries.length < order.length) {
      entries = new long[order.length];
      spare = new long[order.length];
    }
  }

  private void sortTies(int from, int to, int lane) {
    byte[] same = ties;
    for (int start = find(same, 1, from + 1, to); start < to; ) {
      int end = find(same, 0, start, to);
      sort(start - 1, end, lane);
      start = find(same, 1, end, to);
    }
  }

  /** Takes two passes at most, and says whether those covered all the bits that differ. */
  private boolean sortByLeadingBits(long[] values, int from, int to) {
    makeRoomForEntries();
    gather(values, from, to);
    int bits = length(greatest - least);
    int widest = Math.clamp(length(to - from) - 2, LEAST_DIGIT_BITS, MOST_DIGIT_BITS);
    int lowBits = bits <= widest ? 0 : Math.min(widest, bits / 2);
    int highBits = Math.min(widest, bits - lowBits);
    int dropped = bits - lowBits - highBits;
    int lows = 1 << lowBits;
    int digits = lows + (1 << highBits);
    if (counts.length < digits) {
      counts = new int[digits];
    }
    Arrays.fill(counts, 0, digits, 0);
    enter(from, to, dropped, lowBits);
    toStarts(counts, lows, digits, from);
    if (lowBits > 0) {
      toStarts(counts, 0, lows, from);
      distribute(entries, spare, from, to, 0, lows - 1, counts, 0);
    }
    long[] sorted = lowBits > 0 ? entries : spare;
    distribute(lowBits > 0 ? spare : entries, sorted, from, to, lowBits, -1, counts, lows);
    take(sorted, from, to, order, ties);
    return dropped == 0;
  }

  private void gather(long[] values, int from, int to) {
    int[] rows = order;
    long[] gathered = entries;
    long lowest = Long.MAX_VALUE;
    long highest = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      long value = values[rows[i]];
      gathered[i] = value;
      lowest = Math.min(lowest, value);
      highest = Math.max(highest, value);
    }
    least = lowest;
    greatest = highest;
  }

  /** Makes each entry a key above its row's number, and counts both digits of the keys. */
  private void enter(int from, int to, int dropped, int lowBits) {
    int[] rows = order;
    long[] keyed = entries;
    int[] digits = counts;
    long base = least;
    int lows = 1 << lowBits;
    for (int i = from; i < to; i++) {
      int key = (int) ((keyed[i] - base) >>> dropped);
      keyed[i] = (long) key << Integer.SIZE | rows[i];
      digits[key & (lows - 1)]++;
      digits[lows + (key >>> lowBits)]++;
    }
  }

  private void insert(int from, int to, int lane) {
    int[] rows = order;
    byte[] same = ties;
    for (int next = from + 1; next < to; next++) {
      int row = rows[next];
      int place = next;
      int comparison = -1;
      while (place > from && (comparison = compare(lanes, lane, row, rows[place - 1])) < 0) {
        rows[place] = rows[place - 1];
        same[place] = same[place - 1];
        place--;
      }
      rows[place] = row;
      same[place] = isZero(comparison);
    }
  }

  private static int compare(long[][] lanes, int firstLane, int one, int other) {
    for (int lane = firstLane; lane < lanes.length; lane++) {
      long[] values = lanes[lane];
      if (values[one] != values[other]) {
        return values[one] < values[other] ? -1 : 1;
      }
    }
    return 0;
  }

  /** Returns the number of ties, or -1 at the first descent. */
  private static int markTiesIfSorted(long[] values, int[] rows, int from, int to, byte[] ties) {
    long before = values[rows[from]];
    int tied = 0;
    for (int i = from + 1; i < to; i++) {
      long value = values[rows[i]];
      if (value < before) {
        return -1;
      }
      byte tie = isZero(value ^ before);
      ties[i] = tie;
      tied += tie;
      before = value;
    }
    return tied;
  }

  private static void toStarts(int[] counts, int from, int to, int first) {
    int start = first;
    for (int digit = from; digit < to; digit++) {
      int count = counts[digit];
      counts[digit] = start;
      start += count;
    }
  }

  private static void distribute(
      long[] source,
      long[] target,
      int from,
      int to,
      int shift,
      int mask,
      int[] places,
      int first) {
    for (int i = from; i < to; i++) {
      long entry = source[i];
      target[places[first + ((int) (entry >>> (Integer.SIZE + shift)) & mask)]++] = entry;
    }
  }

  private static void take(long[] sorted, int from, int to, int[] rows, byte[] ties) {
    long before = -1;
    for (int i = from; i < to; i++) {
      long key = sorted[i] >>> Integer.SIZE;
      rows[i] = (int) sorted[i];
      ties[i] = isZero(key ^ before);
      before = key;
    }
  }

  private static int find(byte[] marks, int wanted, int from, int to) {
    for (int i = from; i < to; i++) {
      if (marks[i] == wanted) {
        return i;
      }
    }
    return to;
  }

  private static void number(int[] rows, int size) {
    for (int row = 0; row < size; row++) {
      rows[row] = row;
    }
  }

  private static byte isZero(long value) {
    return (byte) (~(value | -value) >>> 63);
  }

  private static int length(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }
}
