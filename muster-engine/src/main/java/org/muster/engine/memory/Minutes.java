package org.muster.engine.memory;

import static java.util.stream.Collectors.partitioningBy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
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
  private static final int FEW_OPEN = 12;

  /** In a new list. */
  List<Segment> segments() {
    List<Segment> all = new ArrayList<>(sealed);
    all.addAll(open);
    return all;
  }

  Minutes plus(Rows rows, SegmentFormat format) {
    long minute =
        format
            .time()
            .map(time -> Math.floorDiv(rows.vector(time).value(rows.size() / 2), MICROS))
            .orElse(0L);
    SegmentInput batch = SegmentInput.of(rows);
    int total = rows.size() + count(open);
    if (total > Segment.MOST_ROWS || (minute != openMinute && total >= 2 * LEAST_ROWS)) {
      return seal(batch.after(open), minute, format);
    }
    int kept = open.size();
    int merged = rows.size();
    while (kept > 0
        && open.get(kept - 1).size()
            < (open.size() < FEW_OPEN ? LEAST_ROWS : Math.max(LEAST_ROWS, merged * 3 / 2))) {
      merged += open.get(--kept).size();
    }
    List<Segment> others = new ArrayList<>(open.subList(0, kept));
    others.add(batch.after(open.subList(kept, open.size())).sorted(format));
    return new Minutes(sealed, others, minute, rollUps);
  }

  /** Seals all of the open rows, which are given, but those of one minute. */
  private Minutes seal(SegmentInput rows, long stillOpen, SegmentFormat format) {
    List<Segment> nowSealed = new ArrayList<>(sealed);
    List<Segment> nowOpen = new ArrayList<>();
    IntArrayList pooled = new IntArrayList();
    SortedMap<Long, IntArrayList> byMinute = byMinute(rows, format);
    byMinute.forEach(
        (minute, places) -> {
          if (minute == stillOpen && places.size() <= Segment.MOST_ROWS * 7 / 8) {
            nowOpen.add(rows.only(places.toIntArray()).sorted(format));
          } else if (places.size() < LEAST_ROWS) {
            pooled.addAll(places);
          } else {
            for (int from = 0; from < places.size(); from += Segment.MOST_ROWS) {
              int to = Math.min(places.size(), from + Segment.MOST_ROWS);
              Floods.split(rows.only(Arrays.copyOfRange(places.elements(), from, to)), format)
                  .forEach(part -> add(part, minute, nowSealed, format));
            }
          }
          if (pooled.size() >= LEAST_ROWS
              || (minute.equals(byMinute.lastKey()) && !pooled.isEmpty())) {
            nowSealed.add(rows.only(pooled.intStream().sorted().toArray()).sorted(format));
            pooled.clear();
          }
        });
    return new Minutes(nowSealed, nowOpen, stillOpen, rollUps);
  }

  /** The places of each minute's rows. */
  private static SortedMap<Long, IntArrayList> byMinute(SegmentInput rows, SegmentFormat format) {
    long[] times =
        format
            .time()
            .map(time -> rows.read(time, rows.room()).values())
            .orElseGet(() -> new long[rows.size()]);
    SortedMap<Long, IntArrayList> byMinute = new TreeMap<>();
    for (int place = 0, size = rows.size(); place < size; ) {
      long minute = Math.floorDiv(times[place], MICROS);
      IntArrayList places = byMinute.computeIfAbsent(minute, _ -> new IntArrayList());
      for (long start = minute * MICROS;
          place < size && times[place] >= start && times[place] < start + MICROS;
          place++) {
        places.add(place);
      }
    }
    return byMinute;
  }

  /** With the roll-ups of all that is sealed. */
  Minutes rolledUp(SegmentFormat format, LongConsumer reserve) {
    return new Minutes(sealed, open, openMinute, rollUps.of(sealed, format, reserve));
  }

  Minutes withoutRollUps() {
    return new Minutes(sealed, open, openMinute, RollUps.NONE);
  }

  /** Adds rows of one minute, together with that minute's last segment unless it is much larger. */
  private static void add(
      SegmentInput rows, long minute, List<Segment> sealed, SegmentFormat format) {
    boolean isFlood = Floods.isFlood(rows, format);
    List<Segment> absorbed =
        sealed.reversed().stream()
            .filter(each -> isOfOnly(minute, each) && Floods.isFlood(each, format) == isFlood)
            .limit(1)
            .filter(
                last ->
                    last.size()
                        <= Math.min(SEALED_RATIO * rows.size(), Segment.MOST_ROWS - rows.size()))
            .toList();
    sealed.removeAll(absorbed);
    sealed.add(rows.after(absorbed).sorted(format));
  }

  /** With nothing open, and with the segments of each minute merged as far as they fit. */
  Minutes settled(SegmentFormat format, LongConsumer reserve) {
    Minutes all = open.isEmpty() ? this : seal(SegmentInput.of(open), NONE.openMinute, format);
    List<Segment> merged = new ArrayList<>();
    SortedMap<Long, List<Segment>> byMinute = new TreeMap<>();
    for (Segment segment : all.sealed) {
      long minute = Math.floorDiv(segment.earliest(), MICROS);
      (isOfOnly(minute, segment)
              ? byMinute.computeIfAbsent(minute, _ -> new ArrayList<>())
              : merged)
          .add(segment);
    }
    for (List<Segment> ofMinute : byMinute.values()) {
      for (List<Segment> parts :
          ofMinute.stream()
              .collect(partitioningBy(each -> Floods.isFlood(each, format)))
              .values()) {
        boolean merges = parts.size() > 1 && count(parts) <= Segment.MOST_ROWS;
        if (merges) {
          reserve.accept(parts.stream().mapToLong(Segment::bytes).sum());
        }
        merged.addAll(merges ? List.of(SegmentInput.of(parts).sorted(format)) : parts);
      }
    }
    return new Minutes(merged, List.of(), all.openMinute, rollUps.ofOnly(Set.copyOf(merged)));
  }

  /** Without the rows from before a time. */
  Minutes since(long micros, SegmentFormat format) {
    List<Segment> kept = since(sealed, micros, format);
    return new Minutes(
        kept, since(open, micros, format), openMinute, rollUps.ofOnly(Set.copyOf(kept)));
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
            SegmentInput.of(List.of(segment))
                .only(Arrays.copyOf(rows.rows(), rows.count()))
                .asTheyAre(format));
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
