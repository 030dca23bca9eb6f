package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.TotalReport;

/**
 * Remembers where flows were stored with a sampling rate or a boot time that was only likely, so
 * that it can be reported if later messages show that it was wrong.
 */
final class Assumptions {
  private static final int MOST_KEPT = 10_000;

  /** The flows to which one rate applies. */
  private record Sampled(Exporter exporter, int port, long sampler, long input) {
    static Sampled of(Header header, DataRecord flow) {
      return new Sampled(
          header.exporter(),
          header.port(),
          flow.get(Element.SAMPLER),
          flow.get(Element.INPUT_INTERFACE));
    }
  }

  /** Port 0 stands for all those that are not known to be separate exporters. */
  private record Sender(Exporter exporter, int port) {}

  private record Dating(long bootMillis, long exportMillis) {}

  private final Cache<Sampled, Integer> borrowedRates = bounded();
  private final Cache<Sender, Dating> datings = bounded();

  /** Notes that a flow has got the rate which another port of its address announced. */
  void borrowRate(Header header, DataRecord flow, int rate) {
    borrowedRates.put(Sampled.of(header, flow), rate);
  }

  /** Throws if earlier flows like this one borrowed another rate than it is now known to have. */
  void checkRate(Header header, DataRecord flow, @Nullable Integer known) {
    Integer borrowed =
        borrowedRates.size() == 0 ? null : borrowedRates.asMap().remove(Sampled.of(header, flow));
    if (borrowed != null && !borrowed.equals(known)) {
      throw new MalformedException(
          DropReason.AMBIGUOUS,
          "an exporter's first flows were stored with the sampling rate of another at its address;"
              + " give each an observation domain of its own");
    }
  }

  /** Notes that a flow was dated though its exporter may have restarted since this boot. */
  void keepBoot(Header header, boolean separate, long bootMillis) {
    datings.put(sender(header, separate), new Dating(bootMillis, header.exportMillis()));
  }

  /** Returns whether flows that were sent after a newly stated boot were dated without it. */
  boolean wasBootMissed(Header header, boolean separate, long statedMillis) {
    Dating last = datings.asMap().remove(sender(header, separate));
    return last != null
        && Math.abs(last.bootMillis() - statedMillis) > 2 * TotalReport.JITTER_MILLIS
        && last.exportMillis() > statedMillis + TotalReport.JITTER_MILLIS;
  }

  private static Sender sender(Header header, boolean separate) {
    return new Sender(header.exporter(), separate ? header.port() : 0);
  }

  private static <K, V> Cache<K, V> bounded() {
    return CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_KEPT).build();
  }
}
