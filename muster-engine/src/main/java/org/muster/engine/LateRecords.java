package org.muster.engine;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Query;
import org.muster.core.schema.Timestamps;
import org.muster.engine.duckdb.sql.ScanPeriods;
import org.muster.store.Snapshot;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;

/**
 * Tells a standing question the times of what this site has stored since an earlier tick.
 * Thread-safe.
 */
final class LateRecords {
  private static final int MOST_TICKS = 5_000;

  /** The last batch that each of the latest ticks has read. */
  private final Map<Long, Long> batches =
      CacheBuilder.newBuilder().maximumSize(MOST_TICKS).<Long, Long>build().asMap();

  List<CoveredSite.Gap> of(Snapshot snapshot, Query tick) throws SQLException {
    long last = snapshot.head().sequence();
    batches.merge(key(tick, tick.getAsOfMillis()), last, Math::min);
    Long read = batches.get(key(tick, tick.getEarlierTickMillis()));
    List<CoveredSite.Gap> spans = new ArrayList<>();
    if (read == null || read < last) {
      snapshot.read(
          reader ->
              spans.addAll(after(read == null ? readByEarlier(tick, reader) : read, reader, tick)));
    }
    return spans;
  }

  /** The number alone would not do, since a store that was restored gives out numbers again. */
  private static long readByEarlier(Query tick, TableReader reader) throws SQLException {
    long byClock = reader.batchBefore(startOfEarlier(tick));
    return tick.hasEarlierBatch() ? Math.min(byClock, tick.getEarlierBatch()) : byClock;
  }

  /** By this site's clock. The query has been under way for less than its deadline. */
  private static long startOfEarlier(Query tick) {
    long age = tick.getIssuedAtMillis() - tick.getEarlierTickMillis();
    return System.currentTimeMillis() - age - tick.getTerms().getDeadlineMillis();
  }

  private static List<CoveredSite.Gap> after(long batch, TableReader reader, Query tick)
      throws SQLException {
    long asOf = micros(tick.getAsOfMillis());
    long start = Math.min(asOf, micros(tick.getCautions().getFromMillis()));
    // Old logs that are imported beside a live feed say nothing about the times between the two.
    long old = start - Period.HOUR_MICROS;
    List<CoveredSite.Gap> spans = new ArrayList<>();
    for (Table table : ScanPeriods.of(tick.getPlan()).keySet()) {
      if (table != Table.BLOCKLIST) {
        for (Period part : List.of(new Period(Long.MIN_VALUE, old), new Period(old, asOf))) {
          reader
              .timesStoredAfter(batch, table, part)
              .map(
                  times ->
                      inWholeSeconds(
                          new Period(times.fromMicros(), times.untilMicros() + asOf - start)))
              .ifPresent(spans::add);
        }
      }
    }
    return spans;
  }

  /** It shows no record's exact time. */
  private static CoveredSite.Gap inWholeSeconds(Period span) {
    return CoveredSite.Gap.newBuilder()
        .setCause("not_stored")
        .setFromMillis(1000 * Math.floorDiv(span.fromMicros(), 1_000_000))
        .setToMillis(
            Math.min(Timestamps.MAX_MILLIS, 1000 * Math.ceilDiv(span.untilMicros(), 1_000_000)))
        .build();
  }

  private static long key(Query tick, long asOfMillis) {
    return Hashing.sha256()
        .hashUnencodedChars(tick.getAskingSite() + " " + asOfMillis + " " + tick.getAnalyst())
        .asLong();
  }

  private static long micros(long millis) {
    return 1000 * Math.clamp(millis, Timestamps.MIN_MILLIS, Timestamps.MAX_MILLIS);
  }
}
