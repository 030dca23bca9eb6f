package org.muster.ingest.totals;

import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.store.TotalsTable;

/**
 * Remembers the exporters that have reported a flow again with a moved start, or unchanged and with
 * no start. Only long flows show that, and a short flow's next report then looks like a new flow.
 */
final class VagueExporters {
  private static final Duration KEPT_FOR = Duration.ofDays(7);
  private static final Duration RENEWED_AFTER = Duration.ofHours(1);

  /** When the habit was last shown, by its bucket. It is kept like a flow that adds nothing. */
  private final Map<Long, Long> shownAt = new HashMap<>();

  private final List<TotalsTable.Entry> added = new ArrayList<>();

  VagueExporters(TotalsTable table, List<Report> reports) throws SQLException {
    table
        .sums(reports.stream().map(VagueExporters::bucketOf).distinct().toList(), 1)
        .forEach(stored -> shownAt.put(stored.bucket(), stored.lastMoment()));
  }

  boolean haveSent(Report report) {
    return shownAt.containsKey(bucketOf(report));
  }

  int count() {
    return shownAt.size();
  }

  void addSenderOf(Report report) {
    long bucket = bucketOf(report);
    long sent = report.getExportMillis();
    if (!haveSent(report) || sent - shownAt.getOrDefault(bucket, sent) > RENEWED_AFTER.toMillis()) {
      shownAt.put(bucket, sent);
      added.add(
          new TotalsTable.Entry(
              new TotalsTable.Key(report.getExporter(), bucket, bucket + sent, bucket + sent),
              new TotalsTable.Rank(0, sent),
              sent,
              KEPT_FOR,
              Volume.NONE.toList(),
              ByteString.EMPTY));
    }
  }

  List<TotalsTable.Entry> newEntries() {
    return added;
  }

  /** The exporter's own bucket has its files. */
  private static long bucketOf(Report report) {
    return report.getExporter() + (report.hasOwnStart() ? 1 : 2);
  }
}
