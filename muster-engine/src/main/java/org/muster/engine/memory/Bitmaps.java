package org.muster.engine.memory;

import java.util.Arrays;
import java.util.BitSet;

/** Sets of a segment's rows, with one bit for each row. None is changed once it has been made. */
final class Bitmaps {
  static final int WORDS = Segment.MOST_ROWS / Long.SIZE;

  private Bitmaps() {}

  /** The rows from one to just before another. */
  static long[] ofRange(int first, int end) {
    BitSet bits = new BitSet(Segment.MOST_ROWS);
    bits.set(first, end);
    return Arrays.copyOf(bits.toLongArray(), WORDS);
  }

  static long[] ofRows(int[] rows, int count) {
    long[] bitmap = new long[WORDS];
    for (int i = 0; i < count; i++) {
      bitmap[rows[i] >>> 6] |= 1L << rows[i];
    }
    return bitmap;
  }

  static long[] and(long[] one, long[] other) {
    long[] both = new long[WORDS];
    for (int word = 0; word < WORDS; word++) {
      both[word] = one[word] & other[word];
    }
    return both;
  }

  static long[] or(long[] one, long[] other) {
    long[] either = new long[WORDS];
    for (int word = 0; word < WORDS; word++) {
      either[word] = one[word] | other[word];
    }
    return either;
  }

  static int count(long[] bitmap) {
    int count = 0;
    for (long word : bitmap) {
      count += Long.bitCount(word);
    }
    return count;
  }

  /** Writes the rows in ascending order, and says how many they are. */
  static int toRows(long[] bitmap, int[] rows) {
    int count = 0;
    for (int word = 0; word < WORDS; word++) {
      if (bitmap[word] == -1) {
        System.arraycopy(Segment.EVERY_ROW, word << 6, rows, count, Long.SIZE);
        count += Long.SIZE;
        continue;
      }
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        rows[count++] = (word << 6) + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }
}
