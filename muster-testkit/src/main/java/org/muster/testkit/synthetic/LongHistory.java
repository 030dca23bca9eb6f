package org.muster.testkit.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Table;
import org.muster.store.Compaction;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.database.StoreLimits;
import org.muster.store.ledger.BulkBatch;

/**
 * The week of logs that a site can have before its ordinary history. It is the site's usual traffic
 * with as many more rows as its size demands: the same attackers, scanners and strangers come and
 * go, and each sends more. The store ends up as if the site had run for that week.
 */
public final class LongHistory {
  static final Duration LENGTH = Duration.ofDays(7);

  /** The flows and the firewall rows are one batch each, and come before all others. */
  static final List<Table> BATCHES = List.of(Table.FLOWS, Table.FIREWALL);

  /** What a row takes in a plain DuckDB table, which is how a history's gigabytes are counted. */
  private static final double BYTES_PER_ROW = 32;

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long LEAST_ROWS_PER_SEGMENT = 250_000;

  /** Enough to sort an hour without spilling. */
  private static final int SORT_BYTES_PER_ROW = 220;

  private static final int MOST_THREADS = 16;

  private LongHistory() {}

  /** How many times its usual number of rows the site has in that week. */
  static double density(LogDesign design) {
    double usualRows =
        TrafficModel.MEDIAN_FLOWS_PER_WINDOW
            * (1 + TrafficModel.FIREWALL_ROWS_PER_FLOW)
            * design.scale()
            * SiteLogs.size(SiteLogs.MEDIAN_SITE)
            * LENGTH.toMillis()
            / TrafficModel.WINDOW_MILLIS;
    return rows(design, SiteLogs.MEDIAN_SITE) / usualRows;
  }

  /** Writes it into the store in this folder, which must be new, on all the machine's cores. */
  public static void write(LogDesign design, Path folder, String site) throws IOException {
    SiteLogs logs = design.site(LogDesign.siteNumber(site));
    double rows = rows(design, logs.number());
    if (Files.createDirectories(folder).toFile().getUsableSpace() < rows * BYTES_PER_ROW) {
      throw new IOException("The disk has no room for that history: lower --history-gigabytes.");
    }
    long rowsPerHour = (long) Math.ceil(rows / LENGTH.toHours());
    int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
    int megabytes = threads * (int) (256 + ((rowsPerHour * SORT_BYTES_PER_ROW) >> 20));
    StoreLimits limits = new StoreLimits(megabytes, 1, StoreLimits.DEFAULT.reservedDiskBytes());
    try (SiteStore store = SiteStore.open(folder, site, limits, logs.networks())) {
      try (Snapshot snapshot = store.pin()) {
        GeneratedRows.register(snapshot.connection(), logs);
      }
      for (Table table : BATCHES) {
        double share = table == Table.FLOWS ? 1 : TrafficModel.FIREWALL_ROWS_PER_FLOW;
        long hoursPerSegment = (long) Math.ceil(LEAST_ROWS_PER_SEGMENT / (rowsPerHour * share));
        store.appendInBulk(batch(design, table, hoursPerSegment * HOUR_MILLIS, threads));
      }
    } catch (SQLException e) {
      throw new IOException("Cannot generate the history: " + e.getMessage(), e);
    }
  }

  private static BulkBatch batch(LogDesign design, Table table, long segmentMillis, int threads) {
    long start = design.originMillis() - LENGTH.toMillis() - HOUR_MILLIS;
    long compactedUntil = design.originMillis() - Compaction.LEAST_AGE.toMillis();
    long from = Math.floorDiv(start, HOUR_MILLIS) * HOUR_MILLIS;
    List<String> parts = new ArrayList<>();
    for (; from + segmentMillis <= compactedUntil; from += segmentMillis) {
      parts.add(GeneratedRows.ofLongHistory(table, from, from + segmentMillis));
    }
    return new BulkBatch(
        table,
        parts,
        GeneratedRows.ofLongHistory(table, from, design.originMillis()),
        Hashing.sha256().hashString(design.toString(), UTF_8),
        threads);
  }

  private static double rows(LogDesign design, int site) {
    return design.longHistoryGigabytes() * 1e9 / BYTES_PER_ROW * SiteLogs.size(site);
  }
}
