package org.muster.ingest.totals;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;

/** The counters of a record, in both directions. Each operation takes them one by one. */
public record Volume(long packets, long bytes, long packetsBack, long bytesBack) {
  public static final Volume NONE = new Volume(0, 0, 0, 0);

  /** The reverse of {@link #toList}. An empty list gives zeros. */
  public static Volume of(List<Long> counters) {
    return counters.isEmpty()
        ? NONE
        : new Volume(counters.get(0), counters.get(1), counters.get(2), counters.get(3));
  }

  public List<Long> toList() {
    return List.of(packets, bytes, packetsBack, bytesBack);
  }

  public boolean isEmpty() {
    return (packets | bytes | packetsBack | bytesBack) == 0;
  }

  /**
   * Returns the flow with these counts, and its reply if anything came back. A side that sent
   * nothing has no row, unless it is known to have begun.
   */
  public List<Flow> rowsOf(Flow flow, @Nullable Integer tcpFlagsBack) {
    List<Flow> both =
        flow.withCounts(packets, bytes).withReply(packetsBack, bytesBack, tcpFlagsBack);
    return (packets | bytes) == 0 && !Boolean.FALSE.equals(flow.reply())
        ? List.of(both.getLast())
        : both;
  }

  Volume plus(Volume other) {
    return combine(other, LongMath::saturatedAdd);
  }

  /** Subtracts, but not below zero. */
  Volume beyond(Volume other) {
    return combine(other, (mine, theirs) -> Math.max(0, mine - theirs));
  }

  Volume min(Volume other) {
    return combine(other, Math::min);
  }

  Volume max(Volume other) {
    return combine(other, Math::max);
  }

  /** Returns whether any counter is above the other's. */
  boolean exceeds(Volume other) {
    return packets > other.packets
        || bytes > other.bytes
        || packetsBack > other.packetsBack
        || bytesBack > other.bytesBack;
  }

  /** Returns a number that rises whenever any counter does. */
  long size() {
    return LongMath.saturatedAdd(
        LongMath.saturatedAdd(packets, bytes), LongMath.saturatedAdd(packetsBack, bytesBack));
  }

  private Volume combine(Volume other, LongBinaryOperator operator) {
    return new Volume(
        operator.applyAsLong(packets, other.packets),
        operator.applyAsLong(bytes, other.bytes),
        operator.applyAsLong(packetsBack, other.packetsBack),
        operator.applyAsLong(bytesBack, other.bytesBack));
  }
}
