package org.muster.engine.memory;

import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.engine.kernels.Narrowing;
import org.muster.engine.memory.expressions.Combinations;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * The vectors of a segment that have so few values that one byte can name each row's combination of
 * them all.
 *
 * @param values by the place of each vector, its value for each combination
 * @param ofRows the number of each row's combination, which is unsigned
 */
@SuppressWarnings("ArrayRecordComponent")
record FewValues(Map<Integer, Vector> values, byte[] ofRows, int count) {
  private static final Set<Field> SUITABLE =
      EnumSet.of(Field.BOOLEAN, Field.INTEGER, Field.VARCHAR);

  static boolean suit(Field field) {
    return SUITABLE.contains(field);
  }

  /**
   * Of one vector, unless it has too many values or they lie far apart. Its NULLs get some value.
   */
  static Optional<FewValues> of(int place, Vector vector) {
    Bounds bounds = Bounds.of(vector);
    long spread = bounds.greatest() + 1 - bounds.least();
    if (spread > 1 << Character.SIZE) {
      return Optional.empty();
    }
    Narrowing.fillMarked(vector.values(), vector.nulls(), vector.size(), bounds.greatest() + 1);
    byte[] ofRows = new byte[vector.size()];
    int[] firstRows = new int[Combinations.MOST];
    int count =
        Narrowing.numberFew(vector.values(), bounds.least(), (int) spread, ofRows, firstRows);
    return count < 0
        ? Optional.empty()
        : Optional.of(new FewValues(Map.of(place, pick(vector, firstRows, count)), ofRows, count));
  }

  /** Combines as many of some as fit, beginning with those that have the fewest values. */
  static FewValues combined(List<FewValues> candidates, int rows) {
    FewValues all = new FewValues(Map.of(), new byte[rows], 1);
    long[] room = new long[rows];
    for (FewValues candidate :
        candidates.stream().sorted(Comparator.comparingInt(FewValues::count)).toList()) {
      all = all.with(candidate, room).orElse(all);
    }
    return all;
  }

  private Optional<FewValues> with(FewValues other, long[] room) {
    Narrowing.pair(ofRows, other.ofRows, room);
    byte[] ofPairs = new byte[ofRows.length];
    int[] firstRows = new int[Combinations.MOST];
    int pairs = Narrowing.numberFew(room, 0, count * Combinations.MOST, ofPairs, firstRows);
    if (pairs < 0) {
      return Optional.empty();
    }
    Map<Integer, Vector> both = new HashMap<>();
    for (FewValues side : List.of(this, other)) {
      int[] own =
          IntStream.range(0, pairs).map(pair -> side.ofRows[firstRows[pair]] & 0xff).toArray();
      side.values.forEach((place, ofEach) -> both.put(place, pick(ofEach, own, pairs)));
    }
    return Optional.of(new FewValues(both, ofPairs, pairs));
  }

  /** Threads may share the result, which has its values spelled out. */
  private static Vector pick(Vector vector, int[] rows, int count) {
    Vector picked = new Vector(Field.INTEGER);
    picked.append(vector, rows, 0, count);
    Narrowing.fillMarked(picked.values(), picked.nulls(), count, 0);
    picked.dropUnusedMarks();
    return picked;
  }
}
