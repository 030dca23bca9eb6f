package org.muster.ingest.progress;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;

/**
 * Hashes by which rows are compared. They leave out what an option, the site's networks or the
 * release may have decided. Stored progress depends on them, so they must never change.
 */
public final class RowKey {
  private RowKey() {}

  public static long of(Row row) {
    return mix(apartFromTime(row), Trail.timeOf(row));
  }

  static long apartFromTime(Row row) {
    return switch (row) {
      case Flow flow ->
          mix(
              ofEnds(flow),
              flow.protocol(),
              number(flow.durationMillis()),
              flow.packets(),
              flow.bytes(),
              number(flow.tcpFlags()));
      case FirewallEvent event ->
          mix(
              between(event.source(), event.destination()),
              number(event.sourcePort()),
              number(event.destinationPort()),
              event.protocol(),
              event.rule() == null ? 0 : event.rule().hashCode());
      case BlockedNetwork _ -> 0;
    };
  }

  /** Returns the row, and its reverse if that has the same key. Only their ends are meant. */
  static Stream<Row> bothWays(Row row) {
    return row instanceof Flow flow && mayBeReversed(flow)
        ? flow.withReply(1, 1, null).stream().map(Row.class::cast)
        : Stream.of(row);
  }

  /**
   * An ASA's teardown counts no packets, and its source depends on whether the reader has seen the
   * message that built the connection.
   */
  private static boolean mayBeReversed(Flow flow) {
    return flow.packets() == 0;
  }

  private static long ofEnds(Flow flow) {
    long from = ofEnd(flow.source(), flow.sourcePort());
    long to = ofEnd(flow.destination(), flow.destinationPort());
    return mayBeReversed(flow) ? from + to : mix(from, to);
  }

  private static long ofEnd(IpAddress address, @Nullable Integer port) {
    return mix(address.family(), address.high(), address.low(), number(port));
  }

  private static long between(IpAddress from, IpAddress to) {
    return mix(from.family(), from.high(), from.low(), to.family(), to.high(), to.low());
  }

  private static long number(@Nullable Integer value) {
    return value == null ? -1 : value;
  }

  /** Takes each value in with the finalizer of SplitMix64. */
  private static long mix(long... values) {
    long hash = 0;
    for (long value : values) {
      hash += value + 0x9e3779b97f4a7c15L;
      hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
      hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
      hash ^= hash >>> 31;
    }
    return hash;
  }
}
