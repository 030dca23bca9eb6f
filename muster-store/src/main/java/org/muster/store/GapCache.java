package org.muster.store;

import com.google.common.collect.ImmutableList;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.schema.Schema;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.database.Sql;
import org.muster.store.ledger.Gaps;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.reading.Head;

/**
 * Keeps a store's gaps in memory, with its held records as gaps too. Every question needs them, so
 * they are read once for each change, however many questions follow. Thread-safe.
 */
final class GapCache {
  /** More are joined with their neighbours in time, which only ever widens a gap. */
  static final int MOST_KEPT = 4_096;

  /** The steps in which they are joined, until they are few enough. */
  private static final ImmutableList<Duration> GRAINS =
      ImmutableList.of(
          Duration.ofMillis(1),
          Duration.ofSeconds(1),
          Duration.ofSeconds(10),
          Duration.ofMinutes(5),
          Duration.ofDays(1),
          Duration.ofMillis(Long.MAX_VALUE));

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** The gaps of all snapshots from one batch until the next change. */
  private static final class Version {
    private final long firstSequence;
    private long fromMillis = Long.MAX_VALUE;
    private List<Gap> gaps = List.of();

    Version(long firstSequence) {
      this.firstSequence = firstSequence;
    }

    synchronized List<Gap> endingFrom(long millis, Snapshot snapshot) throws SQLException {
      if (millis < fromMillis) {
        // Windows move with the clock, and the next one should find its gaps here too.
        long hour = Math.floorDiv(millis, HOUR_MILLIS) * HOUR_MILLIS;
        List<Gap> found = new ArrayList<>();
        snapshot.read(_ -> found.addAll(read(snapshot.connection(), snapshot.head(), hour)));
        gaps = found;
        fromMillis = hour;
      }
      return gaps;
    }
  }

  private volatile Version current;

  GapCache(long sequence) {
    current = new Version(sequence);
  }

  /** Call it once the change is committed, and before its head is published. */
  void changedAt(long sequence) {
    current = new Version(sequence);
  }

  /** Returns a snapshot's gaps that end at a time or later, and perhaps some earlier ones. */
  List<Gap> endingFrom(long millis, Snapshot snapshot) throws SQLException {
    Version version = current;
    long sequence = snapshot.head().sequence();
    return (sequence >= version.firstSequence ? version : new Version(sequence))
        .endingFrom(millis, snapshot);
  }

  private static List<Gap> read(Connection connection, Head snapshot, long fromMillis)
      throws SQLException {
    String all = Gaps.endingFrom(fromMillis, snapshot);
    if (snapshot.heldRecords() > 0) {
      all += " UNION ALL " + HeldArea.asGaps(snapshot);
    }
    List<Gap> gaps = List.of();
    for (Duration grain :
        GRAINS.subList(snapshot.heldRecords() > MOST_KEPT ? 1 : 0, GRAINS.size())) {
      String sql =
          """
          SELECT table_name, min(from_millis), max(to_millis), cause,
            if(count(records) = count(*), try_cast(sum(records) AS BIGINT), NULL) AS lost
          FROM (%s) WHERE to_millis >= %d
          GROUP BY table_name, cause, from_millis // %d, to_millis // %<d LIMIT %d"""
              .formatted(all, fromMillis, grain.toMillis(), MOST_KEPT + 1);
      gaps = Sql.list(connection, sql, GapCache::gapOf);
      if (gaps.size() <= MOST_KEPT) {
        break;
      }
    }
    return gaps;
  }

  private static Gap gapOf(ResultSet row) throws SQLException {
    String table = row.getString(1);
    return new Gap(
        table == null ? null : Schema.find(table).orElseThrow(),
        row.getLong(2),
        row.getLong(3),
        GapCause.valueOf(row.getString(4)),
        Sql.nullableLong(row, "lost"));
  }
}
