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

  private final long[] block = new long[BLOCK];
  private long[] words = {};
  private int position;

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
    int descents = findGaps(values, from, count, before, block);
    // A descent costs 128 bits. One may be the seam between two sorted runs of far-apart numbers.
    if (descents == 0 || (descents == 1 && Math.abs(span) > 1 << 16)) {
      writeNumbers(GAPS, 0, count);
    } else {
      writeNumbers(0, findExcesses(values, from, count, block) - before, count);
    }
  }

  private static boolean isConstant(long[] values, int from, int count) {
    long differences = 0;
    for (int i = 0; i < count; i++) {
      differences |= values[from + i] ^ values[from];
    }
    return differences == 0;
  }

  /** Returns how many are negative. */
  private static int findGaps(long[] values, int from, int count, long before, long[] gaps) {
    long descents = 0;
    long previous = before;
    for (int i = 0; i < count; i++) {
      long value = values[from + i];
      gaps[i] = value - previous;
      descents += (value - previous) >>> 63;
      previous = value;
    }
    return (int) descents;
  }

  /** Returns the least. */
  private static long findExcesses(long[] values, int from, int count, long[] excesses) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[from + i]);
    }
    for (int i = 0; i < count; i++) {
      excesses[i] = values[from + i] - least;
    }
    return least;
  }

  private void writeNumbers(int form, long base, int count) {
    long[] numbers = block;
    long all = 0;
    int zeros = 0;
    for (int i = 0; i < count; i++) {
      zeros += Long.numberOfLeadingZeros(numbers[i]);
      all |= numbers[i];
    }
    int width = length(all);
    int usual = Math.max(1, (count / 2 + count * Long.SIZE - zeros) / count);
    if (width <= usual + 2) {
      writeHeader(form, width, base);
      position = writeFixed(numbers, count, width, words, position);
    } else {
      writeHeader(form | CODED, usual, base);
      // All the lengths come first, so that a reader finds each number without waiting for the
      // last.
      position = writeLengths(numbers, count, usual, words, position);
      position = writeCoded(numbers, count, usual, words, position);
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

  // In these loops the open word stays in a register, and each returns the position that it
  // reached.

  private static int writeFixed(long[] numbers, int count, int width, long[] words, int start) {
    int at = start;
    long open = words[at >>> 6];
    for (int i = 0; i < count; i++) {
      open = put(numbers[i], open, at, at + width, words);
      at += width;
    }
    words[at >>> 6] = open;
    return at;
  }

  private static int writeLengths(long[] numbers, int count, int usual, long[] words, int start) {
    long shortest = 1L << (usual - 1);
    int word = start >>> 6;
    int at = start & 63;
    long open = words[word];
    for (int i = 0; i < count; i++) {
      at += length(numbers[i] | shortest) - usual;
      if (at >= Long.SIZE) {
        words[word++] = open;
        open = 0;
        at -= Long.SIZE;
      }
      open |= 1L << at++;
    }
    words[word] = open;
    words[word + 1] = 0;
    return word * Long.SIZE + at;
  }

  private static int writeCoded(long[] numbers, int count, int usual, long[] words, int start) {
    long shortest = 1L << usual;
    int at = start;
    long open = words[at >>> 6];
    for (int i = 0; i < count; i++) {
      long number = numbers[i];
      int width = length(number | shortest) - 1;
      open = put(number & ~(-1L << width), open, at, at + width, words);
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
