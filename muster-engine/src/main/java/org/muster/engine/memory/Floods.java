package org.muster.engine.memory;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.muster.engine.kernels.Majorities;
import org.muster.engine.kernels.Narrowing;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Gives the rows of a flood a segment of their own. They agree in nearly every column, and a column
 * with one value takes no room, decides its conditions without a scan, and is computed with once
 * for a page. The site's ordinary rows, now apart, roll up as at any other site.
 */
final class Floods {
  /** Fewer rows do not repay a further segment. */
  static final int LEAST_ROWS = 4096;

  /** A further column is made constant if that leaves out at most one row in so many. */
  private static final int ROWS_PER_EXCEPTION = 16;

  private Floods() {}

  /** The rows that are alike and the others, if most have one destination. Otherwise just all. */
  static List<SegmentInput> split(SegmentInput rows, SegmentFormat format) {
    Optional<Integer> destination = format.otherAddress();
    int size = rows.size();
    if (destination.isEmpty() || size < LEAST_ROWS) {
      return List.of(rows);
    }
    Vector room = rows.room();
    int[] alike = Rows.numbers(0, size);
    int count = narrow(rows.read(destination.get(), room), alike, size, size / 2 + 1);
    if (count < LEAST_ROWS) {
      return List.of(rows);
    }
    for (int place = 0; place < rows.fields().size(); place++) {
      int least = Math.max(LEAST_ROWS, count - count / ROWS_PER_EXCEPTION);
      int fewer = format.isAddress(place) ? 0 : narrow(rows.read(place, room), alike, count, least);
      count = fewer > 0 ? fewer : count;
    }
    return count == size
        ? List.of(rows)
        : List.of(
            rows.only(Arrays.copyOf(alike, count)),
            rows.only(Majorities.others(alike, count, size)));
  }

  /** Whether the segment is like the first part of a split. It is merged only with such. */
  static boolean isFlood(Segment segment, SegmentFormat format) {
    return segment.size() >= LEAST_ROWS
        && format.otherAddress().map(segment::bounds).filter(Floods::isOneValue).isPresent();
  }

  static boolean isFlood(SegmentInput rows, SegmentFormat format) {
    return rows.size() >= LEAST_ROWS
        && format
            .otherAddress()
            .filter(place -> rows.read(place, rows.room()).isConstant())
            .isPresent();
  }

  private static boolean isOneValue(Bounds bounds) {
    return bounds.least() == bounds.greatest();
  }

  /** Keeps the picks with the commonest value, and counts them. Zero if too few have it. */
  private static int narrow(Vector vector, int[] picks, int count, int least) {
    long[] values = vector.values();
    Narrowing.fillMarked(values, vector.nulls(), vector.size(), Long.MIN_VALUE);
    long common = Majorities.candidate(values, picks, count);
    return Majorities.count(values, picks, count, common) < least
        ? 0
        : Majorities.keep(values, picks, count, common);
  }
}
