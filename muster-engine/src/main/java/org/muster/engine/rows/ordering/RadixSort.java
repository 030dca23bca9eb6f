package org.muster.engine.rows.ordering;

import java.util.Arrays;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.Bits;

/**
 * Sorts entries that hold a key above a row's number. The JDK would merge the sorted runs that
 * batches are, and mispredict a branch for each row. Its room is used again, which keeps it in the
 * processor's cache.
 */
@SuppressWarnings("ReferenceEquality") // The sort goes to and fro between two arrays.
public final class RadixSort {
  private static final int MOST_DIGIT_BITS = 11;
  private static final int LEAST_ROWS = 128;

  private long[] entries = {};
  private long[] spare = {};
  private int[] numbers = {};

  /** Room for this many entries. What it held may be lost. */
  long[] entries(int count) {
    if (entries.length < count) {
      entries = new long[Math.max(count, entries.length * 5 / 4)];
    }
    return entries;
  }

  /** Room for what the caller makes of them. */
  int[] numbers(int count) {
    if (numbers.length < count) {
      numbers = new int[Math.max(count, entries.length)];
    }
    return numbers;
  }

  /** The keys lie from one bit to just below another. No entry may be negative. */
  void sort(int from, int to, int firstBit, int endBit) {
    if (to - from < LEAST_ROWS || firstBit == endBit) {
      Arrays.sort(entries, from, to);
      return;
    }
    if (spare.length < entries.length) {
      spare = new long[entries.length];
    }
    int keyBits = endBit - firstBit;
    int passes = Math.ceilDiv(keyBits, Math.min(MOST_DIGIT_BITS, Bits.length(to - from)));
    int digitBits = Math.ceilDiv(keyBits, passes);
    long[] source = entries;
    long[] target = spare;
    int[] counts = count(source, from, to, firstBit, digitBits);
    for (int shift = firstBit; shift < endBit; shift += digitBits) {
      Interruption.check();

      toStarts(counts, from);
      counts = distribute(source, target, from, to, shift, digitBits, counts);
      long[] filled = target;
      target = source;
      source = filled;
    }
    System.arraycopy(source, from, entries, from, source == entries ? 0 : to - from);
  }

  private static int[] count(long[] source, int from, int to, int shift, int digitBits) {
    int[] counts = new int[1 << digitBits];
    for (int i = from; i < to; i++) {
      counts[(int) (source[i] >>> shift) & (counts.length - 1)]++;
    }
    return counts;
  }

  private static void toStarts(int[] counts, int first) {
    int start = first;
    for (int digit = 0; digit < counts.length; digit++) {
      int count = counts[digit];
      counts[digit] = start;
      start += count;
    }
  }

  /** Also counts the next digits, while it has each entry at hand. */
  private static int[] distribute(
      long[] source, long[] target, int from, int to, int shift, int digitBits, int[] places) {
    int[] counts = new int[places.length];
    for (int i = from; i < to; i++) {
      long entry = source[i];
      int digits = (int) (entry >>> shift);
      target[places[digits & (places.length - 1)]++] = entry;
      counts[(digits >>> digitBits) & (counts.length - 1)]++;
    }
    return counts;
  }
}
