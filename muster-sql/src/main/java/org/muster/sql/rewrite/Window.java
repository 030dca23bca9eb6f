package org.muster.sql.rewrite;

import java.util.List;

/**
 * The times that a query reads, as a function of {@code now()}. If it has several windows, this is
 * the latest. All times are in milliseconds, and both ends are included.
 */
public record Window(List<Edge> starts, List<Edge> ends) {
  /**
   * A bound that moves on by {@code period} at a time, which is 1 if it slides.
   *
   * @param movesAt one instant at which it does so
   * @param value what it is then
   */
  public record Edge(long movesAt, long value, long period) {
    long at(long asOf) {
      return value + Math.floorDiv(asOf - movesAt, period) * period;
    }

    long lastReaching(long time) {
      return movesAt + (Math.floorDiv(time - value, period) + 1) * period - 1;
    }
  }

  public long first(long asOf) {
    return starts.stream().mapToLong(edge -> edge.at(asOf)).max().orElseThrow();
  }

  public long last(long asOf) {
    return endAfter(first(asOf), asOf);
  }

  private long endAfter(long first, long asOf) {
    return ends.stream()
        .map(edge -> edge.at(asOf))
        .filter(end -> end >= first)
        .reduce(asOf, Math::min);
  }

  /** Whether it always reaches up to {@code now()}. */
  boolean endsNow() {
    return ends.stream().allMatch(edge -> edge.value >= edge.movesAt + edge.period - 2);
  }

  /** The last instant whose window begins no later than this time. */
  public long lastReaching(long time) {
    return starts.stream().mapToLong(edge -> edge.lastReaching(time)).min().orElseThrow();
  }

  /**
   * The last instant whose window may have a record, given when that would leave if the window
   * stayed as long as it is at {@code asOf}. One that begins at a whole hour grows.
   */
  public long lastHolding(long leavesAt, long asOf) {
    return starts.stream()
        .mapToLong(edge -> edge.lastReaching(leavesAt - (asOf - edge.at(asOf))))
        .reduce(leavesAt, Math::max);
  }

  /**
   * The longest interval at which the query can be asked again and again, and leave nothing out.
   */
  public long stride() {
    return starts.stream()
        .mapToLong(
            edge -> Math.max(edge.period, endAfter(edge.value, edge.movesAt) + 1 - edge.value))
        .min()
        .orElseThrow();
  }
}
