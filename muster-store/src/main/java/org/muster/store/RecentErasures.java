package org.muster.store;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.store.WithdrawalMessages.SavedWithdrawal;

/**
 * Keeps an erased address's earlier traffic from a collector, whose memory or exporters still have
 * it.
 */
public final class RecentErasures {
  private final Map<IpAddress, Long> erasedAtMillis = new ConcurrentHashMap<>();

  void note(SavedWithdrawal committed) {
    if (!committed.getAddress().isEmpty()) {
      erasedAtMillis.put(
          IpAddress.of(committed.getAddress().toByteArray()), committed.getClockMillis());
    }
  }

  /** Leaves out the records that are dated before their address's erasure. For a transaction. */
  public LogBatch applyTo(LogBatch batch) {
    return erasedAtMillis.isEmpty() ? batch : batch.without(this::reach);
  }

  public boolean reach(Row row) {
    return switch (row) {
      case Flow flow -> flow.timeMillis() <= erasedAt(flow.source(), flow.destination());
      case FirewallEvent event ->
          event.timeMillis() <= erasedAt(event.source(), event.destination());
      case BlockedNetwork _ -> false;
    };
  }

  private long erasedAt(IpAddress one, IpAddress other) {
    return Math.max(
        erasedAtMillis.getOrDefault(one, Head.NEVER),
        erasedAtMillis.getOrDefault(other, Head.NEVER));
  }
}
