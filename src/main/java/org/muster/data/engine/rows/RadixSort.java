package org.muster.data.engine.rows;

import java.util.Arrays;

/**
 * Sorts entries that hold a key above a row's number. The JDK would merge the sorted runs that
 * batches are, and mispredict a branch for each row. Its room is used again, which keeps it in the
 * processor's cache.
 */
final class RadixSort {
  /** An entry stays positive, so the JDK's order of a few entries is the same as ours. */
  static final int KEY_BITS = 32;

  static final int ROW_BITS = 31;

  private static final int MOST_DIGIT_BITS = 11;
  private static final int LEAST_ROWS = 128;

  private long[] entries = {};
  private long[] spare = {};
  private int[] next = {};

  /** Room for this many entries. What it held may be lost. */
  long[] entries(int count) {
    if (entries.length < count) {
      entries = new long[Math.max(count, entries.length * 5 / 4)];
    }
    return entries;
  }

  void sort(int from, int to, int keyBits) {
    if (to - from < LEAST_ROWS) {
      Arrays.sort(entries, from, to);
      return;
    }
    if (spare.length < entries.length) {
      spare = new long[entries.length];
      next = new int[1 << MOST_DIGIT_BITS];
    }
    int passes = Math.ceilDiv(keyBits, Math.min(MOST_DIGIT_BITS, Bits.length(to - from)));
    int digitBits = Math.ceilDiv(keyBits, passes);
    long[] source = entries;
    long[] target = spare;
    for (int pass = 0; pass < passes; pass++) {
      int shift = ROW_BITS + pass * digitBits;
      findStarts(source, from, to, shift, (1 << digitBits) - 1);
      distribute(source, target, from, to, shift, (1 << digitBits) - 1);
      long[] filled = target;
      target = source;
      source = filled;
    }
    System.arraycopy(source, from, entries, from, source == entries ? 0 : to - from);
  }

  private void findStarts(long[] source, int from, int to, int shift, int mask) {
    int[] counts = next;
    Arrays.fill(counts, 0, mask + 1, 0);
    for (int i = from; i < to; i++) {
      counts[(int) (source[i] >>> shift) & mask]++;
    }
    int start = from;
    for (int digit = 0; digit <= mask; digit++) {
      int count = counts[digit];
      counts[digit] = start;
      start += count;
    }
  }

  private void distribute(long[] source, long[] target, int from, int to, int shift, int mask) {
    int[] places = next;
    for (int i = from; i < to; i++) {
      long entry = source[i];
      target[places[(int) (entry >>> shift) & mask]++] = entry;
    }
  }
}
