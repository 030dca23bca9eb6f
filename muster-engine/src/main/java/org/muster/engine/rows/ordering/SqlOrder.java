package org.muster.engine.rows.ordering;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.Doubles;
import org.muster.engine.kernels.LaneSort;
import org.muster.engine.kernels.OrderLanes;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Numerics;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Turns values into lanes of signed numbers, which compare one after another as SQL compares. */
public final class SqlOrder {
  private SqlOrder() {}

  /** The number of the row at each place. Equal rows keep their order. */
  public static int[] of(Rows rows, List<Type> types, List<SortKey> keys) {
    LaneSort sorter = new LaneSort(Interruption::check);
    sorter.sort(lanesOf(rows, types, keys), rows.size());
    return sorter.order();
  }

  /** A lane may be a vector's own array. Those that hold one number throughout are left out. */
  public static long[][] lanesOf(Rows rows, List<Type> types, List<SortKey> keys) {
    List<long[]> lanes = new ArrayList<>();
    Set<Integer> seen = new HashSet<>();
    for (SortKey key : keys) {
      if (!seen.add(key.getColumn())) {
        continue;
      }
      Interruption.check();
      int[] fields = Field.positions(types, List.of(key.getColumn()));
      boolean[] nulls = rows.vector(fields[0]).nulls();
      if (nulls != null) {
        lanes.add(OrderLanes.ofNulls(nulls, key.getNullsFirst() ? -1 : 1, rows.size()));
      }
      for (int field : fields) {
        addLanes(
            rows.vector(field),
            types.get(key.getColumn()).getKind(),
            key.getDescending() ? -1 : 0,
            lanes);
      }
    }
    return lanes.toArray(long[][]::new);
  }

  /** Keys that bring equal values of the columns together. */
  public static List<SortKey> ascending(List<Integer> columns) {
    return columns.stream().map(column -> SortKey.newBuilder().setColumn(column).build()).toList();
  }

  /** By their bytes in UTF-8, which is not Java's order of strings. */
  public static int compareTexts(String one, String other) {
    for (int i = 0, common = Math.min(one.length(), other.length()); i < common; i++) {
      if (one.charAt(i) != other.charAt(i)) {
        return Integer.compare(one.codePointAt(i), other.codePointAt(i));
      }
    }
    return Integer.compare(one.length(), other.length());
  }

  /** What a lane holds for this value of a field, which must not be text. */
  public static long comparable(Field field, long value) {
    if (field == Field.DOUBLE) {
      return Doubles.ordered(value);
    }
    return field == Field.UBIGINT ? value ^ Long.MIN_VALUE : value;
  }

  /** Inverting a lane's bits reverses its order. */
  private static void addLanes(Vector vector, Type.Kind kind, long inversion, List<long[]> lanes) {
    int size = vector.size();
    long[] carries = vector.carries();
    if (carries != null) {
      lanes.add(OrderLanes.flipped(carries, inversion, size));
    }
    if (vector.isConstant()) {
      return;
    }
    long[] lane = vector.values();
    if (vector.field() == Field.DOUBLE) {
      lane = new long[size];
      Doubles.toOrdered(vector.values(), lane, size);
    } else if (kind == Type.Kind.DECIMAL) {
      lane = ranks(vector, Numerics::parse, BigDecimal::compareTo);
    } else if (kind == Type.Kind.TEXT) {
      lane = ranks(vector, text -> text, SqlOrder::compareTexts);
    }
    long sign = vector.field() == Field.UBIGINT ? Long.MIN_VALUE : 0;
    lanes.add(OrderLanes.flipped(lane, inversion ^ sign, size));
  }

  private static <T> long[] ranks(Vector texts, Function<String, T> read, Comparator<T> order) {
    List<T> values = texts.dictionary().stream().map(read).toList();
    int[] sorted = Rows.numbers(0, values.size());
    IntArrays.mergeSort(
        sorted,
        (one, other) -> {
          Interruption.check();
          return order.compare(values.get(one), values.get(other));
        });
    int[] ranks = new int[sorted.length];
    for (int i = 1; i < sorted.length; i++) {
      boolean same = order.compare(values.get(sorted[i]), values.get(sorted[i - 1])) == 0;
      ranks[sorted[i]] = same ? ranks[sorted[i - 1]] : i;
    }
    return texts.placesIn(text -> ranks[texts.placeOf(text)]);
  }
}
