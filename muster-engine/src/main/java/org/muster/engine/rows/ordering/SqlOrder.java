package org.muster.engine.rows.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** The order that ORDER BY gives rows, by numbers that compare as their values do. */
public final class SqlOrder {
  /** As their bytes in UTF-8 compare, which Java's own order of surrogates does not. */
  public static final Comparator<String> OF_TEXTS =
      (one, other) -> Arrays.compare(one.codePoints().toArray(), other.codePoints().toArray());

  private SqlOrder() {}

  public static boolean suits(Type type) {
    return type.getKind() != Type.Kind.DECIMAL;
  }

  /** The number of the row at each place. */
  public static int[] of(Rows rows, List<Type> types, List<SortKey> keys) {
    List<Vector> lanes = new ArrayList<>();
    for (SortKey key : keys) {
      long inversion = key.getDescending() ? -1 : 0;
      for (int field : Field.positions(types, List.of(key.getColumn()))) {
        Vector vector = rows.vector(field);
        if (vector.nulls() != null) {
          long[] marks = new long[rows.size()];
          Arrays.setAll(marks, row -> vector.isNull(row) ? 1 : 0);
          lanes.add(lane(marks, rows.size(), key.getNullsFirst() ? -1 : 0));
        }
        long[] carries = vector.carries();
        if (carries != null) {
          lanes.add(lane(carries, rows.size(), inversion));
        }
        lanes.add(lane(numbersOf(vector), rows.size(), inversion));
      }
    }
    return new RowOrder().sort(new Rows(lanes), Rows.numbers(0, lanes.size()));
  }

  /** A signed number that compares as this value of a field does. It must not be text. */
  public static long comparable(Field field, long value) {
    if (field == Field.DOUBLE) {
      // Adding zero turns -0 into 0, and the conversion makes all NaNs one, above infinity.
      long bits = Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0);
      return bits ^ (bits >> 63 >>> 1);
    }
    return field == Field.UBIGINT ? value ^ Long.MIN_VALUE : value;
  }

  private static long[] numbersOf(Vector vector) {
    if (vector.field() == Field.VARCHAR) {
      List<String> sorted = vector.dictionary().stream().sorted(OF_TEXTS).toList();
      return vector.placesIn(text -> Collections.binarySearch(sorted, text, OF_TEXTS));
    }
    long[] numbers = Arrays.copyOf(vector.values(), vector.size());
    if (vector.field() == Field.DOUBLE || vector.field() == Field.UBIGINT) {
      for (int row = 0; row < numbers.length; row++) {
        numbers[row] = comparable(vector.field(), numbers[row]);
      }
    }
    return numbers;
  }

  private static Vector lane(long[] numbers, int size, long inversion) {
    Vector lane = new Vector(Field.BIGINT);
    lane.grow(size);
    long[] values = lane.values();
    for (int row = 0; row < size; row++) {
      values[row] = numbers[row] ^ inversion;
    }
    return lane;
  }
}
