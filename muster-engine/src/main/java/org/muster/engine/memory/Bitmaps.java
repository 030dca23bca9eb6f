package org.muster.engine.memory;

/** Sets of a segment's rows, with one bit for each row. None is changed once it has been made. */
final class Bitmaps {
  static final int WORDS = Segment.MOST_ROWS / Long.SIZE;

  /** A de Bruijn sequence: its first six bits differ for every shift to the left. */
  private static final long DE_BRUIJN = 0x03f7_9d71_b4cb_0a89L;

  /** The shift that gives those bits. The quick compiler has no instruction for trailing zeros. */
  private static final byte[] SHIFTS = new byte[Long.SIZE];

  static {
    for (byte shift = 0; shift < Long.SIZE; shift++) {
      SHIFTS[(int) (DE_BRUIJN << shift >>> 58)] = shift;
    }
  }

  private Bitmaps() {}

  /** The rows from one to just before another. */
  static long[] ofRange(int first, int end) {
    long[] bitmap = new long[WORDS];
    for (int word = first >>> 6; word << 6 < end; word++) {
      bitmap[word] =
          (word == first >>> 6 ? -1L << first : -1) & (word == end >>> 6 ? ~(-1L << end) : -1);
    }
    return bitmap;
  }

  /** The rows whose truth is one rather than zero. */
  static long[] ofTruths(long[] truths, int count) {
    long[] bitmap = new long[WORDS];
    for (int first = 0; first < count; first += Long.SIZE) {
      long bits = 0;
      for (int row = Math.min(count, first + Long.SIZE) - 1; row >= first; row--) {
        bits = bits << 1 | truths[row];
      }
      bitmap[first >>> 6] = bits;
    }
    return bitmap;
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
      count += word == 0 ? 0 : Long.bitCount(word);
    }
    return count;
  }

  /** Writes the rows in ascending order, and says how many they are. */
  static int toRows(long[] bitmap, int[] rows) {
    byte[] shifts = SHIFTS;
    int count = 0;
    for (int word = 0; word < WORDS; word++) {
      if (bitmap[word] == -1) {
        System.arraycopy(Segment.EVERY_ROW, word << 6, rows, count, Long.SIZE);
        count += Long.SIZE;
        continue;
      }
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        rows[count++] = (word << 6) + shifts[(int) (((bits & -bits) * DE_BRUIJN) >>> 58)];
      }
    }
    return count;
  }
}
