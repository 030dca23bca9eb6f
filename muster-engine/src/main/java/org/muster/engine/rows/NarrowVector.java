package org.muster.engine.rows;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.muster.engine.kernels.Filters;
import org.muster.engine.kernels.Narrowing;
import org.muster.engine.kernels.Widening;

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

  /** The same, for places in a table, which {@link #appendEntries} reads. */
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

  /** Appends the first {@code count} rows named. */
  public void appendTo(Vector target, int[] rows, int count) {
    long least = bounds.least();
    if (width == 0 && !bounds.hasNulls()) {
      target.repeat(least, count);
      return;
    }
    int first = target.grow(count);
    long[] values = target.values();
    switch (width) {
      case 0 -> Arrays.fill(values, first, first + count, least);
      case Byte.BYTES -> Widening.scale((byte[]) numbers, least, unit, rows, count, values, first);
      case Character.BYTES -> {
        if (outliers.length == 0) {
          Widening.scale((char[]) numbers, least, unit, rows, count, values, first);
        } else {
          Widening.patch(
              (char[]) numbers, least, FIRST_OUTLIER, outliers, rows, count, values, first);
        }
      }
      case Integer.BYTES ->
          Widening.scale((int[]) numbers, least, unit, rows, count, values, first);
      default -> Widening.scale((long[]) numbers, least, unit, rows, count, values, first);
    }
    if (bounds.hasNulls()) {
      Widening.markNulls(values, bounds.greatest() + unit, target.allNulls(), first, first + count);
    }
  }

  /** Appends the entry of a table at the place that each of the rows has. */
  public void appendEntries(int[] table, Vector target, int[] rows, int count) {
    int base = (int) bounds.least();
    int first = target.size();
    if (width == Character.BYTES) {
      target.grow(count);
      Widening.lookUp((char[]) numbers, base, table, rows, count, target.values(), first);
    } else if (width == Integer.BYTES) {
      target.grow(count);
      Widening.lookUp((int[]) numbers, base, table, rows, count, target.values(), first);
    } else {
      appendTo(target, rows, count);
      Widening.replace(target.values(), first, first + count, table);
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
    ValueSet present = wanted.within(bounds);
    if (present.isEmpty()) {
      return Picks.Test.NONE;
    }
    if (present.complement().within(bounds).isEmpty()) {
      return Picks.Test.ALL;
    }
    if (width == Long.BYTES) {
      return picks -> keepOneByOne(present, picks);
    }
    long[] ends = numbersOf(present);
    if (width == Byte.BYTES) {
      byte[] table = tableOf(ends);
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
    byte[] table = tableOf(ends);
    return picks -> picks.keepListed((char[]) numbers, table);
  }

  private byte[] tableOf(long[] ends) {
    byte[] table = new byte[(int) lastNumber + 1];
    for (int i = 0; i < ends.length; i += 2) {
      Filters.fill(table, (int) ends[i], (int) ends[i + 1], (byte) 1);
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
