package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The roll-ups of a log's sealed segments. Each names the very segments that it was made from, and
 * stands in for only those. So late rows, which are in other segments, cannot make one wrong.
 *
 * @param ofStretches those of up to five minutes, by source
 * @param complete the segments that it is known to have just the roll-ups of, or none
 */
record RollUps(List<RollUp> ofMinutes, List<RollUp> ofStretches, List<Segment> complete) {
  private RollUps(List<RollUp> ofMinutes, List<RollUp> ofStretches) {
    this(ofMinutes, ofStretches, List.of());
  }

  static final RollUps NONE = new RollUps(List.of(), List.of());

  private static final long STRETCH_MICROS = 5 * Minutes.MICROS;
  private static final int MOST_SEGMENTS_IN_STRETCH = 32;

  /**
   * Those of these segments. What has been made already is used again. Each new one is small, and
   * is reserved for before the next is made.
   */
  RollUps of(List<Segment> sealed, SegmentFormat format, LongConsumer reserve) {
    if (format.sortedBy().isEmpty()) {
      return NONE;
    }
    // Most batches seal nothing.
    if (!complete.isEmpty() && complete.equals(sealed)) {
      return this;
    }
    Map<Segment, List<RollUp>> known =
        ofMinutes.stream().collect(Collectors.groupingBy(each -> each.of().getFirst()));
    List<RollUp> minutes = new ArrayList<>();
    for (Segment segment : sealed) {
      if (known.containsKey(segment)) {
        minutes.addAll(known.get(segment));
      } else if (Minutes.isWholeMinute(segment)) {
        for (RollUp.By by : RollUp.By.values()) {
          minutes.add(reserved(RollUp.of(segment, by, format), reserve));
        }
      }
    }
    SortedMap<Long, List<RollUp>> byStretch = new TreeMap<>();
    long latest = Long.MIN_VALUE;
    for (RollUp minute : minutes) {
      long time = minute.of().getFirst().earliest();
      latest = Math.max(latest, time);
      if (minute.by() == RollUp.By.SOURCE && minute.rows().isPresent()) {
        byStretch
            .computeIfAbsent(Math.floorDiv(time, STRETCH_MICROS), _ -> new ArrayList<>())
            .add(minute);
      }
    }
    long unfinished = Math.floorDiv(latest + Minutes.MICROS, STRETCH_MICROS);
    return new RollUps(
        minutes,
        byStretch.headMap(unfinished).values().stream()
            .filter(parts -> parts.size() > 1 && parts.size() <= MOST_SEGMENTS_IN_STRETCH)
            .map(parts -> ofStretch(parts, format, reserve))
            .toList(),
        sealed);
  }

  /** Without those that were made from any other segment. */
  RollUps ofOnly(Set<Segment> segments) {
    Predicate<RollUp> stays = rollUp -> segments.containsAll(rollUp.of());
    return new RollUps(
        ofMinutes.stream().filter(stays).toList(), ofStretches.stream().filter(stays).toList());
  }

  private RollUp ofStretch(List<RollUp> parts, SegmentFormat format, LongConsumer reserve) {
    Set<Segment> segments = Set.copyOf(RollUp.segmentsOf(parts));
    return ofStretches.stream()
        .filter(known -> segments.equals(Set.copyOf(known.of())))
        .findFirst()
        .orElseGet(() -> reserved(RollUp.ofAll(parts, format), reserve));
  }

  private static RollUp reserved(RollUp made, LongConsumer reserve) {
    made.rows().ifPresent(rows -> reserve.accept(rows.bytes()));
    return made;
  }

  Stream<Segment> segments() {
    return Stream.concat(ofMinutes.stream(), ofStretches.stream())
        .flatMap(each -> each.rows().stream());
  }

  RollUps map(UnaryOperator<Segment> change) {
    return new RollUps(
        ofMinutes.stream().map(each -> each.map(change)).toList(),
        ofStretches.stream().map(each -> each.map(change)).toList());
  }

  /** Weighted rows that stand for those of some segments, and are as few as they can be. */
  List<Segment> inPlaceOf(List<Segment> segments, Grain grain, SegmentFormat format) {
    Set<Segment> left = new LinkedHashSet<>(segments);
    List<Segment> chosen = new ArrayList<>();
    List<RollUp> bestFirst = new ArrayList<>();
    for (RollUp rollUp : ofMinutes) {
      if (rollUp.by() == RollUp.By.SECOND) {
        bestFirst.add(rollUp);
      }
    }
    bestFirst.addAll(ofStretches);
    bestFirst.addAll(ofMinutes);
    for (RollUp rollUp : bestFirst) {
      if (rollUp.rows().isPresent() && left.containsAll(rollUp.of()) && grain.allows(rollUp)) {
        rollUp.of().forEach(left::remove);
        chosen.add(rollUp.rows().get());
      }
    }
    left.forEach(segment -> chosen.add(segment.weighted(format)));
    return chosen;
  }
}
