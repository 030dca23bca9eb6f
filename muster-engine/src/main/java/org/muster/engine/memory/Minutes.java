package org.muster.engine.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.muster.engine.rows.Picks;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ValueSet;

/**
 * A table's segments, and the rules by which they are merged, as in a log-structured merge tree.
 *
 * <p>Each batch is a new <em>open</em> segment. When batches move on to another minute, the open
 * rows of all other minutes are <em>sealed</em>, as one segment for each. A few late rows do not
 * make a whole minute be sorted again: they stay apart until the copy is next {@link #settled}.
 *
 * @param sealed in the order in which they were made
 * @param open likewise
 */
record Minutes(List<Segment> sealed, List<Segment> open, long openMinute, RollUps rollUps) {
  static final Minutes NONE = new Minutes(List.of(), List.of(), Long.MIN_VALUE, RollUps.NONE);

  static final long MICROS = 60_000_000;

  /** Minutes with fewer rows share a segment, since each segment costs every scan a little. */
  private static final int LEAST_ROWS = 2048;

  /** New rows are merged with a segment that has up to so many times as many. */
  private static final int SEALED_RATIO = 4;

  /** So many open segments are let be. With more, the newest are merged. */
  private static final int FEW_OPEN = 4;

  List<Segment> segments() {
    return Stream.concat(sealed.stream(), open.stream()).toList();
  }

  Minutes plus(Rows rows, SegmentFormat format) {
    long minute = minuteOf(rows, rows.size() / 2, format);
    int total = rows.size() + count(open);
    if (total > Segment.MOST_ROWS || (minute != openMinute && total >= 2 * LEAST_ROWS)) {
      return seal(joined(open, rows), minute, format);
    }
    int kept = open.size();
    int merged = rows.size();
    while (kept > 0
        && open.get(kept - 1).size()
            < (open.size() < FEW_OPEN ? LEAST_ROWS : Math.max(LEAST_ROWS, merged * 3 / 2))) {
      merged += open.get(--kept).size();
    }
    List<Segment> others = new ArrayList<>(open.subList(0, kept));
    others.add(sorted(joined(open.subList(kept, open.size()), rows), format));
    return new Minutes(sealed, others, minute, rollUps);
  }

  /** Seals all of the open rows, which are given, but those of one minute. */
  private Minutes seal(Rows rows, long stillOpen, SegmentFormat format) {
    List<Segment> nowSealed = new ArrayList<>(sealed);
    List<Segment> nowOpen = new ArrayList<>();
    int[] byTime = format.byTime(rows);
    IntArrayList pooled = new IntArrayList();
    for (int from = 0, to; from < byTime.length; from = to) {
      long minute = minuteOf(rows, byTime[from], format);
      to = endOfMinute(rows, byTime, from, format);
      int[] picks = Arrays.copyOfRange(byTime, from, to);
      if (minute == stillOpen && picks.length <= Segment.MOST_ROWS / 2) {
        nowOpen.add(Segment.of(rows, format.bySource(rows, picks), format));
      } else if (picks.length >= LEAST_ROWS) {
        add(rows.pick(picks, picks.length), minute, nowSealed, format);
      } else {
        pooled.addElements(pooled.size(), picks);
      }
      if (pooled.size() >= LEAST_ROWS || (to == byTime.length && !pooled.isEmpty())) {
        nowSealed.add(Segment.of(rows, format.bySource(rows, pooled.toIntArray()), format));
        pooled.clear();
      }
    }
    return new Minutes(nowSealed, nowOpen, stillOpen, rollUps.of(nowSealed, format));
  }

  /** Where the minute of one place in the order ends, or else a full segment of it does. */
  private static int endOfMinute(Rows rows, int[] byTime, int from, SegmentFormat format) {
    long minute = minuteOf(rows, byTime[from], format);
    int low = from + 1;
    int high = Math.min(byTime.length, from + Segment.MOST_ROWS);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (minuteOf(rows, byTime[middle], format) == minute) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds rows of one minute, together with that minute's last segment unless it is much larger. */
  private static void add(Rows rows, long minute, List<Segment> sealed, SegmentFormat format) {
    List<Segment> absorbed =
        sealed.reversed().stream()
            .filter(segment -> isOfOnly(minute, segment))
            .limit(1)
            .filter(
                last ->
                    last.size()
                        <= Math.min(SEALED_RATIO * rows.size(), Segment.MOST_ROWS - rows.size()))
            .toList();
    sealed.removeAll(absorbed);
    sealed.add(sorted(joined(absorbed, rows), format));
  }

  /** With nothing open, and with the segments of each minute merged as far as they fit. */
  Minutes settled(SegmentFormat format) {
    Minutes all = open.isEmpty() ? this : seal(Segment.rowsOf(open, 0), NONE.openMinute, format);
    List<Segment> merged = new ArrayList<>();
    SortedMap<Long, List<Segment>> byMinute = new TreeMap<>();
    for (Segment segment : all.sealed) {
      long minute = Math.floorDiv(segment.earliest(), MICROS);
      (isOfOnly(minute, segment)
              ? byMinute.computeIfAbsent(minute, _ -> new ArrayList<>())
              : merged)
          .add(segment);
    }
    for (List<Segment> parts : byMinute.values()) {
      boolean merges = parts.size() > 1 && count(parts) <= Segment.MOST_ROWS;
      merged.addAll(merges ? List.of(sorted(Segment.rowsOf(parts, 0), format)) : parts);
    }
    return new Minutes(merged, List.of(), all.openMinute, all.rollUps.of(merged, format));
  }

  /** Without the rows from before a time. */
  Minutes since(long micros, SegmentFormat format) {
    return new Minutes(
        since(sealed, micros, format), since(open, micros, format), openMinute, rollUps);
  }

  private static List<Segment> since(List<Segment> segments, long micros, SegmentFormat format) {
    TimeWindow later = TimeWindow.since(micros);
    List<Segment> kept = new ArrayList<>();
    for (Segment segment : segments) {
      if (segment.overlaps(later) && segment.isWithin(later)) {
        kept.add(segment);
      } else if (segment.overlaps(later)) {
        Picks rows = new Picks(segment.size());
        rows.add(0, segment.size());
        segment
            .within(format.time().orElseThrow(), ValueSet.between(micros, Long.MAX_VALUE))
            .narrow(rows);
        kept.add(
            Segment.of(
                Segment.rowsOf(List.of(segment), 0),
                Arrays.copyOf(rows.rows(), rows.count()),
                format));
      }
    }
    return kept;
  }

  Minutes map(UnaryOperator<Segment> change) {
    Map<Segment, Segment> changed = new HashMap<>();
    UnaryOperator<Segment> once = segment -> changed.computeIfAbsent(segment, change);
    return new Minutes(
        sealed.stream().map(once).toList(),
        open.stream().map(once).toList(),
        openMinute,
        rollUps.map(once));
  }

  private static Segment sorted(Rows rows, SegmentFormat format) {
    return Segment.of(rows, format.bySource(rows, format.byTime(rows)), format);
  }

  private static Rows joined(List<Segment> earlier, Rows rows) {
    if (earlier.isEmpty()) {
      return rows;
    }
    Rows all = Segment.rowsOf(earlier, rows.size());
    all.append(rows);
    return all;
  }

  private static long minuteOf(Rows rows, int row, SegmentFormat format) {
    return format.time().isEmpty()
        ? 0
        : Math.floorDiv(rows.vector(format.time().get()).value(row), MICROS);
  }

  /** Whether the segment has many rows, all of one minute. */
  static boolean isWholeMinute(Segment segment) {
    return segment.size() >= LEAST_ROWS
        && isOfOnly(Math.floorDiv(segment.earliest(), MICROS), segment);
  }

  private static boolean isOfOnly(long minute, Segment segment) {
    return Math.floorDiv(segment.earliest(), MICROS) == minute
        && Math.floorDiv(segment.latest(), MICROS) == minute;
  }

  private static int count(List<Segment> segments) {
    return segments.stream().mapToInt(Segment::size).sum();
  }
}
