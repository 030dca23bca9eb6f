package org.muster.engine;

import com.google.common.base.Suppliers;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Table;
import org.muster.core.query.Cautions;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.schema.Timestamps;
import org.muster.engine.duckdb.sql.ScanPeriods;
import org.muster.store.Period;
import org.muster.store.Snapshot;
import org.muster.store.TableReader;

/** What a site says of its snapshot, as far as that concerns the times which one query reads. */
final class ManifestLine {
  private ManifestLine() {}

  static CoveredSite of(Snapshot snapshot, Query query) throws SQLException {
    Supplier<Map<Table, Period>> read = Suppliers.memoize(() -> ScanPeriods.of(query.getPlan()));
    CoveredSite.Builder line = snapshot.covered(read).toBuilder();
    Cautions cautions = query.getCautions();
    if (cautions.hasFromMillis()) {
      Period window =
          new Period(micros(cautions.getFromMillis()), micros(cautions.getUntilMillis()));
      line.setSilence(snapshot.silenceIn(window, read));
      if (query.getTerms().hasEarlierTicks()) {
        snapshot.read(
            reader -> lateRecords(reader, query, read.get()).ifPresent(line::setLateRecords));
      }
    }
    return line.build();
  }

  /** It is in whole seconds, so that it shows no record's exact time. */
  private static Optional<CoveredSite.LateRecords> lateRecords(
      TableReader reader, Query query, Map<Table, Period> windows) throws SQLException {
    Terms.EarlierTicks earlier = query.getTerms().getEarlierTicks();
    // The query has been under way for less than its deadline. No two clocks are compared.
    long since =
        System.currentTimeMillis()
            - earlier.getLatestAgeMillis()
            - query.getTerms().getDeadlineMillis();
    long asOf = micros(query.getAsOfMillis());
    List<Period> ticks = new ArrayList<>();
    for (Map.Entry<Table, Period> scan : windows.entrySet()) {
      Period window = scan.getValue();
      long oldestAge = asOf - window.fromMicros();
      long youngestAge = Math.max(0, asOf - window.untilMicros());
      Period past =
          new Period(micros(earlier.getFirstAsOfMillis()) - oldestAge, window.fromMicros());
      if (scan.getKey() != Table.BLOCKLIST) {
        reader
            .timesStoredSince(scan.getKey(), past, since)
            .map(
                late -> new Period(late.fromMicros() + youngestAge, late.untilMicros() + oldestAge))
            .ifPresent(ticks::add);
      }
    }
    return ticks.stream()
        .reduce(Period::span)
        .map(
            all ->
                CoveredSite.LateRecords.newBuilder()
                    .setFromMillis(1000 * (all.fromMicros() / 1_000_000 + 1))
                    .setToMillis(1000 * (all.untilMicros() / 1_000_000))
                    .build());
  }

  private static long micros(long millis) {
    return 1000 * Math.clamp(millis, Timestamps.MIN_MILLIS, Timestamps.MAX_MILLIS);
  }
}
