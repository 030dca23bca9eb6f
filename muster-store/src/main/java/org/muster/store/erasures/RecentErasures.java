package org.muster.store.erasures;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Row;
import org.muster.store.reading.Head;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;

/**
 * Keeps an erased address's earlier traffic from a collector, whose memory or exporters still have
 * it.
 */
public final class RecentErasures {
  /** The wall clock may lose so much against the monotonic one without having been set. */
  private static final long DRIFT_MILLIS = 1_000;

  private record Erasure(long clockMillis, long notedNanos) {
    /** If the clock has been set back since, only the latest possible time is known. */
    long until(boolean surely) {
      long noted = System.currentTimeMillis() - (System.nanoTime() - notedNanos) / 1_000_000;
      if (clockMillis <= noted + DRIFT_MILLIS) {
        return clockMillis;
      }
      return surely ? Head.NEVER : noted;
    }
  }

  private final Map<IpAddress, Erasure> erasures = new ConcurrentHashMap<>();

  public void note(SavedWithdrawal committed) {
    if (!committed.getAddress().isEmpty()) {
      IpAddress address = IpAddress.of(committed.getAddress().toByteArray());
      Erasure erasure = new Erasure(committed.getClockMillis(), System.nanoTime());
      erasures.put(address, erasure);
      // The other form has no erasure of its own unless a stored row had it.
      address.otherForm().ifPresent(other -> erasures.put(other, erasure));
    }
  }

  /** Whether a row is dated before the erasure of one of its addresses. */
  public boolean include(Row row) {
    return reach(row, true);
  }

  /** The same, by a clock that may have been set back since. */
  public boolean mayInclude(Row row) {
    return reach(row, false);
  }

  private boolean reach(Row row, boolean surely) {
    return !erasures.isEmpty()
        && row instanceof LogRow log
        && reach(log.timeMillis(), surely, log.source(), log.destination());
  }

  private boolean reach(long millis, boolean surely, IpAddress... ends) {
    for (IpAddress end : ends) {
      Erasure erasure = erasures.get(end);
      if (erasure != null && millis <= erasure.until(surely)) {
        return true;
      }
    }
    return false;
  }
}
