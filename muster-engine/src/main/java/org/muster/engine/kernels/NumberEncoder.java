package org.muster.engine.kernels;

/**
 * Writes numbers as bits, low ones first, in blocks that each have the form that suits them.
 *
 * <p>A block holds either each number's excess over the least, or the gaps between neighbours,
 * which is how sorted addresses get small. Those take a fixed number of bits each, or a code that
 * fits their length: how many bits a number has beyond the block's usual count, in unary, and then
 * the number without its leading one. That is within a quarter of a bit of the best for random
 * gaps, and also bears the heavy tail of sums.
 *
 * <p>Audit logs hold digests of these bits, so even the choice of a block's form must never change.
 */
public final class NumberEncoder {
  static final int BLOCK = 64;
  static final int FORM_BITS = 2;
  static final int WIDTH_BITS = 7;
  static final int GAPS = 1;
  static final int CODED = 2;

  private static final int MOST_BITS_PER_NUMBER = 128;
  private static final int MOST_BITS_PER_BLOCK = 160;

  /** With room to read four numbers from the last one on. */
  private final long[] block = new long[BLOCK + 3];

  private long[] words = {};
  private int position;

  // All the bits that the block's numbers have, and the sum of their leading zeros.
  private long allBits;
  private int leadingZeros;

  public static int mostBits(int count) {
    return count * MOST_BITS_PER_NUMBER + Math.ceilDiv(count, BLOCK) * MOST_BITS_PER_BLOCK;
  }

  /** How many words it takes to write or read so many bits without checking each access. */
  public static int wordsFor(int bits) {
    return (bits + mostBits(BLOCK)) / Long.SIZE + 3;
  }

  /** Returns the number of bits that it wrote. */
  public int encode(long[] values, int count, long[] target) {
    words = target;
    words[0] = 0;
    position = 0;
    for (int from = 0; from < count; from += BLOCK) {
      encodeBlock(values, from, Math.min(BLOCK, count - from));
    }
    return position;
  }

  private void encodeBlock(long[] values, int from, int count) {
    long before = from == 0 ? 0 : values[from - 1];
    long span = values[from + count - 1] - values[from];
    if (span == 0 && isConstant(values, from, count)) {
      writeHeader(0, 0, values[from] - before);
      return;
    }
    // A descent costs 128 bits. One may be the seam between two sorted runs of far-apart numbers.
    if (findGaps(values, from, count, before, Math.abs(span) > 1 << 16 ? 1 : 0)) {
      writeNumbers(GAPS, 0, count);
    } else {
      writeNumbers(0, findExcesses(values, from, count) - before, count);
    }
  }

  private static boolean isConstant(long[] values, int from, int count) {
    long differences = 0;
    for (int i = 0; i < count; i++) {
      differences |= values[from + i] ^ values[from];
    }
    return differences == 0;
  }

  /** Gives up, and says so, once too many are negative. */
  private boolean findGaps(long[] values, int from, int count, long before, int mostDescents) {
    long[] gaps = block;
    long previous = before;
    long all = 0;
    int zeros = 0;
    for (int i = 0, descents = 0; i < count; i++) {
      long value = values[from + i];
      long gap = value - previous;
      if (gap < 0 && ++descents > mostDescents) {
        return false;
      }
      gaps[i] = gap;
      all |= gap;
      zeros += Long.numberOfLeadingZeros(gap);
      previous = value;
    }
    allBits = all;
    leadingZeros = zeros;
    return true;
  }

  /** Returns the least. */
  private long findExcesses(long[] values, int from, int count) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[from + i]);
    }
    long[] excesses = block;
    long all = 0;
    int zeros = 0;
    for (int i = 0; i < count; i++) {
      long excess = values[from + i] - least;
      excesses[i] = excess;
      all |= excess;
      zeros += Long.numberOfLeadingZeros(excess);
    }
    allBits = all;
    leadingZeros = zeros;
    return least;
  }

  private void writeNumbers(int form, long base, int count) {
    long[] numbers = block;
    int width = length(allBits);
    int usual = Math.max(1, (count / 2 + count * Long.SIZE - leadingZeros) / count);
    if (width <= usual + 2) {
      writeHeader(form, width, base);
      position = writeFixed(numbers, count, width, words, position);
    } else {
      writeHeader(form | CODED, usual, base);
      // All the lengths come first, so that a reader finds each number without waiting for the
      // last.
      position = writeLengths(numbers, count, usual, words, position);
      position =
          width <= Long.SIZE / 2
              ? writeCodedPairs(numbers, count, usual, words, position)
              : writeCoded(numbers, 0, count, usual, words, position);
    }
  }

  private void writeHeader(int form, int width, long base) {
    long zigzag = (base << 1) ^ (base >> 63);
    int length = length(zigzag);
    write(form | (width | length << WIDTH_BITS) << FORM_BITS, FORM_BITS + 2 * WIDTH_BITS);
    write(zigzag, length);
  }

  private void write(long value, int width) {
    words[position >>> 6] |= value << position;
    words[(position >>> 6) + 1] = (value >>> 1) >>> ~position;
    position += width;
  }

  // These loops join several numbers in a register, since putting bits into the words costs more
  // than all else. Each returns the position that it reached.

  private static int writeFixed(long[] numbers, int count, int width, long[] words, int start) {
    int at = start;
    long open = words[at >>> 6];
    int fours = 4 * width <= Long.SIZE ? count & -4 : 0;
    for (int i = 0; i < fours; i += 4) {
      long joined =
          ((numbers[i + 3] << width | numbers[i + 2]) << width | numbers[i + 1]) << width
              | numbers[i];
      open = put(joined, open, at, at + 4 * width, words);
      at += 4 * width;
    }
    for (int i = fours; i < count; i++) {
      open = put(numbers[i], open, at, at + width, words);
      at += width;
    }
    words[at >>> 6] = open;
    return at;
  }

  private static int writeLengths(long[] numbers, int count, int usual, long[] words, int start) {
    long shortest = 1L << (usual - 1);
    int most = Long.SIZE + 1 - usual;
    int at = start;
    long open = words[at >>> 6];
    for (int i = 0; i < count; ) {
      // Each is the place of the one that ends a length.
      int first = most - 1 - Long.numberOfLeadingZeros(numbers[i] | shortest);
      int second = first + most - Long.numberOfLeadingZeros(numbers[i + 1] | shortest);
      int third = second + most - Long.numberOfLeadingZeros(numbers[i + 2] | shortest);
      int fourth = third + most - Long.numberOfLeadingZeros(numbers[i + 3] | shortest);
      if (fourth < Long.SIZE && i + 3 < count) {
        open =
            put(
                1L << first | 1L << second | 1L << third | 1L << fourth,
                open,
                at,
                at + fourth + 1,
                words);
        at += fourth + 1;
        i += 4;
      } else {
        open = put(1L << first, open, at, at + first + 1, words);
        at += first + 1;
        i++;
      }
    }
    words[at >>> 6] = open;
    return at;
  }

  private static int writeCodedPairs(
      long[] numbers, int count, int usual, long[] words, int start) {
    long shortest = 1L << usual;
    int at = start;
    long open = words[at >>> 6];
    for (int i = 0; i < count - 1; i += 2) {
      long one = numbers[i];
      long other = numbers[i + 1];
      int first = 63 - Long.numberOfLeadingZeros(one | shortest);
      int second = 63 - Long.numberOfLeadingZeros(other | shortest);
      long joined = (other & ~(1L << second)) << first | (one & ~(1L << first));
      open = put(joined, open, at, at + first + second, words);
      at += first + second;
    }
    words[at >>> 6] = open;
    return writeCoded(numbers, count & -2, count, usual, words, at);
  }

  private static int writeCoded(
      long[] numbers, int from, int to, int usual, long[] words, int start) {
    long shortest = 1L << usual;
    int at = start;
    long open = words[at >>> 6];
    for (int i = from; i < to; i++) {
      int width = 63 - Long.numberOfLeadingZeros(numbers[i] | shortest);
      open = put(numbers[i] & ~(1L << width), open, at, at + width, words);
      at += width;
    }
    words[at >>> 6] = open;
    return at;
  }

  /** Returns the word that is then open. It has no branch to mispredict. */
  private static long put(long value, long open, int at, int next, long[] words) {
    long filled = open | value << at;
    words[at >>> 6] = filled;
    long staysOpen = (next >>> 6) - (at >>> 6) - 1L;
    return (filled & staysOpen) | ((value >>> 1) >>> ~at);
  }

  private static int length(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }
}
