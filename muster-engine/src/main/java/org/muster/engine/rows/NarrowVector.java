package org.muster.engine.rows;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.muster.engine.kernels.Filters;
import org.muster.engine.kernels.Narrowing;
import org.muster.engine.kernels.Reordering;
import org.muster.engine.kernels.Searches;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.kernels.Widening;
import org.muster.engine.kernels.WideningRuns;

/**
 * An immutable vector that gives each value only the bytes that their spread needs: none, one, two,
 * four or eight. It cannot hold a HUGEINT or a text.
 *
 * <p>A value is stored as a <em>number</em>, which is its excess over the least value, in some unit
 * (frame of reference). If all but a few fit in two bytes, the greatest numbers stand for those
 * outliers (patching). NULL has the number after the last. So the numbers are in the order of the
 * values, and a range of values is tested without widening any.
 */
public final class NarrowVector {

  private static final int MICROS_PER_MILLI = 1000;
  private static final int MOST_OUTLIERS = 4095;
  private static final int FIRST_OUTLIER = Character.MAX_VALUE - MOST_OUTLIERS;

  /** Each outlier costs a mispredicted branch. */
  private static final int LEAST_ROWS_PER_OUTLIER = 24;

  private final Field field;

  private final Bounds bounds;
  private final long unit;

  /** Empty, or the outliers in ascending order and then the value that stands for NULL. */
  private final long[] outliers;

  /** That of NULL, if there is any. It is unsigned. */
  private final long lastNumber;

  private final int width;

  /** An array of numbers of that width. */
  private final Object numbers;

  private final long bytes;

  /** The vector's values are overwritten. */
  public NarrowVector(Field field, Vector vector) {
    this(field, vector, true);
  }

  private NarrowVector(Field field, Vector vector, boolean mayPatch) {
    this.field = field;
    bounds = Bounds.of(vector);
    int size = vector.size();
    long[] values = vector.values();
    long least = bounds.least();
    long spread = bounds.greatest() - least;
    Narrowing.fillMarked(values, vector.nulls(), size, least);
    unit =
        field == Field.TIMESTAMP && spread > 0 && Narrowing.toThousands(values, size, least)
            ? MICROS_PER_MILLI
            : 1;
    outliers =
        mayPatch && unit == 1 && spread >= Character.MAX_VALUE
            ? patch(values, size, least + FIRST_OUTLIER)
            : new long[0];
    long lastValue = outliers.length > 0 ? FIRST_OUTLIER + outliers.length - 2 : spread / unit;
    lastNumber = lastValue + (bounds.hasNulls() ? 1 : 0);
    checkArgument(
        !bounds.hasNulls() || bounds.isEmpty() || lastNumber != 0,
        "no number is left to stand for NULL");
    Narrowing.fillMarked(values, vector.nulls(), size, least + lastNumber);
    int leastWidth = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(lastNumber), Byte.SIZE);
    width = leastWidth <= 2 ? leastWidth : leastWidth <= Integer.BYTES ? Integer.BYTES : Long.BYTES;
    numbers =
        switch (width) {
          case 0 -> new byte[0];
          case Byte.BYTES -> Narrowing.toBytes(values, size, least);
          case Character.BYTES -> Narrowing.toChars(values, size, least);
          case Integer.BYTES -> Narrowing.toInts(values, size, least);
          default -> Narrowing.toLongs(values, size, least);
        };
    bytes = 120 + (long) width * size + (long) Long.BYTES * outliers.length;
  }

  private NarrowVector(NarrowVector other, Object numbers) {
    field = other.field;
    bounds = other.bounds;
    unit = other.unit;
    outliers = other.outliers;
    lastNumber = other.lastNumber;
    width = other.width;
    bytes = other.bytes;
    this.numbers = numbers;
  }

  /** The same values. The order names the row that comes to each place. */
  public NarrowVector reordered(int[] order) {
    return new NarrowVector(
        this,
        switch (numbers) {
          case byte[] bytesOfRows -> Reordering.of(bytesOfRows, order);
          case char[] chars -> Reordering.of(chars, order);
          case int[] ints -> Reordering.of(ints, order);
          default -> Reordering.of((long[]) numbers, order);
        });
  }

  /** The same, for places in a table, which {@link #copyEntries} reads. */
  public static NarrowVector ofPlaces(Vector places) {
    return new NarrowVector(Field.INTEGER, places, false);
  }

  /** Gives the values from the limit on their numbers and returns them, if they are few. */
  private static long[] patch(long[] values, int size, long limit) {
    long[] found = new long[Math.min(MOST_OUTLIERS, size / LEAST_ROWS_PER_OUTLIER)];
    int count = Narrowing.findOutliers(values, size, limit, found);
    if (count < 0) {
      return new long[0];
    }
    Arrays.sort(found, 0, count);
    long[] outliers = Arrays.copyOf(found, count + 1);
    outliers[count] = outliers[count - 1] + 1;
    Narrowing.rankOutliers(values, size, limit, outliers, count);
    return outliers;
  }

  public Field field() {
    return field;
  }

  public Bounds bounds() {
    return bounds;
  }

  public long bytes() {
    return bytes;
  }

  /** The row must not be NULL. */
  public long value(int row) {
    long number = number(row);
    return outliers.length > 0 && number >= FIRST_OUTLIER
        ? outliers[(int) number - FIRST_OUTLIER]
        : bounds.least() + unit * number;
  }

  private long number(int row) {
    return switch (width) {
      case 0 -> 0;
      case Byte.BYTES -> ((byte[]) numbers)[row] & 0xff;
      case Character.BYTES -> ((char[]) numbers)[row];
      case Integer.BYTES -> ((int[]) numbers)[row] & 0xffff_ffffL;
      default -> ((long[]) numbers)[row];
    };
  }

  /** Fills an empty vector with the first {@code count} rows named. */
  public void copyTo(Vector target, int[] rows, int count) {
    long least = bounds.least();
    if (width == 0 && !bounds.hasNulls()) {
      target.repeat(least, count);
      return;
    }
    target.grow(count);
    long[] values = target.values();
    if (width > 0 && width < Long.BYTES && Picks.areRun(rows, count)) {
      widenRun(rows[0], count, values);
    } else {
      widen(rows, count, values);
    }
    if (bounds.hasNulls()) {
      target.makeNull(bounds.greatest() + unit, 0);
    }
  }

  private void widenRun(int row, int count, long[] values) {
    long least = bounds.least();
    if (outliers.length > 0) {
      WideningRuns.patch((char[]) numbers, least, FIRST_OUTLIER, outliers, row, count, values);
    } else if (width == Byte.BYTES) {
      WideningRuns.scale((byte[]) numbers, least, unit, row, count, values);
    } else if (width == Character.BYTES) {
      WideningRuns.scale((char[]) numbers, least, unit, row, count, values);
    } else {
      WideningRuns.scale((int[]) numbers, least, unit, row, count, values);
    }
  }

  private void widen(int[] rows, int count, long[] values) {
    long least = bounds.least();
    if (outliers.length > 0) {
      Widening.patch((char[]) numbers, least, FIRST_OUTLIER, outliers, rows, count, values);
      return;
    }
    switch (width) {
      case 0 -> ValueCopies.fill(values, 0, count, least);
      case Byte.BYTES -> Widening.scale((byte[]) numbers, least, unit, rows, count, values);
      case Character.BYTES -> Widening.scale((char[]) numbers, least, unit, rows, count, values);
      case Integer.BYTES -> Widening.scale((int[]) numbers, least, unit, rows, count, values);
      default -> Widening.scale((long[]) numbers, least, unit, rows, count, values);
    }
  }

  /**
   * Of the rows from one to just before another, whose entries in a table ascend, the first whose
   * entry is at least this. It is the end if there is none.
   */
  public int searchEntries(int[] table, int entry, int from, int to) {
    int base = (int) bounds.least();
    if (width == Character.BYTES) {
      return Searches.first((char[]) numbers, base, table, entry, from, to);
    }
    if (width == Integer.BYTES) {
      return Searches.first((int[]) numbers, base, table, entry, from, to);
    }
    int row = from;
    while (row < to && table[(int) value(row)] < entry) {
      row++;
    }
    return row;
  }

  /** Fills an empty vector with the entry of a table at the place that each of the rows has. */
  public void copyEntries(int[] table, Vector target, int[] rows, int count) {
    int base = (int) bounds.least();

    if (width == 0) {
      target.repeat(table[base], count);
      return;
    }
    if (width < Character.BYTES) {
      copyTo(target, rows, count);
      Widening.replace(target.values(), 0, count, table);
      return;
    }
    target.grow(count);
    boolean isRun = Picks.areRun(rows, count);
    if (width == Character.BYTES && isRun) {
      WideningRuns.lookUp((char[]) numbers, base, table, rows[0], count, target.values());
    } else if (width == Character.BYTES) {
      Widening.lookUp((char[]) numbers, base, table, rows, count, target.values());
    } else if (isRun) {
      WideningRuns.lookUp((int[]) numbers, base, table, rows[0], count, target.values());
    } else {
      Widening.lookUp((int[]) numbers, base, table, rows, count, target.values());
    }
  }

  /** A test that passes the rows for whose place in a table a bit is set. */
  public Picks.Test marked(long[] bits) {
    int base = (int) bounds.least();
    return switch (width) {
      case Character.BYTES -> picks -> picks.keepMarked((char[]) numbers, base, bits);
      case Integer.BYTES -> picks -> picks.keepMarked((int[]) numbers, base, bits);
      default ->
          within(
              ValueSet.of(
                  LongStream.rangeClosed(base, bounds.greatest())
                      .filter(place -> ((bits[(int) place / Long.SIZE] >>> place) & 1) != 0)
                      .toArray()));
    };
  }

  /** A test that passes the rows whose values are in the set. */
  public Picks.Test within(ValueSet wanted) {
    if (wanted.isUniform(bounds, false)) {
      return Picks.Test.NONE;
    }
    if (wanted.isUniform(bounds, true)) {
      return Picks.Test.ALL;
    }
    ValueSet present = wanted.within(bounds);
    if (width == Long.BYTES) {
      return picks -> keepOneByOne(present, picks);
    }
    long[] ends = numbersOf(present);
    if (width == Byte.BYTES) {
      byte[] table = tableOf(ends, lastNumber);
      return picks -> picks.keepListed((byte[]) numbers, table);
    }
    boolean wraps = ends.length == 4 && ends[0] == 0 && ends[3] > lastNumber;
    if (ends.length == 2 || wraps) {
      long first = ends[wraps ? 2 : 0];
      long length = ends[1] - first + (wraps ? 1L << (Byte.SIZE * width) : 0);
      return width == Character.BYTES
          ? picks -> picks.keepWithin((char[]) numbers, (int) first, (int) length)
          : picks -> picks.keepWithin((int[]) numbers, (int) first, length);
    }
    if (width == Integer.BYTES) {
      return picks -> keepOneByOne(present, picks);
    }
    // The table ends where it last changes, which for a list of services is soon.
    byte[] table = tableOf(ends, ends[ends.length - (ends[ends.length - 1] > lastNumber ? 2 : 1)]);
    return picks -> picks.keepListed((char[]) numbers, table);
  }

  private static byte[] tableOf(long[] ends, long last) {
    byte[] table = new byte[(int) last + 1];
    for (int i = 0; i < ends.length; i += 2) {
      Filters.fill(table, (int) ends[i], (int) Math.min(table.length, ends[i + 1]), (byte) 1);
    }
    return table;
  }

  /**
   * For each range of numbers, its first and the one after its last. The set is within the bounds.
   */
  private long[] numbersOf(ValueSet values) {
    LongArrayList ends = new LongArrayList();
    long afterValues = lastNumber + (bounds.hasNulls() ? 0 : 1);
    for (int range = 0; range < values.ranges(); range++) {
      long last = values.last(range);
      ends.add(firstNumberFrom(values.first(range)));
      ends.add(last == bounds.greatest() ? afterValues : firstNumberFrom(last + 1));
    }
    if (values.hasNull() && !ends.isEmpty() && ends.topLong() == afterValues) {
      ends.set(ends.size() - 1, afterValues + 1);
    } else if (values.hasNull()) {
      ends.add(afterValues);
      ends.add(afterValues + 1);
    }
    return ends.toLongArray();
  }

  private long firstNumberFrom(long value) {
    long number = Math.ceilDiv(value - bounds.least(), unit);
    if (outliers.length == 0 || number <= FIRST_OUTLIER) {
      return number;
    }
    // Equal outliers all have the number that this same search gave them.
    int found = Arrays.binarySearch(outliers, 0, outliers.length - 1, value);
    return (long) FIRST_OUTLIER + (found < 0 ? ~found : found);
  }

  private void keepOneByOne(ValueSet wanted, Picks picks) {
    int[] rows = picks.rows();
    int kept = 0;
    for (int i = 0; i < picks.count(); i++) {
      int row = rows[i];
      boolean isNull = bounds.hasNulls() && number(row) == lastNumber;
      if (isNull ? wanted.hasNull() : wanted.contains(value(row))) {
        rows[kept++] = row;
      }
    }
    picks.keepFirst(kept);
  }
}
