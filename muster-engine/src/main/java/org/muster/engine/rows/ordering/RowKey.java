package org.muster.engine.rows.ordering;

import java.util.Arrays;
import org.muster.core.plan.Prefixes;
import org.muster.engine.kernels.SortedLanes;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** The key of one row, which can be compared with those of other pages and other exchanges. */
public final class RowKey {
  private static final int FIELDS_OF_AN_ADDRESS = 3;

  private final int[] fields;
  private final boolean byPrefix;
  private final Vector[] vectors;
  private int row;

  /** The row's numbers, which alone give the order while every field is plain. */
  private final long[] numbers;

  private boolean isPlain;

  /**
   * @param byPrefix whether the fields are those of an address or a network, of which only the
   *     prefix that {@link KeyHashes} takes is to count
   */
  public RowKey(int[] fields, boolean byPrefix) {
    this.fields = byPrefix ? Arrays.copyOf(fields, FIELDS_OF_AN_ADDRESS) : fields;
    this.byPrefix = byPrefix;
    vectors = new Vector[this.fields.length];
    numbers = new long[this.fields.length];
  }

  /** Becomes the key of that row, for as long as the rows do not change. */
  public RowKey at(Rows rows, int number) {
    isPlain = !byPrefix;
    for (int i = 0; i < fields.length; i++) {
      vectors[i] = rows.vector(fields[i]);
      isPlain &= vectors[i].isPlain();
    }
    return at(number);
  }

  /** Becomes the key of another of the same rows. */
  public RowKey at(int number) {
    row = number;
    for (int i = 0; isPlain && i < numbers.length; i++) {
      numbers[i] = vectors[i].value(number);
    }
    return this;
  }

  /** A key that stays as this one is now. */
  public RowKey copy() {
    RowKey copy = new RowKey(fields, byPrefix);
    for (int i = 0; i < vectors.length; i++) {
      copy.vectors[i] = new Vector(vectors[i].field());
      copy.vectors[i].append(vectors[i], row, row + 1);
    }
    copy.isPlain = isPlain;
    return copy.at(0);
  }

  /** By {@link RowOrder}. */
  public int compareWith(RowKey other) {
    if (isPlain && other.isPlain) {
      return SortedLanes.compare(numbers, other.numbers);
    }
    for (int i = 0; i < vectors.length; i++) {
      int order =
          byPrefix && i > 0
              ? Long.compare(prefix(), other.prefix())
              : RowOrder.compare(vectors[i], row, other.vectors[i], other.row);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /**
   * The first of some of this key's rows that is beyond the end, or else {@code to}. They must be
   * in order, or the result is just one of them.
   */
  public int firstBeyond(RowKey end, int from, int to) {
    return isPlain && end.isPlain ? searchEachField(end, from, to) : search(end, from, to);
  }

  /** Narrows the rows to those that equal the end so far. Seldom are any left after one field. */
  private int searchEachField(RowKey end, int from, int to) {
    int low = from;
    int high = to;
    for (int i = 0; i < vectors.length && low < high; i++) {
      long bound = end.numbers[i];
      if (!vectors[i].repeats()) {
        long[] values = vectors[i].values();
        high = SortedLanes.firstAbove(values, bound, low, high);
        low = SortedLanes.startOfEqual(values, bound, low, high);
      } else if (numbers[i] != bound) {
        return numbers[i] > bound ? low : high;
      }
    }
    return high;
  }

  private int search(RowKey end, int from, int to) {
    int present = row;
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (at(middle).compareWith(end) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    at(present);
    return low;
  }

  private long prefix() {
    return vectors[0].value(row) == 4
        ? vectors[2].value(row) >> (Integer.SIZE - Prefixes.IPV4_BITS)
        : vectors[1].value(row) >> (Long.SIZE - Prefixes.IPV6_BITS);
  }
}
