package org.muster.engine.kernels;

import java.util.Arrays;
import java.util.BitSet;

/** For each of a few groups, a bit for each small whole number that it has had. */
public final class SeenBits {
  private static final long MOST_BITS = 1 << 24;

  private long[][] bits = {};
  private int words;

  /** False if the values are not all small enough for so many groups to have a bit for each. */
  public boolean makeRoom(int groups, long[] values, int count) {
    long all = unionOf(values, count);
    long needed = Math.max(words, Long.highestOneBit((all >>> 6) | 1) * 2);
    if (needed > MOST_BITS / Long.SIZE / Math.max(groups, bits.length)) {
      return false;
    }
    if (needed > words || groups > bits.length) {
      words = (int) needed;
      long[][] known = bits;
      bits = new long[Math.max(groups, known.length)][];
      for (int group = 0; group < bits.length; group++) {
        bits[group] = group < known.length ? Arrays.copyOf(known[group], words) : new long[words];
      }
    }
    return true;
  }

  private static long unionOf(long[] values, int count) {
    long all = 0;
    for (int row = 0; row < count; row++) {
      all |= values[row];
    }
    return all;
  }

  /**
   * Copies values, with NULL for each that its group has had before.
   *
   * @param nulls has the values' own at first
   */
  public void hideRepeats(int[] groups, int count, long[] values, long[] shown, boolean[] nulls) {
    long[][] all = bits;
    for (int row = 0; row < count; row++) {
      long[] own = all[groups[row]];
      int value = (int) values[row];
      long word = own[value >>> 6];
      long isNew = (~word >>> value) & (nulls[row] ? 0 : 1);
      own[value >>> 6] = word | isNew << value;
      nulls[row] = isNew == 0;
      shown[row] = value & -isNew;
    }
  }

  public int groups() {
    return bits.length;
  }

  public long[] valuesOf(int group) {
    return BitSet.valueOf(bits[group]).stream().asLongStream().toArray();
  }

  public long bytes() {
    return (long) Long.BYTES * words * bits.length;
  }
}
