package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * Packs the fields of a key into as few 64-bit words as will hold them, with one more bit for each
 * field to mark NULL. A port takes one word, and an address three.
 */
final class KeyLayout {
  /** Where some bits are. */
  private record Place(int word, int shift, int bits) {
    long mask() {
      return -1L >>> (Long.SIZE - bits);
    }
  }

  private final List<Place> places = new ArrayList<>();
  private final Place nulls;
  private final int[] usedBits;
  private int words;

  KeyLayout(List<Field> fields) {
    usedBits = new int[fields.size() + 1];
    fields.forEach(field -> places.add(allot(bitsOf(field))));
    nulls = allot(fields.size());
  }

  int words() {
    return words;
  }

  /** Adds a field of some rows to their words, which must have started as zero. */
  void pack(int field, long[] values, boolean @Nullable [] marks, int size, long[][] packed) {
    Place place = places.get(field);
    long[] target = packed[place.word];
    long mask = place.mask();
    int shift = place.shift;
    for (int row = 0; row < size; row++) {
      target[row] |= (values[row] & mask) << shift;
    }
    long[] nullWord = packed[nulls.word];
    for (int row = 0; marks != null && row < size; row++) {
      nullWord[row] |= (marks[row] ? 1L : 0) << (nulls.shift + field);
    }
  }

  /** Fills an empty vector with a field of some packed rows. */
  void unpack(int field, long[][] packed, int size, Vector target) {
    Place place = places.get(field);
    target.grow(size);
    long[] values = target.values();
    long[] source = packed[place.word];
    int above = Long.SIZE - place.bits - place.shift;
    int spare = Long.SIZE - place.bits;
    for (int row = 0; row < size; row++) {
      values[row] = (source[row] << above) >> spare;
    }
    long[] nullWord = packed[nulls.word];
    long mark = 1L << (nulls.shift + field);
    for (int row = 0; row < size; row++) {
      if ((nullWord[row] & mark) != 0) {
        target.setNull(row);
      }
    }
  }

  private Place allot(int bits) {
    int word = 0;
    while (usedBits[word] + bits > Long.SIZE) {
      word++;
    }
    words = Math.max(words, word + 1);
    usedBits[word] += bits;
    return new Place(word, usedBits[word] - bits, bits);
  }

  /** With a bit for the sign, even if the field has none. A text is its place in a dictionary. */
  private static int bitsOf(Field field) {
    return switch (field) {
      case BOOLEAN -> 2;
      case UTINYINT -> 9;
      case INTEGER, DATE, VARCHAR -> Integer.SIZE;
      case BIGINT, UBIGINT, TIMESTAMP, DOUBLE, HUGEINT -> Long.SIZE;
    };
  }
}
