package org.muster.engine.kernels;

import static org.muster.engine.kernels.NumberEncoder.BLOCK;
import static org.muster.engine.kernels.NumberEncoder.CODED;
import static org.muster.engine.kernels.NumberEncoder.FORM_BITS;
import static org.muster.engine.kernels.NumberEncoder.GAPS;
import static org.muster.engine.kernels.NumberEncoder.WIDTH_BITS;

import java.util.Arrays;

/** Reads what {@link NumberEncoder} wrote, and trusts none of it. */
public final class NumberDecoder {
  private static final int DAMAGED = Integer.MAX_VALUE;
  private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;

  private final int[] extras = new int[BLOCK];

  /**
   * Says whether the bits were exactly so many numbers. There must be {@link
   * NumberEncoder#wordsFor} those bits, and what the words hold beyond them does not matter.
   */
  public boolean decode(long[] words, int bits, long[] values, int count) {
    int at = 0;
    for (int from = 0; from < count && at <= bits; from += BLOCK) {
      at = decodeBlock(words, at, bits, values, from, Math.min(BLOCK, count - from));
    }
    return at == bits;
  }

  // Each of these returns the position that it reached.

  private int decodeBlock(long[] words, int start, int end, long[] values, int from, int count) {
    int header = (int) peek(words, start);
    int width = (header >>> FORM_BITS) & WIDTH_MASK;
    int baseWidth = (header >>> (FORM_BITS + WIDTH_BITS)) & WIDTH_MASK;
    if (width > Long.SIZE || baseWidth > Long.SIZE) {
      return DAMAGED;
    }
    int at = start + FORM_BITS + 2 * WIDTH_BITS;
    long zigzag = baseWidth == 0 ? 0 : peek(words, at) & (-1L >>> -baseWidth);
    at += baseWidth;
    long base = (from == 0 ? 0 : values[from - 1]) + ((zigzag >>> 1) ^ -(zigzag & 1));
    if (width == 0) {
      Arrays.fill(values, from, from + count, base);
      return at;
    }
    // All ones if each number is the base of the next.
    long accumulates = -(header & GAPS);
    if ((header & CODED) == 0) {
      return readFixed(words, at, width, base, accumulates, values, from, count);
    }
    at = readLengths(words, at, end, Long.SIZE - width, extras, count);
    return at > end ? at : readCoded(words, at, width, base, accumulates, values, from, count);
  }

  private static int readFixed(
      long[] words,
      int start,
      int width,
      long first,
      long accumulates,
      long[] values,
      int from,
      int count) {
    long mask = -1L >>> -width;
    long base = first;
    int at = start;
    for (int i = 0; i < count; i++) {
      long number = peek(words, at) & mask;
      values[from + i] = base + number;
      base += number & accumulates;
      at += width;
    }
    return at;
  }

  private static int readLengths(
      long[] words, int start, int end, int most, int[] extras, int count) {
    int wordStart = start & -Long.SIZE;
    long ones = words[start >>> 6] & (-1L << start);
    int at = start;
    int room = 0;
    for (int i = 0; i < count; i++) {
      if (ones == 0) {
        wordStart += Long.SIZE;
        // No length is so great that a whole word is without a one.
        ones = wordStart < end ? words[wordStart >>> 6] : 0;
      }
      int one = wordStart + Long.numberOfTrailingZeros(ones);
      ones &= ones - 1;
      extras[i] = one - at;
      room |= most - (one - at);
      at = one + 1;
    }
    return room < 0 ? DAMAGED : at;
  }

  /** Numbers of the usual width, or so many bits longer and then without their leading one. */
  private int readCoded(
      long[] words,
      int start,
      int usual,
      long first,
      long accumulates,
      long[] values,
      int from,
      int count) {
    int[] longer = extras;
    long base = first;
    int at = start;
    for (int i = 0; i < count; i++) {
      int leadingOne = -longer[i] >>> 31;
      int width = usual + longer[i] - leadingOne;
      long number = (peek(words, at) & ~(-1L << width)) | ((long) leadingOne << width);
      values[from + i] = base + number;
      base += number & accumulates;
      at += width;
    }
    return at;
  }

  private static long peek(long[] words, int at) {
    return (words[at >>> 6] >>> at) | ((words[(at >>> 6) + 1] << 1) << ~at);
  }
}
