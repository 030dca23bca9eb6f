package org.muster.engine.kernels;

import java.util.Arrays;

/**
 * Orders distinct unsigned keys. Those that differ in only a few digits are sorted from the last
 * digit on, which takes no branch. For others, a radix sort from the leading digit deals them into
 * about as many buckets as there are keys, and one insertion sort then finishes all the small
 * buckets. So it takes a pass or two however wide the keys are. Its room is used again.
 */
public final class KeySort {
  public static final int BYTES_PER_KEY = 30;

  private static final int MOST_DIGIT_BITS = 15;
  private static final int FEW = 12;

  private static final int NARROW_DIGIT_BITS = 11;
  private static final int MOST_NARROW_BITS = 4 * NARROW_DIGIT_BITS;
  private static final int PLACE_BITS = Long.SIZE - MOST_NARROW_BITS;
  private static final int LEAST_NARROW_KEYS = 1 << 9;

  private int[] narrowCounts = {};

  private final int[][] countsByDepth = new int[Long.SIZE][];
  private long[] keys = {};
  private int[] places = {};
  private long[] spareKeys = {};
  private int[] sparePlaces = {};
  private int[] merged = {};
  private int[] others = {};
  private long[] otherKeys = {};
  private byte[] isListed = {};

  /** The places of the first so many keys, from the least key's. The next call overwrites them. */
  public int[] order(long[] unsorted, int count) {
    if (keys.length < count) {
      int room = count + count / 4;
      keys = new long[room];
      places = places.length < room ? new int[room] : places;
      spareKeys = new long[room];
      sparePlaces = new int[room];
    }
    long differences = differences(unsorted, 0, count);
    int lowest = Long.numberOfTrailingZeros(differences);
    int bits = Long.SIZE - Long.numberOfLeadingZeros(differences) - lowest;
    if (count >= LEAST_NARROW_KEYS
        && bits > 0
        && count <= 1 << PLACE_BITS
        && bits <= MOST_NARROW_BITS) {
      sortNarrow(unsorted, count, lowest, bits);
      return places;
    }
    enter(unsorted, count, keys, places);
    if (count > FEW) {
      deal(0, count, differences, 0);
    }
    insertAll(keys, places, count);
    return places;
  }

  /**
   * The same, given a list that has most of the places in order already. Its zeros stand for no
   * place. Only the others are sorted, and are then merged with it.
   */
  public int[] order(long[] unsorted, int count, int[] listed, int length) {
    if (merged.length <= count) {
      int room = count + count / 4 + 1;
      merged = new int[room];
      others = new int[room];
      isListed = new byte[room];
    }
    Arrays.fill(isListed, 0, count, (byte) 0);
    int most = takeListed(listed, length, merged, isListed);
    isListed[0] = 0;
    int few = Filters.selectFlagged(isListed, 0, 0, count, others);
    otherKeys = otherKeys.length < few ? new long[2 * few] : otherKeys;
    ValueCopies.pick(unsorted, others, 0, few, otherKeys, 0);
    int[] ofFew = order(otherKeys, few);
    Matching.pick(others, ofFew, few, ofFew);
    mergeInto(unsorted, merged, most, ofFew, few);
    return merged;
  }

  private static int takeListed(int[] listed, int length, int[] places, byte[] isListed) {
    int count = 0;
    for (int i = 0; i < length; i++) {
      int place = listed[i];
      places[count] = place;
      isListed[place] = 1;
      count += -place >>> 31;
    }
    return count;
  }

  private static void mergeInto(long[] keys, int[] most, int mostCount, int[] few, int fewCount) {
    int left = mostCount;
    for (int waiting = fewCount; waiting > 0; waiting--) {
      int place = few[waiting - 1];
      for (; left > 0 && Long.compareUnsigned(keys[most[left - 1]], keys[place]) > 0; left--) {
        most[left + waiting - 1] = most[left - 1];
      }
      most[left + waiting - 1] = place;
    }
  }

  /** The same places as they are, for a reader to whom the order does not matter. */
  public int[] unsorted(int count) {
    places = places.length < count ? new int[count + count / 4] : places;
    for (int i = 0; i < count; i++) {
      places[i] = i;
    }
    return places;
  }

  /** Each entry has the bits that differ, above the key's place. */
  private void sortNarrow(long[] unsorted, int count, int lowest, int bits) {
    int passes = Math.ceilDiv(bits, NARROW_DIGIT_BITS);
    int digitBits = Math.ceilDiv(bits, passes);
    int digits = 1 << digitBits;
    narrowCounts = narrowCounts.length < digits ? new int[digits] : narrowCounts;
    long[] entries = keys;
    long[] spare = spareKeys;
    enterNarrow(unsorted, count, lowest, entries);
    for (int pass = 0; pass < passes; pass++) {
      int shift = PLACE_BITS + pass * digitBits;
      Arrays.fill(narrowCounts, 0, digits, 0);
      countDigits(entries, count, shift, digits - 1, narrowCounts);
      var _ = toStarts(narrowCounts, digits, 0);
      distribute(entries, count, shift, digits - 1, narrowCounts, spare);
      long[] sorted = spare;
      spare = entries;
      entries = sorted;
    }
    takePlaces(entries, count, places);
  }

  private static void enterNarrow(long[] unsorted, int count, int lowest, long[] entries) {
    for (int i = 0; i < count; i++) {
      entries[i] = unsorted[i] >>> lowest << PLACE_BITS | i;
    }
  }

  private static void countDigits(long[] entries, int count, int shift, int mask, int[] counts) {
    for (int i = 0; i < count; i++) {
      counts[(int) (entries[i] >>> shift) & mask]++;
    }
  }

  private static void distribute(
      long[] entries, int count, int shift, int mask, int[] next, long[] target) {
    for (int i = 0; i < count; i++) {
      long entry = entries[i];
      target[next[(int) (entry >>> shift) & mask]++] = entry;
    }
  }

  private static void takePlaces(long[] entries, int count, int[] places) {
    for (int i = 0; i < count; i++) {
      places[i] = (int) entries[i] & ((1 << PLACE_BITS) - 1);
    }
  }

  /** Flips the signs, so that signed comparisons will do. */
  private static void enter(long[] unsorted, int count, long[] keys, int[] places) {
    for (int i = 0; i < count; i++) {
      keys[i] = unsorted[i] ^ Long.MIN_VALUE;
      places[i] = i;
    }
  }

  private void deal(int from, int to, long differences, int depth) {
    int endBit = Long.SIZE - Long.numberOfLeadingZeros(differences);
    int wanted = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
    int bits = Math.min(endBit, Math.min(MOST_DIGIT_BITS, wanted));
    int buckets = 1 << bits;
    if (countsByDepth[depth] == null || countsByDepth[depth].length < buckets) {
      countsByDepth[depth] = new int[buckets];
    }
    int[] ends = countsByDepth[depth];
    Arrays.fill(ends, 0, buckets, 0);
    count(keys, from, to, endBit - bits, buckets - 1, ends);
    boolean anyIsLarge = toStarts(ends, buckets, from);
    scatter(from, to, endBit - bits, buckets - 1, ends);
    System.arraycopy(spareKeys, from, keys, from, to - from);
    System.arraycopy(sparePlaces, from, places, from, to - from);
    if (anyIsLarge && bits < endBit) {
      for (int bucket = 0, start = from; bucket < buckets; start = ends[bucket++]) {
        if (ends[bucket] - start > FEW) {
          deal(start, ends[bucket], differences(keys, start, ends[bucket]), depth + 1);
        }
      }
    }
  }

  private static long differences(long[] keys, int from, int to) {
    long differences = 0;
    for (int i = from + 1; i < to; i++) {
      differences |= keys[i] ^ keys[from];
    }
    return differences;
  }

  private static void count(long[] keys, int from, int to, int shift, int mask, int[] counts) {
    for (int i = from; i < to; i++) {
      counts[(int) ((keys[i] ^ Long.MIN_VALUE) >>> shift) & mask]++;
    }
  }

  /** Says whether any bucket has more than a few keys. */
  private static boolean toStarts(int[] counts, int buckets, int first) {
    int start = first;
    int room = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      int count = counts[bucket];
      counts[bucket] = start;
      start += count;
      room |= FEW - count;
    }
    return room < 0;
  }

  private void scatter(int from, int to, int shift, int mask, int[] next) {
    long[] source = keys;
    int[] sourcePlaces = places;
    long[] target = spareKeys;
    int[] targetPlaces = sparePlaces;
    for (int i = from; i < to; i++) {
      long key = source[i];
      int at = next[(int) ((key ^ Long.MIN_VALUE) >>> shift) & mask]++;
      target[at] = key;
      targetPlaces[at] = sourcePlaces[i];
    }
  }

  private static void insertAll(long[] keys, int[] places, int count) {
    for (int i = 1; i < count; i++) {
      long key = keys[i];
      if (keys[i - 1] > key) {
        int place = places[i];
        int at = i;
        do {
          keys[at] = keys[at - 1];
          places[at] = places[at - 1];
          at--;
        } while (at > 0 && keys[at - 1] > key);
        keys[at] = key;
        places[at] = place;
      }
    }
  }
}
