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
 * <p>Where all of a block's numbers fit in 16 bits, four at a time are the lanes of one word, from
 * which one instruction takes just the bits that are wanted.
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

  private static final int LANE_BITS = 16;

  /** A product with this has a number in each lane. */
  private static final long LANES = 0x0001_0001_0001_0001L;

  // A block's numbers as lanes, and the same with all ones below each leading one.
  private final long[] lanes = new long[BLOCK / 4];
  private final long[] smeared = new long[BLOCK / 4];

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
    int mostDescents = Math.abs(span) > 1 << 16 ? 1 : 0;
    long gapBits = count == BLOCK ? gapsAsLanes(values, from, before) : Long.MAX_VALUE;
    if (gapBits >>> LANE_BITS == 0) {
      writeLanes(GAPS, 0, gapBits);
    } else if (gapBits >>> 63 <= mostDescents
        && findGaps(values, from, count, before, mostDescents)) {
      writeNumbers(GAPS, 0, count);
    } else {
      encodeExcesses(values, from, count, before);
    }
  }

  private void encodeExcesses(long[] values, int from, int count, long before) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[from + i]);
    }
    long bits = count == BLOCK ? excessesAsLanes(values, from, least) : Long.MAX_VALUE;
    if (bits >>> LANE_BITS == 0) {
      writeLanes(0, least - before, bits);
    } else {
      findExcesses(values, from, count, least);
      writeNumbers(0, least - before, count);
    }
  }

  // These two return all the bits of the numbers, up to the first four that do not fit.

  private long gapsAsLanes(long[] values, int from, long before) {
    long previous = before;
    long all = 0;
    for (int word = 0, at = from; word < BLOCK / 4 && all >>> LANE_BITS == 0; word++, at += 4) {
      long first = values[at] - previous;
      long second = values[at + 1] - values[at];
      long third = values[at + 2] - values[at + 1];
      previous = values[at + 3];
      long fourth = previous - values[at + 2];
      all |= first | second | third | fourth;
      lanes[word] = asLanes(first, second, third, fourth);
    }
    return all;
  }

  private long excessesAsLanes(long[] values, int from, long least) {
    long all = 0;
    for (int word = 0, at = from; word < BLOCK / 4 && all >>> LANE_BITS == 0; word++, at += 4) {
      long first = values[at] - least;
      long second = values[at + 1] - least;
      long third = values[at + 2] - least;
      long fourth = values[at + 3] - least;
      all |= first | second | third | fourth;
      lanes[word] = asLanes(first, second, third, fourth);
    }
    return all;
  }

  private static long asLanes(long first, long second, long third, long fourth) {
    return first | second << LANE_BITS | third << (2 * LANE_BITS) | fourth << (3 * LANE_BITS);
  }

  private static long halved(long four) {
    return four >>> 1 & 0x7fff * LANES;
  }

  /** The bits of {@link #writeNumbers}. */
  private void writeLanes(int form, long base, long bits) {
    int lengths = 0;
    for (int word = 0; word < BLOCK / 4; word++) {
      long ones = lanes[word] | halved(lanes[word]);
      ones |= ones >>> 2 & 0x3fff * LANES;
      ones |= ones >>> 4 & 0x0fff * LANES;
      ones |= ones >>> 8 & 0x00ff * LANES;
      smeared[word] = ones;
      lengths += Long.bitCount(ones);
    }
    int usual = usualLength(lengths, BLOCK);
    boolean isFixed = isFixed(length(bits), usual);
    int width = isFixed ? length(bits) : usual;
    writeHeader(isFixed ? form : form | CODED, width, base);
    long least = ((1L << width) - 1) * LANES;
    long[] target = words;
    int at = position;
    long open = target[at >>> 6];
    for (int word = 0; !isFixed && word < BLOCK / 4; word++) {
      // The bits from the last usual one up to the leading one, of which only that is set.
      long ones = smeared[word] | least;
      long wanted = ones ^ halved(least);
      int next = at + Long.bitCount(wanted);
      open = put(Long.compress(~halved(ones), wanted), open, at, next, target);
      at = next;
    }
    for (int word = 0; word < BLOCK / 4; word++) {
      long wanted = halved(smeared[word]) | least;
      int next = at + Long.bitCount(wanted);
      open = put(Long.compress(lanes[word], wanted), open, at, next, target);
      at = next;
    }
    target[at >>> 6] = open;
    position = at;
  }

  private static int usualLength(int sumOfLengths, int count) {
    return Math.max(1, (count / 2 + sumOfLengths) / count);
  }

  private static boolean isFixed(int width, int usual) {
    return width <= usual + 2;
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

  private void findExcesses(long[] values, int from, int count, long least) {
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
  }

  private void writeNumbers(int form, long base, int count) {
    long[] numbers = block;
    int width = length(allBits);
    int usual = usualLength(count * Long.SIZE - leadingZeros, count);
    if (isFixed(width, usual)) {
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
