package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpAddress;

/**
 * Turns the running totals of a flow that is reported several times into increments, so that each
 * packet counts once. It remembers the last totals of a bounded number of flows, in memory only.
 */
final class RunningTotals {
  private static final int MOST_FLOWS = 65_536;

  /** The counters of a record, in both directions. */
  record Volume(long packets, long bytes, long packetsBack, long bytesBack) {
    boolean isEmpty() {
      return packets == 0 && bytes == 0 && packetsBack == 0 && bytesBack == 0;
    }
  }

  /**
   * What the reports of one flow have in common.
   *
   * @param start the flow's start in the exporter's own terms, which do not depend on when it sends
   */
  record FlowKey(
      Exporter exporter,
      long start,
      IpAddress source,
      IpAddress destination,
      @Nullable Integer sourcePort,
      @Nullable Integer destinationPort,
      int protocol) {}

  private final Cache<FlowKey, Volume> reported =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_FLOWS).build();

  /**
   * Returns what the totals add to the flow's last report. If any has fallen, the exporter has
   * started counting again, and they all count in full.
   *
   * @param ended no further report will come, so the flow is forgotten
   */
  Volume increment(FlowKey flow, Volume totals, boolean ended) {
    Volume last = ended ? reported.asMap().remove(flow) : reported.asMap().put(flow, totals);
    if (last == null) {
      return totals;
    }
    Volume added =
        new Volume(
            totals.packets - last.packets,
            totals.bytes - last.bytes,
            totals.packetsBack - last.packetsBack,
            totals.bytesBack - last.bytesBack);
    boolean fallen =
        added.packets < 0 || added.bytes < 0 || added.packetsBack < 0 || added.bytesBack < 0;
    return fallen ? totals : added;
  }
}
