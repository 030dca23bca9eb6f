package org.muster.engine.memory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ObjectArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.engine.kernels.Filters;
import org.muster.engine.memory.expressions.Combinations;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.NarrowVector;
import org.muster.engine.rows.Picks;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ValueSet;
import org.muster.engine.rows.Vector;

/**
 * Rows that never change: for a log, those of about one minute, sorted by source and then by time.
 * A column of addresses is one vector here, which holds their serial numbers in an {@link
 * AddressDictionary}.
 */
final class Segment implements Page.Block {
  /** Making a segment takes eight bytes for each value. */
  static final int MOST_ROWS = 1 << 17;

  private static final int ROWS_PER_FENCE = 64;

  /** It stores nothing, and so serves for any number of rows. */
  private static final NarrowVector ONES = ones();

  /** One that is among the combinations has a value for each of those, and not for each row. */
  private final NarrowVector[] vectors;

  /** The same vectors at their full width, where they are among the combinations. */
  private final @Nullable Vector[] combined;

  private final Combinations combinations;
  private final int size;

  /** The rows of a table without times are within every window. */
  private final @Nullable Bounds times;

  /** The source of every so-manyth row, so that a search misses the cache only near its end. */
  private final int[] fences;

  private final long bytes;

  private Segment(
      NarrowVector[] vectors,
      @Nullable Vector[] combined,
      Combinations combinations,
      SegmentFormat format) {
    this.vectors = vectors;
    this.combined = combined;
    this.combinations = combinations;
    size = combinations.ofRows().length;
    times = format.time().map(place -> vectors[place].bounds()).orElse(null);
    fences = new int[format.source().isPresent() ? Math.ceilDiv(size, ROWS_PER_FENCE) : 0];
    Arrays.setAll(
        fences,
        fence -> (int) vectors[format.source().orElseThrow()].value(fence * ROWS_PER_FENCE));
    bytes =
        size
            + (long) Integer.BYTES * fences.length
            + Arrays.stream(vectors).mapToLong(NarrowVector::bytes).sum()
            + Arrays.stream(combined).filter(Objects::nonNull).mapToLong(Vector::bytes).sum();
  }

  private Segment(Segment other, NarrowVector... more) {
    vectors = ObjectArrays.concat(other.vectors, more, NarrowVector.class);
    combined = Arrays.copyOf(other.combined, vectors.length);
    combinations = other.combinations;
    size = other.size;
    times = other.times;
    fences = other.fences;
    bytes = other.bytes;
  }

  /** Of the rows that are named, in that order. There must be at least one. */
  static Segment of(Rows all, int[] order, SegmentFormat format) {
    return of(all.pick(order, order.length), format);
  }

  static Segment of(Rows rows, SegmentFormat format) {
    FewValues few = FewValues.among(rows, place -> !format.isAddress(place));
    NarrowVector[] vectors = new NarrowVector[rows.vectors().size()];
    @Nullable Vector[] combined = new Vector[vectors.length];
    for (int place = 0; place < vectors.length; place++) {
      Vector values = rows.vector(place);
      if (few.places().get(place)) {
        values = new Vector(values.field());
        values.append(rows.vector(place), few.firstRows(), 0, few.firstRows().length);
        values.dropUnusedMarks();
        // Threads will share it, so it must not be left to spell itself out.
        var _ = values.values();
        combined[place] = values;
      }
      vectors[place] =
          format.isAddress(place) ? NarrowVector.ofPlaces(values) : new NarrowVector(values);
    }
    Page.Block ofEach =
        (place, target, picks, count) ->
            target.append(requireNonNull(combined[place]), picks, 0, count);
    return new Segment(
        vectors, combined, new Combinations(few.ofRows(), few.firstRows().length, ofEach), format);
  }

  /** A copy of all the rows of at least one segment, with room for so many more. */
  static Rows rowsOf(List<Segment> segments, int more) {
    Rows rows = Rows.empty(segments.getFirst().fields());
    int total = more + segments.stream().mapToInt(Segment::size).sum();
    rows.vectors().forEach(vector -> vector.reserve(total));
    for (Segment segment : segments) {
      int[] all = Rows.numbers(0, segment.size);
      for (int place = 0; place < segment.vectors.length; place++) {
        segment.appendTo(place, rows.vector(place), all, all.length);
      }
    }
    return rows;
  }

  List<Field> fields() {
    return Arrays.stream(vectors).map(NarrowVector::field).toList();
  }

  BitSet combinedPlaces() {
    BitSet places = new BitSet();
    IntStream.range(0, combined.length)
        .filter(place -> combined[place] != null)
        .forEach(places::set);
    return places;
  }

  /** The same records in the form of a {@link RollUp}, where each stands for itself. */
  Segment weighted(SegmentFormat format) {
    return new Segment(this, ONES, vectors[format.time().orElseThrow()]);
  }

  private static NarrowVector ones() {
    Vector one = new Vector(Field.BIGINT);
    one.repeat(1, 1);
    return new NarrowVector(one);
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  Bounds bounds(int place) {
    return vectors[place].bounds();
  }

  @Override
  public void appendTo(int place, Vector target, int[] rows, int count) {
    Vector ofEach = combined[place];
    if (ofEach == null) {
      vectors[place].appendTo(target, rows, count);
    } else {
      combinations.expand(ofEach, rows, count, target);
    }
  }

  @Override
  public @Nullable Combinations combinationsOf(int[] places) {
    for (int place : places) {
      if (combined[place] == null) {
        return null;
      }
    }
    return combinations;
  }

  /** The rows, with these dictionaries' codes for their addresses. */
  Page.Block coded(SegmentFormat format) {
    int[] @Nullable [] codes = new int[vectors.length][];
    format
        .dictionaries()
        .forEach((place, dictionary) -> codes[place] = dictionary.codesOfSerials());
    return new Page.Block() {
      @Override
      public void appendTo(int place, Vector target, int[] rows, int count) {
        int[] table = codes[place];
        if (table == null) {
          Segment.this.appendTo(place, target, rows, count);
        } else {
          vectors[place].appendEntries(table, target, rows, count);
        }
      }

      @Override
      public @Nullable Combinations combinationsOf(int[] places) {
        return Segment.this.combinationsOf(places);
      }
    };
  }

  /** A test that passes the rows whose value in a vector is in the set. */
  Picks.Test within(int place, ValueSet wanted) {
    Picks.Test test = vectors[place].within(wanted);
    if (combined[place] == null || test.passesAll() || test.passesNone()) {
      return test;
    }
    Picks passing = new Picks(combinations.count());
    passing.add(0, combinations.count());
    test.narrow(passing);
    byte[] table = new byte[combinations.count()];
    Filters.flag(passing.rows(), passing.count(), table, 0, (byte) 1);
    return picks -> picks.keepListed(combinations.ofRows(), table);
  }

  /**
   * The first row, from one on, whose source has this code or a greater one, or else the size.
   *
   * @param codes the code of each serial number
   */
  int search(int place, int[] codes, int code, int fromRow) {
    NarrowVector serials = vectors[place];
    if (fromRow == size || codes[(int) serials.value(fromRow)] >= code) {
      return fromRow;
    }
    int fence = fromRow / ROWS_PER_FENCE;
    int step = 1;
    for (; fence + step < fences.length && codes[fences[fence + step]] < code; step *= 2) {
      fence += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      fence += fence + step < fences.length && codes[fences[fence + step]] < code ? step : 0;
    }
    int low = Math.max(fromRow, fence * ROWS_PER_FENCE) + 1;
    int high = Math.min(size, (fence + 1) * ROWS_PER_FENCE);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (codes[(int) serials.value(middle)] < code) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** All of one vector's values, in a vector that is emptied first. */
  long[] read(int place, Vector room) {
    room.clear();
    appendTo(place, room, Rows.numbers(0, size), size);
    return room.values();
  }

  /** The same rows, with the table's entry in the place of each of one vector's serial numbers. */
  Segment renumbered(int place, int[] table, SegmentFormat format) {
    Vector serials = new Vector(Field.INTEGER);
    vectors[place].appendEntries(table, serials, Rows.numbers(0, size), size);
    NarrowVector[] changed = vectors.clone();
    changed[place] = NarrowVector.ofPlaces(serials);
    return new Segment(changed, combined, combinations, format);
  }

  long earliest() {
    return times == null ? TimeWindow.ALWAYS : times.least();
  }

  long latest() {
    return times == null ? TimeWindow.ALWAYS : times.greatest();
  }

  boolean overlaps(TimeWindow window) {
    return !window.isEmpty()
        && (times == null || (window.from() <= times.greatest() && window.until() > times.least()));
  }

  boolean isWithin(TimeWindow window) {
    return times == null || (window.from() <= times.least() && window.until() > times.greatest());
  }
}
