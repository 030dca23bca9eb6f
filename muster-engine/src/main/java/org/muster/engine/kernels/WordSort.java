package org.muster.engine.kernels;

import java.util.Arrays;

/**
 * Sorts rows that fit in the cache by several lanes at once, for {@link LaneSort}. Each row becomes
 * one word: the bits in which its lanes differ from other rows', and then its number. A radix sort
 * of those has no branch that depends on the rows, so ties in the first lane cost nothing extra.
 */
final class WordSort {
  /** With fewer rows, the counts of the digits would take longer than the rows. */
  static final int LEAST_ROWS = 1 << 9;

  private static final int ROW_BITS = 15;
  static final int MOST_ROWS = 1 << ROW_BITS;
  private static final int MOST_KEY_BITS = Long.SIZE - 1 - ROW_BITS;
  private static final int MOST_DIGIT_BITS = 14;

  private char[] counts = {};
  private int keyBits;
  private long least;

  /**
   * Makes the words of the first so many rows, from as many whole lanes as fit.
   *
   * @return the first lane that is not in them
   */
  int makeWords(long[][] lanes, int firstLane, int size, long[] words) {
    keyBits = 0;
    int lane = firstLane;
    for (; lane < lanes.length; lane++) {
      int bits = Long.SIZE - Long.numberOfLeadingZeros(findLeast(lanes[lane], size));
      if (keyBits + bits > MOST_KEY_BITS) {
        break;
      }
      include(lanes[lane], least, bits, keyBits == 0 ? 0 : -1, size, words);
      keyBits += bits;
    }
    return lane;
  }

  /**
   * Sorts the words that were made last, and returns the number of ties.
   *
   * @param ties receives one at each place but the first whose key is that of the place before
   */
  int sort(long[] words, long[] spare, int size, int[] order, byte[] ties) {
    int widest = Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(size));
    int passes = Math.max(1, Math.ceilDiv(keyBits, widest));
    int bits = Math.ceilDiv(keyBits, passes);
    int digits = 1 << bits;
    if (counts.length < (passes + 1) * digits) {
      counts = new char[(passes + 1) * digits];
    }
    Arrays.fill(counts, 0, (passes + 1) * digits, (char) 0);
    numberAndCount(words, size, bits, counts);
    long[] source = words;
    long[] target = spare;
    for (int pass = 0; pass < passes; pass++) {
      int shift = ROW_BITS + pass * bits;
      if (pass > 1) {
        count(source, size, shift, digits - 1, counts, pass * digits);
      }
      toStarts(counts, pass * digits, digits);
      distribute(source, target, size, shift, digits - 1, counts, pass * digits);
      long[] emptied = source;
      source = target;
      target = emptied;
    }
    return take(source, size, order, ties);
  }

  /** Returns how far the greatest is above it. */
  private long findLeast(long[] values, int size) {
    long lowest = values[0];
    long span = 0;
    for (int row = 1; row < size; row++) {
      // One test for both ends, which all but a few rows pass.
      if (Long.compareUnsigned(values[row] - lowest, span) > 0) {
        long highest = Math.max(lowest + span, values[row]);
        lowest = Math.min(lowest, values[row]);
        span = highest - lowest;
      }
    }
    least = lowest;
    return span;
  }

  private static void include(
      long[] values, long least, int bits, long kept, int size, long[] words) {
    for (int row = 0; row < size; row++) {
      words[row] = (words[row] & kept) << bits | (values[row] - least);
    }
  }

  /** Puts each row's number below its key, and counts the first two digits. */
  private static void numberAndCount(long[] words, int size, int bits, char[] counts) {
    int digits = 1 << bits;
    for (int row = 0; row < size; row++) {
      long key = words[row];
      words[row] = key << ROW_BITS | row;
      counts[(int) key & (digits - 1)]++;
      counts[digits + ((int) (key >>> bits) & (digits - 1))]++;
    }
  }

  private static void count(long[] words, int size, int shift, int mask, char[] counts, int first) {
    for (int i = 0; i < size; i++) {
      counts[first + ((int) (words[i] >>> shift) & mask)]++;
    }
  }

  private static void toStarts(char[] counts, int first, int digits) {
    int start = 0;
    for (int digit = first; digit < first + digits; digit++) {
      int count = counts[digit];
      counts[digit] = (char) start;
      start += count;
    }
  }

  private static void distribute(
      long[] source, long[] target, int size, int shift, int mask, char[] places, int first) {
    for (int i = 0; i < size; i++) {
      long word = source[i];
      target[places[first + ((int) (word >>> shift) & mask)]++] = word;
    }
  }

  private static int take(long[] sorted, int size, int[] order, byte[] ties) {
    long before = -1;
    int tied = 0;
    for (int i = 0; i < size; i++) {
      long word = sorted[i];
      int tie = (int) ((((word ^ before) >>> ROW_BITS) - 1) >>> 63);
      order[i] = (int) word & (MOST_ROWS - 1);
      ties[i] = (byte) tie;
      tied += tie;
      before = word;
    }
    return tied;
  }
}
