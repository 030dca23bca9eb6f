package org.muster.engine.kernels;

import java.util.Arrays;

/** Loops that keep a dictionary of addresses up to date. */
public final class Dictionaries {
  private Dictionaries() {}

  /** Sets a bit, from the first on, for each of some ones and zeros. */
  public static void setBits(long[] truths, int count, int first, long[] bits) {
    for (int i = 0; i < count; i++) {
      bits[(first + i) >>> 6] |= truths[i] << (first + i);
    }
  }

  /**
   * Sets the bit of each serial number that is among the first so many, which were known, or comes
   * twice.
   */
  public static void markRecurring(long[] serials, int rows, int known, int added, long[] bits) {
    boolean[] hasCome = new boolean[added];
    for (int row = 0; row < rows; row++) {
      int serial = (int) serials[row];
      if (serial < known || hasCome[serial - known]) {
        bits[serial >>> 6] |= 1L << serial;
      } else {
        hasCome[serial - known] = true;
      }
    }
  }

  /** The bit at each of some places. */
  public static long[] pickBits(long[] bits, int[] places) {
    long[] picked = new long[Math.ceilDiv(places.length, Long.SIZE)];
    for (int i = 0; i < places.length; i++) {
      picked[i >>> 6] |= (bits[places[i] >>> 6] >>> places[i] & 1) << i;
    }
    return picked;
  }

  /** The place of each number in a permutation. */
  public static int[] inverse(int[] permutation) {
    int[] places = new int[permutation.length];
    for (int place = 0; place < places.length; place++) {
      places[permutation[place]] = place;
    }
    return places;
  }

  /** How many of some ascending places are at most the code, given that so many are. */
  static int upTo(int code, int[] places, int least) {
    int count = least;
    while (count < places.length && places[count] <= code) {
      count++;
    }
    return count;
  }

  /**
   * Adds to some ascending codes one before each of some ascending places, with serial numbers from
   * the next on. Gives all the codes as they then are, and their serial numbers.
   */
  public static int[][] insert(int[] codes, int[] serials, int[] places, int next) {
    int[] allCodes = new int[codes.length + places.length];
    int[] allSerials = new int[allCodes.length];
    for (int known = 0, added = 0; known + added < allCodes.length; ) {
      if (added == places.length || (known < codes.length && codes[known] < places[added])) {
        allCodes[known + added] = codes[known] + added;
        allSerials[known + added] = serials[known];
        known++;
      } else {
        allCodes[known + added] = places[added] + added;
        allSerials[known + added] = next + added;
        added++;
      }
    }
    return new int[][] {allCodes, allSerials};
  }

  /** Some values at their places, which ascend, and the others in their order around those. */
  public static int[] interleave(int[] others, int[] places, int[] values) {
    int[] all = new int[others.length + places.length];
    int from = 0;
    for (int i = 0; i < places.length; i++) {
      System.arraycopy(others, from - i, all, from, places[i] - from);
      all[places[i]] = values[i];
      from = places[i] + 1;
    }
    System.arraycopy(others, from - places.length, all, from, all.length - from);
    return all;
  }

  /**
   * For each of the first so many values, how many of the sorted numbers, which are unsigned, are
   * less. All the searches take each step together, so the processor waits for many cache misses at
   * once.
   */
  public static void countLess(int[] sorted, long[] values, int count, int[] places) {
    for (int left = sorted.length; left > 0; left /= 2) {
      int half = left / 2;
      int step = left - half;
      for (int i = 0; i < count; i++) {
        long below = ((sorted[places[i] + half] & 0xffff_ffffL) - values[i]) >> 63;
        places[i] += step & (int) below;
      }
    }
  }

  /**
   * How many of some ascending pairs of signed halves are less than one or, past equals, no
   * greater.
   */
  public static int countBefore(
      long[] highs, long[] lows, long high, long low, boolean pastEquals) {
    int from = 0;
    int to = highs.length;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (compare(highs[middle], lows[middle], high, low) < (pastEquals ? 1 : 0)) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  /** For each of some ascending pairs, the offset plus its place among others, or -1. */
  public static int[] findEach(
      long[] highs, long[] lows, long[] otherHighs, long[] otherLows, int offset) {
    int[] places = new int[highs.length];
    for (int one = 0, other = 0; one < places.length; ) {
      int order =
          other == otherHighs.length
              ? -1
              : compare(highs[one], lows[one], otherHighs[other], otherLows[other]);
      places[one] = order == 0 ? offset + other : -1;
      one += order <= 0 ? 1 : 0;
      other += order >= 0 ? 1 : 0;
    }
    return places;
  }

  private static int compare(long high, long low, long otherHigh, long otherLow) {
    return high != otherHigh ? Long.compare(high, otherHigh) : Long.compare(low, otherLow);
  }

  /**
   * Merges two ascending sets of pairs of signed halves. Gives the high halves, and then the low.
   */
  public static long[][] union(long[] highs, long[] lows, long[] otherHighs, long[] otherLows) {
    long[][] all = new long[2][highs.length + otherHighs.length];
    int count = 0;
    for (int one = 0, other = 0; one < highs.length || other < otherHighs.length; count++) {
      int order = Boolean.compare(one == highs.length, other == otherHighs.length);
      order =
          order != 0 ? order : compare(highs[one], lows[one], otherHighs[other], otherLows[other]);
      all[0][count] = order <= 0 ? highs[one] : otherHighs[other];
      all[1][count] = order <= 0 ? lows[one] : otherLows[other];
      one += order <= 0 ? 1 : 0;
      other += order >= 0 ? 1 : 0;
    }
    return new long[][] {Arrays.copyOf(all[0], count), Arrays.copyOf(all[1], count)};
  }

  /** Of some rows, writes one for each code, and counts those. Their entries must be zero. */
  public static int distinct(byte[] table, long[] codes, int[] rows, int count, int[] firsts) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      int code = (int) codes[rows[i]];
      firsts[found] = rows[i];
      found += table[code] + 1;
      table[code] = -1;
    }
    for (int i = 0; i < found; i++) {
      table[(int) codes[firsts[i]]] = 0;
    }
    return found;
  }

  /** Makes the entry of each of these rows' codes its truth plus one. */
  public static void remember(byte[] table, long[] codes, int[] rows, int count, long[] truths) {
    for (int i = 0; i < count; i++) {
      table[(int) codes[rows[i]]] = (byte) (truths[i] + 1);
    }
  }

  /** Gives each code's entry, less one. Writes the rows whose entry is zero, and counts them. */
  public static int recall(byte[] table, long[] codes, int count, long[] target, int[] unknown) {
    int found = 0;
    for (int row = 0; row < count; row++) {
      int value = table[(int) codes[row]] - 1;
      target[row] = value;
      unknown[found] = row;
      found += value >>> 31;
    }
    return found;
  }

  /** Gives the same to some rows again. */
  public static void recall(byte[] table, long[] codes, int[] rows, int count, long[] target) {
    for (int i = 0; i < count; i++) {
      target[rows[i]] = table[(int) codes[rows[i]]] - 1L;
    }
  }

  /** Moves each bit to the place that a permutation gives it. */
  public static long[] moveBits(long[] bits, int[] permutation) {
    long[] moved = new long[bits.length];
    for (int word = 0; word < bits.length; word++) {
      for (long left = bits[word]; left != 0; left &= left - 1) {
        int place = permutation[word * Long.SIZE + Long.numberOfTrailingZeros(left)];
        moved[place >>> 6] |= 1L << place;
      }
    }
    return moved;
  }

  /** The same, for the permutation that {@link #interleave} would make. */
  public static long[] moveBits(long[] bits, int[] others, int[] places, int[] values) {
    long[] moved = new long[bits.length];
    int before = 0;
    for (int word = 0; word < bits.length; word++) {
      for (long left = bits[word]; left != 0; left &= left - 1) {
        int from = word * Long.SIZE + Long.numberOfTrailingZeros(left);
        before = upTo(from, places, before);
        int to =
            before > 0 && places[before - 1] == from ? values[before - 1] : others[from - before];
        moved[to >>> 6] |= 1L << to;
      }
    }
    return moved;
  }

  /**
   * Adds the values that it lacks to a list of so many, and returns its new length.
   *
   * @param places receives the place of each value in the list
   */
  public static int number(long[] values, int rows, int[] places, int[] list, int length) {
    int next = length;
    for (int row = 0; row < rows; row++) {
      int value = (int) values[row];
      if (next == 0 || (places[value] == 0 && list[0] != value)) {
        places[value] = next;
        list[next++] = value;
      }
    }
    return next;
  }
}
