package org.muster.engine.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.muster.engine.memory.expressions.Combinations;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * The vectors of a segment that have so few values that one byte can name each row's combination of
 * them all.
 *
 * @param ofRows the number of each row's combination, which is unsigned
 * @param firstRows for each combination, a row that has it
 */
@SuppressWarnings("ArrayRecordComponent")
record FewValues(BitSet places, byte[] ofRows, int[] firstRows) {
  private static final Set<Field> SUITABLE =
      EnumSet.of(Field.BOOLEAN, Field.INTEGER, Field.VARCHAR);

  static boolean suit(Field field) {
    return SUITABLE.contains(field);
  }

  /** Takes as many of the vectors as fit, beginning with those that have the fewest values. */
  static FewValues among(Rows rows, IntPredicate mayBeTaken) {
    FewValues all = new FewValues(new BitSet(), new byte[rows.size()], new int[] {0});
    List<FewValues> candidates =
        IntStream.range(0, rows.vectors().size())
            .filter(place -> mayBeTaken.test(place) && suit(rows.vector(place).field()))
            .mapToObj(place -> of(place, rows.vector(place)))
            .flatMap(Optional::stream)
            .sorted(Comparator.comparingInt(each -> each.firstRows.length))
            .toList();
    for (FewValues candidate : candidates) {
      all = all.with(candidate).orElse(all);
    }
    return all;
  }

  private static Optional<FewValues> of(int place, Vector vector) {
    BitSet places = new BitSet();
    places.set(place);
    long[] keys = Arrays.copyOf(vector.values(), vector.size());
    boolean[] nulls = vector.nulls();
    for (int row = 0; nulls != null && row < keys.length; row++) {
      keys[row] |= nulls[row] ? Long.MIN_VALUE : 0;
    }
    return numbered(places, keys);
  }

  private Optional<FewValues> with(FewValues other) {
    BitSet both = (BitSet) places.clone();
    both.or(other.places);
    if (firstRows.length == 1) {
      return Optional.of(new FewValues(both, other.ofRows, other.firstRows));
    }
    long[] keys = new long[ofRows.length];
    byte[] ours = ofRows;
    byte[] theirs = other.ofRows;
    for (int row = 0; row < keys.length; row++) {
      keys[row] = (long) ours[row] * Combinations.MOST + theirs[row];
    }
    return numbered(both, keys);
  }

  private static Optional<FewValues> numbered(BitSet places, long[] keys) {
    Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(4 * Combinations.MOST);
    numbers.defaultReturnValue(-1);
    IntArrayList firstRows = new IntArrayList();
    byte[] ofRows = new byte[keys.length];
    for (int row = 0; row < keys.length; row++) {
      // The map keeps the key zero apart, at the cost of a branch.
      long key = keys[row] + (1L << 40);
      int number = numbers.get(key);
      if (number < 0) {
        number = firstRows.size();
        if (number == Combinations.MOST) {
          return Optional.empty();
        }
        numbers.put(key, number);
        firstRows.add(row);
      }
      ofRows[row] = (byte) number;
    }
    return Optional.of(new FewValues(places, ofRows, firstRows.toIntArray()));
  }
}
