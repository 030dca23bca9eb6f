package org.muster.ingest.sources;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Judges each shipper's records, so that a sound shipper does not hide one that fails. */
final class ShipperYields {
  private record Counts(long rows, long skipped, long malformed) {
    Counts plus(Counts more) {
      return new Counts(rows + more.rows, skipped + more.skipped, malformed + more.malformed);
    }

    boolean arePoor() {
      return malformed > rows || (rows == 0 && skipped > 0);
    }
  }

  private final Map<String, Counts> byShipper;

  /**
   * @param memory a shipper that has been silent for so long is forgotten
   */
  ShipperYields(Ticker ticker, Duration memory) {
    byShipper =
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .expireAfterWrite(memory)
            .<String, Counts>build()
            .asMap();
  }

  /** A sound batch ends a shipper's trouble, as when its URL has been corrected. */
  void note(String shipper, long rows, long skipped, long malformed) {
    byShipper.merge(
        shipper,
        new Counts(rows, skipped, malformed),
        (before, batch) -> before.arePoor() && rows > malformed ? batch : before.plus(batch));
  }

  Optional<String> trouble() {
    return byShipper.entrySet().stream()
        .filter(each -> each.getValue().arePoor())
        .map(Map.Entry::getKey)
        .sorted()
        .findFirst()
        .map(
            name ->
                "few or none of the records from the token %s give a row, so check their format"
                    .formatted(name));
  }
}
