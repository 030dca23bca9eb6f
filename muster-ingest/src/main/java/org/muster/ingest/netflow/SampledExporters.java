package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.collect.Maps;
import org.muster.core.plan.Table;
import org.muster.ingest.RecordSink;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Remembers which exporters have announced a sampling rate, since their flows without one are in
 * doubt. The rate itself is not carried over, because it may have changed meanwhile.
 */
final class SampledExporters {
  private final Cache<Long, Boolean> isSampled = Numbering.bounded();

  /** When each other exporter's flows were sent. They come into doubt if it announces a rate. */
  private final Cache<Long, Gap> withoutRate = Numbering.bounded();

  private final RecordSink sink;
  private long changes;

  SampledExporters(RecordSink sink) {
    this.sink = sink;
  }

  void announced(Header header, int rate) {
    long exporter = header.exporter().fingerprint();
    if (rate == 1 || Boolean.TRUE.equals(isSampled.asMap().put(exporter, true))) {
      return;
    }
    changes++;
    sink.sampled(exporter);
    Gap earlier = withoutRate.asMap().remove(exporter);
    if (earlier != null) {
      sink.missing(earlier.and(at(header.exportMillis())).reachingBack(Gap.LONGEST_LAG.toMillis()));
    }
  }

  /** Notes that flows are stored without a rate, and returns whether that is in doubt. */
  boolean doubtsLackOfRate(Header header) {
    long exporter = header.exporter().fingerprint();
    if (isSampled.asMap().computeIfAbsent(exporter, sink::wasSampled)) {
      return true;
    }
    sink.withoutRate(exporter);
    changes += withoutRate.getIfPresent(exporter) == null ? 1 : 0;
    withoutRate.asMap().merge(exporter, at(header.exportMillis()), Gap::and);
    return false;
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    saved.addAllSampled(Maps.filterValues(isSampled.asMap(), sampled -> sampled).keySet());
    saved.putAllWithoutRateSince(Maps.transformValues(withoutRate.asMap(), Gap::fromMillis));
  }

  void restore(SavedTemplates saved) {
    saved.getSampledList().forEach(exporter -> isSampled.put(exporter, true));
    withoutRate.putAll(Maps.transformValues(saved.getWithoutRateSinceMap(), SampledExporters::at));
  }

  private static Gap at(long millis) {
    return new Gap(Table.FLOWS, millis, millis, GapCause.ASSUMED_RATE, null);
  }
}
