package org.muster.engine.memory;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.muster.engine.kernels.Rolling;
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
      Segment all = SegmentInput.of(segments).sorted(format);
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
    SegmentInput all = SegmentInput.of(List.of(weighted));
    int[] groups = new int[weighted.size()];
    int[] firstRows = new int[groups.length];
    Vector room = all.room();
    byte[] combinations = requireNonNull(weighted.combinationsOf(new int[0])).ofRows();
    int count =
        by == By.SOURCE
            ? Rolling.bySource(
                all.read(format.sortedBy().orElseThrow(), room).values(),
                combinations,
                groups,
                firstRows)
            : Rolling.bySecond(all.read(time, room).values(), combinations, groups, firstRows);
    if (count > mostShare * groups.length) {
      return Optional.empty();
    }
    Rows totals = Rows.empty(weighted.fields());
    int lastTime = totals.vectors().size() - 1;
    for (int place = 0; place <= lastTime; place++) {
      Vector total = totals.vector(place);
      if (total.field() == Field.BIGINT) {
        total.grow(count);
        Rolling.add(all.read(place, room).values(), groups, total.values());
      } else if (place == time || place == lastTime) {
        weighted.appendTo(place, total, firstRows, count);
        Rolling.keepExtremes(
            all.read(place, room).values(), place == time ? 0 : -1, groups, total.values());
      } else {
        boolean isKey =
            keys.get(place) || (by == By.SOURCE && format.sortedBy().equals(Optional.of(place)));
        // Nothing reads the other vectors, and one value throughout takes no room.
        weighted.appendTo(place, total, isKey ? firstRows : new int[count], count);
      }
    }
    return Optional.of(SegmentInput.of(totals).asTheyAre(format));
  }
}
