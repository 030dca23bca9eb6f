package org.muster.peer.standing;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;

/** A set of times, in milliseconds. A span includes both its ends, and is empty if they cross. */
final class Spans {
  /** Before any record or tick, yet far from overflowing. */
  static final long DAWN = Long.MIN_VALUE / 4;

  static final long DUSK = Long.MAX_VALUE / 4;

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Span(long from, long until) {}

  private final RangeSet<Long> times = TreeRangeSet.create();

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Spans of(List<Span> spans) {
    Spans all = new Spans();
    all.addAll(spans);
    return all;
  }

  @JsonValue
  List<Span> all() {
    return within(DAWN, DUSK);
  }

  List<Span> within(long from, long until) {
    return times.subRangeSet(range(from, until)).asRanges().stream()
        .map(each -> new Span(each.lowerEndpoint(), each.upperEndpoint() - 1))
        .toList();
  }

  boolean isEmpty() {
    return times.isEmpty();
  }

  void add(long from, long until) {
    times.add(range(from, until));
  }

  void addAll(List<Span> spans) {
    spans.forEach(span -> add(span.from, span.until));
  }

  void remove(long from, long until) {
    times.remove(range(from, until));
  }

  /** Returns whether it had any of them. */
  boolean removeAll(Spans others) {
    boolean hadAny = others.times.asRanges().stream().anyMatch(times::intersects);
    times.removeAll(others.times);
    return hadAny;
  }

  private static Range<Long> range(long from, long until) {
    return Range.closedOpen(from, Math.max(from, until + 1));
  }
}
