package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.Bits;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * Packs the fields of a key into as few 64-bit words as will hold them. A field takes only the bits
 * that the range of its values needs, and one more if it has NULLs. So the codes of two addresses
 * and a port fit in one word. A key that does not fit calls for a layout that is made anew.
 */
final class KeyLayout {
  /** A range is made four times as long as it must be, so that it seldom has to grow again. */
  private static final int SPARE_BITS = 2;

  /** One field of some keys. A NULL's value is zero. */
  @SuppressWarnings("ArrayRecordComponent")
  record Lane(long[] values, boolean @Nullable [] nulls) {}

  /** Where a number's excess over a base is. */
  private record Place(int word, int shift, long mask, long base) {}

  private final List<Place> values = new ArrayList<>();
  private final List<Place> nulls = new ArrayList<>();
  private final int[] usedBits;
  private int words = 1;

  /** A layout for the first so many of the known keys, and for some rows of new ones. */
  KeyLayout(List<Lane> known, int count, List<Lane> added, int from, int to) {
    usedBits = new int[2 * added.size()];
    for (int field = 0; field < added.size(); field++) {
      long[] ends = {Long.MAX_VALUE, Long.MIN_VALUE};
      include(known.get(field).values, 0, count, ends);
      include(added.get(field).values, from, to, ends);
      int needed = Bits.length(ends[1] - ends[0]);
      values.add(
          needed == 0
              ? allot(0, ends[0])
              : needed + SPARE_BITS >= Long.SIZE
                  ? allot(Long.SIZE, 0)
                  : allot(needed + SPARE_BITS, ends[0] - (1L << needed)));
      nulls.add(allot(known.get(field).nulls == null && added.get(field).nulls == null ? 0 : 1, 0));
    }
  }

  private static void include(long[] values, int from, int to, long[] ends) {
    long least = ends[0];
    long greatest = ends[1];
    for (int row = from; row < to; row++) {
      least = values[row] < least ? values[row] : least;
      greatest = values[row] > greatest ? values[row] : greatest;
    }
    ends[0] = least;
    ends[1] = greatest;
  }

  private Place allot(int bits, long base) {
    int word = 0;
    while (usedBits[word] + bits > Long.SIZE) {
      word++;
    }
    words = Math.max(words, word + 1);
    usedBits[word] += bits;
    return new Place(word, usedBits[word] - bits, bits == 0 ? 0 : -1L >>> (Long.SIZE - bits), base);
  }

  int words() {
    return words;
  }

  /**
   * Writes the words of some rows to the start of the arrays, and says whether all of them fit. The
   * words of a row that does not fit mean nothing.
   */
  boolean pack(List<Lane> lanes, int from, int to, long[][] packed) {
    for (long[] word : packed) {
      Arrays.fill(word, 0, to - from, 0);
    }
    long outside = 0;
    for (int field = 0; field < lanes.size(); field++) {
      Place place = values.get(field);
      outside |= pack(lanes.get(field).values, from, to, place, packed[place.word]) & ~place.mask;
      boolean[] marks = lanes.get(field).nulls;
      if (marks != null) {
        Place mark = nulls.get(field);
        outside |= pack(marks, from, to, mark.shift, packed[mark.word]) & ~mark.mask;
      }
    }
    return outside == 0;
  }

  /** Gives all the bits that any row's excess has. */
  private static long pack(long[] source, int from, int to, Place place, long[] target) {
    long base = place.base;
    long factor = 1L << place.shift;
    long all = 0;
    for (int row = from; row < to; row++) {
      long excess = source[row] - base;
      all |= excess;
      target[row - from] |= excess * factor;
    }
    return all;
  }

  private static long pack(boolean[] marks, int from, int to, int shift, long[] target) {
    long all = 0;
    for (int row = from; row < to; row++) {
      long mark = marks[row] ? 1 : 0;
      all |= mark;
      target[row - from] |= mark << shift;
    }
    return all;
  }

  /** Writes -1 as the number of each of these rows that does not fit. */
  void markMisfits(List<Lane> lanes, int from, int to, int[] numbers) {
    for (int field = 0; field < lanes.size(); field++) {
      long[] source = lanes.get(field).values;
      long base = values.get(field).base;
      long beyond = ~values.get(field).mask;
      for (int row = from; row < to; row++) {
        numbers[row] |= ((source[row] - base) & beyond) == 0 ? 0 : -1;
      }
      boolean[] marks = nulls.get(field).mask == 0 ? lanes.get(field).nulls : null;
      for (int row = from; marks != null && row < to; row++) {
        numbers[row] |= marks[row] ? -1 : 0;
      }
    }
  }

  /** One field of the packed keys that are picked. */
  Vector unpack(int field, Field type, long[][] packed, int[] picks) {
    Vector vector = new Vector(type);
    vector.grow(picks.length);
    long[] target = vector.values();
    Place place = values.get(field);
    long[] source = packed[place.word];
    int shift = place.shift;
    long mask = place.mask;
    long base = place.base;
    for (int row = 0; row < picks.length; row++) {
      target[row] = base + (source[picks[row]] >>> shift & mask);
    }
    Place mark = nulls.get(field);
    long[] marks = packed[mark.word];
    long bit = mark.mask << mark.shift;
    for (int row = 0; bit != 0 && row < picks.length; row++) {
      if ((marks[picks[row]] & bit) != 0) {
        vector.setNull(row);
      }
    }
    return vector;
  }
}
