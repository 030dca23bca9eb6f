package org.muster.engine.memory;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.engine.kernels.LaneSort;
import org.muster.engine.kernels.Narrowing;
import org.muster.engine.kernels.Reordering;
import org.muster.engine.kernels.Searches;
import org.muster.engine.kernels.Widening;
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
 * AddressDictionary}. One of texts holds their codes in a {@link TextDictionary}.
 *
 * <p>In a {@linkplain #resorted resorted} copy, the destination does all that the source does here.
 */
final class Segment implements Page.Block {
  /** One of its vectors at full width then stays in the processor's cache while it is sorted. */
  static final int MOST_ROWS = 1 << 17;

  private static final int ROWS_PER_FENCE = 64;

  /** A scan by ranges seldom passes more in one step. */
  private static final int NEAR_FENCES = 63;

  /** Ranges of sources should end at multiples of this, where a search remembers its result. */
  static final int CODES_PER_LANDMARK = 1 << 13;

  private static final int LANDMARKS = 1 << 9;

  /** It stores nothing, and so serves for any number of rows. */
  private static final NarrowVector ONES = ones();

  /** One that is among the combinations has a value for each of those, and not for each row. */
  private final NarrowVector[] vectors;

  /** The same vectors at their full width, where they are among the combinations. */
  private final @Nullable Vector[] combined;

  private final Combinations combinations;
  private final int size;

  /** The rows of a table without times are within every window. */
  private final boolean hasTimes;

  // Every scan reads these of every segment, so they are at hand.
  private final long earliest;
  private final long latest;

  /** The source of every so-manyth row, so that a search misses the cache only near its end. */
  private final int[] fences;

  /**
   * Where searches have ended. Codes change and threads race, so each is tested before it is used.
   */
  private final int[] landmarks;

  private final long bytes;

  private Segment(
      NarrowVector[] vectors,
      @Nullable Vector[] combined,
      byte[] combinationOfRow,
      int combinationCount,
      SegmentFormat format) {
    this.vectors = vectors;
    this.combined = combined;
    combinations =
        new Combinations(
            combinationOfRow,
            combinationCount,
            (place, target, picks, count) ->
                target.append(requireNonNull(combined[place]), picks, 0, count));
    size = combinations.ofRows().length;
    hasTimes = format.time().isPresent();
    earliest = hasTimes ? bounds(format.time().orElseThrow()).least() : TimeWindow.ALWAYS;
    latest = hasTimes ? bounds(format.time().orElseThrow()).greatest() : TimeWindow.ALWAYS;
    fences = new int[format.sortedBy().isPresent() ? Math.ceilDiv(size, ROWS_PER_FENCE) : 0];
    Arrays.setAll(
        fences,
        fence -> (int) vectors[format.sortedBy().orElseThrow()].value(fence * ROWS_PER_FENCE));
    landmarks = new int[fences.length > NEAR_FENCES ? LANDMARKS : 0];
    bytes =
        size
            + (long) Integer.BYTES * (fences.length + landmarks.length)
            + Arrays.stream(vectors).mapToLong(NarrowVector::bytes).sum()
            + Arrays.stream(combined).filter(Objects::nonNull).mapToLong(Vector::bytes).sum();
  }

  private Segment(Segment other, NarrowVector... more) {
    // Arrays.copyOf would make these by reflection, for each segment of each scan.
    vectors = new NarrowVector[other.vectors.length + more.length];
    System.arraycopy(other.vectors, 0, vectors, 0, other.vectors.length);
    System.arraycopy(more, 0, vectors, other.vectors.length, more.length);
    combined = new Vector[vectors.length];
    System.arraycopy(other.combined, 0, combined, 0, other.combined.length);
    combinations = other.combinations;
    size = other.size;
    hasTimes = other.hasTimes;
    earliest = other.earliest;
    latest = other.latest;
    fences = other.fences;
    landmarks = other.landmarks;
    bytes = other.bytes;
  }

  /**
   * There must be at least one row.
   *
   * @param read gives one vector, which may be overwritten and is needed only until the next is
   *     read
   */
  static Segment of(List<Field> fields, int size, IntFunction<Vector> read, SegmentFormat format) {
    NarrowVector[] vectors = new NarrowVector[fields.size()];
    List<FewValues> candidates = new ArrayList<>();
    for (int place = 0; place < vectors.length; place++) {
      Vector values = read.apply(place);
      boolean isAddress = format.isAddress(place);
      Optional<FewValues> few =
          !isAddress && FewValues.suit(fields.get(place))
              ? FewValues.of(place, values)
              : Optional.empty();
      few.ifPresent(candidates::add);
      if (few.isEmpty()) {
        vectors[place] =
            isAddress ? NarrowVector.ofPlaces(values) : new NarrowVector(fields.get(place), values);
      }
    }
    FewValues all = FewValues.combined(candidates, size);
    @Nullable Vector[] combined = new Vector[vectors.length];
    for (FewValues candidate : candidates) {
      int place = Collections.min(candidate.values().keySet());
      Vector ofEach = all.values().get(place);
      combined[place] = ofEach;
      vectors[place] =
          new NarrowVector(fields.get(place), ofEach == null ? read.apply(place) : copyOf(ofEach));
    }
    return new Segment(vectors, combined, all.ofRows(), all.count(), format);
  }

  private static Vector copyOf(Vector values) {
    Vector copy = new Vector(values.field());
    copy.append(values, 0, values.size());
    return copy;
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
    return new NarrowVector(Field.BIGINT, one);
  }

  /** The same for segments that have the same rows in the same order, whatever their codes are. */
  Object identity() {
    return combinations.ofRows();
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  long bytesAt(int place) {
    return vectors[place].bytes();
  }

  Bounds bounds(int place) {
    return vectors[place].bounds();
  }

  @Override
  public void appendTo(int place, Vector target, int[] rows, int count) {
    Vector ofEach = combined[place];
    if (target.size() > 0) {
      Vector more = new Vector(target.field());
      appendTo(place, more, rows, count);
      target.append(more, 0, count);
    } else if (ofEach == null) {
      vectors[place].copyTo(target, rows, count);
    } else {
      combinations.expand(ofEach, rows, count, target);
    }
  }

  @Override
  public @Nullable Combinations combinationsOf(int[] places) {
    for (int place : places) {
      if (place < 0 || combined[place] == null) {
        return null;
      }
    }
    return combinations;
  }

  /**
   * The rows, with {@link SegmentFormat#codesOfSerials} for their addresses. At the inverse of such
   * a vector's place are its serial numbers.
   */
  Page.Block coded(int[] @Nullable [] codes) {
    return new Page.Block() {
      @Override
      public void appendTo(int place, Vector target, int[] rows, int count) {
        int[] table = place < 0 || place >= codes.length ? null : codes[place];
        if (table == null) {
          Segment.this.appendTo(place < 0 ? ~place : place, target, rows, count);
        } else {
          checkState(target.size() == 0, "codes are read only into empty vectors");
          vectors[place].copyEntries(table, target, rows, count);
        }
      }

      @Override
      public @Nullable Combinations combinationsOf(int[] places) {
        return Segment.this.combinationsOf(places);
      }

      @Override
      public @Nullable Bounds boundsOf(int place) {
        return place < 0 || (place < codes.length && codes[place] != null) ? null : bounds(place);
      }
    };
  }

  /** A test that passes the rows whose value in a vector is in the set. */
  Picks.Test within(int place, ValueSet wanted) {
    Vector ofEach = combined[place];
    return ofEach == null
        ? vectors[place].within(wanted)
        : new ListedCombinations(combinations.ofRows(), wanted.tableOf(ofEach)).simplified();
  }

  /** A test that passes the rows whose address has a serial number with its bit set. */
  Picks.Test marked(int place, long[] bits) {
    return vectors[place].marked(bits);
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
    if (code % CODES_PER_LANDMARK != 0 || landmarks.length == 0) {
      return searchAfter(fromRow, serials, codes, code);
    }
    int landmark = code / CODES_PER_LANDMARK % LANDMARKS;
    int row = landmarks[landmark];
    if (row <= fromRow
        || codes[(int) serials.value(row - 1)] >= code
        || (row < size && codes[(int) serials.value(row)] < code)) {
      row = searchAfter(fromRow, serials, codes, code);
      landmarks[landmark] = row;
    }
    return row;
  }

  private int searchAfter(int fromRow, NarrowVector serials, int[] codes, int code) {
    int next = fromRow / ROWS_PER_FENCE + 1;
    int near = Math.min(fences.length, next + NEAR_FENCES);
    int fence =
        Searches.first(
            fences,
            0,
            codes,
            code,
            next,
            near < fences.length && codes[fences[near]] < code ? fences.length : near);
    return serials.searchEntries(
        codes,
        code,
        Math.max(fromRow, (fence - 1) * ROWS_PER_FENCE) + 1,
        Math.min(size, fence * ROWS_PER_FENCE));
  }

  /** One vector's values, for each row or for each combination, in room that is emptied first. */
  Vector stored(int place, Vector room) {
    int count = combined[place] == null ? size : combinations.count();
    room.clear();
    vectors[place].copyTo(room, Rows.numbers(0, count), count);
    return room;
  }

  /** The same rows, with the table's entry in the place of each of one vector's numbers. */
  Segment renumbered(int place, int[] table, SegmentFormat format, Vector room) {
    Vector ofEach = combined[place];
    Vector numbers = stored(place, room);
    Widening.replace(numbers.values(), 0, numbers.size(), table);
    Narrowing.fillMarked(numbers.values(), numbers.nulls(), numbers.size(), 0);
    @Nullable Vector[] otherCombined = combined.clone();
    otherCombined[place] = ofEach == null ? null : copyOf(numbers);
    NarrowVector[] others = vectors.clone();
    others[place] = NarrowVector.ofPlaces(numbers);
    return new Segment(others, otherCombined, combinations.ofRows(), combinations.count(), format);
  }

  /** The same rows, by the format's address. Those that share one keep their order. */
  Segment resorted(SegmentFormat format, LaneSort sorter) {
    int place = format.sortedBy().orElseThrow();
    long[] codes = stored(place, new Vector(Field.INTEGER)).values();
    Widening.replace(codes, 0, size, format.dictionaryAt(place).codesOfSerials());
    sorter.sort(new long[][] {codes}, size);
    int[] order = sorter.order();
    NarrowVector[] others = vectors.clone();
    for (int each = 0; each < others.length; each++) {
      others[each] = combined[each] == null ? vectors[each].reordered(order) : vectors[each];
    }
    return new Segment(
        others,
        combined,
        Reordering.of(combinations.ofRows(), order),
        combinations.count(),
        format);
  }

  /** The serial number of the source of a row just before this one, or of itself. */
  int sourceNear(int row) {
    return fences[row / ROWS_PER_FENCE];
  }

  long earliest() {
    return earliest;
  }

  long latest() {
    return latest;
  }

  boolean overlaps(TimeWindow window) {
    return !window.isEmpty()
        && (!hasTimes || (window.from() <= latest && window.until() > earliest));
  }

  boolean isWithin(TimeWindow window) {
    return !hasTimes || (window.from() <= earliest && window.until() > latest);
  }
}
