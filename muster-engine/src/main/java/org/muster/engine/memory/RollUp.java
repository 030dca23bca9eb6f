package org.muster.engine.memory;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.muster.engine.memory.expressions.Combinations;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Totals of some segments' rows, in a segment of their own. One row stands for the records that
 * agree in the keys. It has the sums of their BIGINTs and the earliest of their times. Two further
 * vectors have their number, which is the row's <em>weight</em>, and the latest of their times.
 *
 * @param keys the places of the few-valued vectors that are keys too
 * @param rows empty if they would not be much fewer than those they are made from
 */
record RollUp(List<Segment> of, By by, BitSet keys, Optional<Segment> rows) {
  /** The key that has many values. */
  enum By {
    SOURCE,
    SECOND
  }

  /** So that no sum overflows, even over many minutes. */
  private static final long GREATEST_SUMMAND = 1L << 40;

  private static final int SECOND_MICROS = 1_000_000;
  private static final int SECONDS = 60;

  /** The segment's times must all be in one minute. */
  static RollUp of(Segment minute, By by, SegmentFormat format) {
    boolean adds =
        IntStream.range(0, minute.fields().size())
            .filter(place -> minute.fields().get(place) == Field.BIGINT)
            .mapToObj(minute::bounds)
            .allMatch(
                bounds ->
                    !bounds.hasNulls()
                        && bounds.least() >= 0
                        && bounds.greatest() <= GREATEST_SUMMAND);
    BitSet keys = minute.combinedPlaces();
    return new RollUp(
        List.of(minute),
        by,
        keys,
        adds ? totals(minute.weighted(format), by, keys, 0.6, format) : Optional.empty());
  }

  /** Of several roll-ups by source, which all have rows. */
  static RollUp ofAll(List<RollUp> parts, SegmentFormat format) {
    BitSet keys = BitSet.valueOf(parts.getFirst().keys.toLongArray());
    parts.forEach(part -> keys.and(part.keys));
    List<Segment> segments = parts.stream().flatMap(part -> part.rows.stream()).toList();
    Optional<Segment> totals = Optional.empty();
    if (segments.stream().mapToLong(Segment::size).sum() <= 2 * Segment.MOST_ROWS) {
      Rows rows = Segment.rowsOf(segments, 0);
      Segment all = Segment.of(rows, format.bySource(rows, Rows.numbers(0, rows.size())), format);
      keys.and(all.combinedPlaces());
      totals = totals(all, By.SOURCE, keys, 0.7, format);
    }
    return new RollUp(segmentsOf(parts), By.SOURCE, keys, totals);
  }

  static List<Segment> segmentsOf(List<RollUp> parts) {
    return parts.stream().flatMap(part -> part.of.stream()).toList();
  }

  RollUp map(UnaryOperator<Segment> change) {
    return new RollUp(of.stream().map(change).toList(), by, keys, rows.map(change));
  }

  /** Empty unless they are at most this share of the rows. */
  private static Optional<Segment> totals(
      Segment weighted, By by, BitSet keys, double mostShare, SegmentFormat format) {
    int time = format.time().orElseThrow();
    int[] all = Rows.numbers(0, weighted.size());
    int[] groups = new int[all.length];
    int[] firstRows = new int[all.length];
    Vector room = new Vector(Field.BIGINT);
    byte[] combinations = requireNonNull(weighted.combinationsOf(new int[0])).ofRows();
    int count =
        by == By.SOURCE
            ? bySource(
                weighted.read(format.source().orElseThrow(), room), combinations, groups, firstRows)
            : bySecond(weighted.read(time, room), combinations, groups, firstRows);
    if (count > mostShare * all.length) {
      return Optional.empty();
    }
    Rows totals = Rows.empty(weighted.fields());
    int lastTime = totals.vectors().size() - 1;
    for (int place = 0; place <= lastTime; place++) {
      Vector total = totals.vector(place);
      if (total.field() == Field.BIGINT) {
        total.grow(count);
        add(weighted.read(place, room), groups, total.values());
      } else if (place == time || place == lastTime) {
        weighted.appendTo(place, total, firstRows, count);
        keepExtremes(weighted.read(place, room), place == time ? 0 : -1, groups, total.values());
      } else {
        boolean isKey =
            keys.get(place) || (by == By.SOURCE && format.source().equals(Optional.of(place)));
        // Nothing reads the other vectors, and one value throughout takes no room.
        weighted.appendTo(place, total, isKey ? firstRows : new int[count], count);
      }
    }
    return Optional.of(Segment.of(totals, format));
  }

  /** Writes each row's group and each group's first row, and counts the groups. */
  private static int bySource(long[] sources, byte[] combinations, int[] groups, int[] firstRows) {
    int[] latest = new int[Combinations.MOST];
    Arrays.fill(latest, -1);
    int count = 0;
    for (int row = 0, firstOfSource = 0; row < groups.length; row++) {
      firstOfSource = row > 0 && sources[row] == sources[row - 1] ? firstOfSource : count;
      count = enter(latest, combinations[row] & 0xff, firstOfSource, count, row, groups, firstRows);
    }
    return count;
  }

  private static int bySecond(long[] times, byte[] combinations, int[] groups, int[] firstRows) {
    int[] known = new int[SECONDS * Combinations.MOST];
    Arrays.fill(known, -1);
    long start = times[0] - Math.floorMod(times[0], Minutes.MICROS);
    int count = 0;
    for (int row = 0; row < groups.length; row++) {
      int second = (int) (times[row] - start) / SECOND_MICROS;
      count =
          enter(
              known,
              (combinations[row] & 0xff) * SECONDS + second,
              0,
              count,
              row,
              groups,
              firstRows);
    }
    return count;
  }

  /**
   * Puts a row in a slot's group, or in a new one if that is too old. Gives the number of groups.
   */
  private static int enter(
      int[] slots, int slot, int oldest, int count, int row, int[] groups, int[] firstRows) {
    int known = slots[slot];
    int isNew = (known - oldest) >>> 31;
    int group = known + isNew * (count - known);
    slots[slot] = group;
    groups[row] = group;
    firstRows[count] = row;
    return count + isNew;
  }

  private static void add(long[] values, int[] groups, long[] sums) {
    for (int row = 0; row < groups.length; row++) {
      sums[groups[row]] += values[row];
    }
  }

  /** Keeps the earliest times or, with an inversion of -1, the latest. */
  private static void keepExtremes(long[] times, long inversion, int[] groups, long[] extremes) {
    for (int row = 0; row < groups.length; row++) {
      long difference = times[row] - extremes[groups[row]];
      extremes[groups[row]] += difference & ((difference >> 63) ^ inversion);
    }
  }
}
