package org.muster.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Schema;

/** The stored {@link Gap}s. */
final class Gaps implements SideTable {
  /** Sources report a lasting loss about once a second, and that is shown as one gap. */
  private static final long JOINED_WITHIN_MILLIS = 2_000;

  /**
   * More would swell the manifest of a large pact, so each cause then gets one that spans its own.
   */
  private static final int MOST_SHOWN_APART = 4;

  static final long CLOCKS_AGREE_MILLIS = 60_000;

  @Override
  public String name() {
    return "gaps";
  }

  @Override
  public String columns() {
    return "batch BIGINT, source TEXT, table_name TEXT, from_millis BIGINT, to_millis BIGINT, cause TEXT, records BIGINT";
  }

  @Override
  public void eraseAddress(Connection connection, IpAddress address) {
    // A gap holds nothing of any record.
  }

  @Override
  public void dropBefore(Connection connection, long millis) throws SQLException {
    Database.execute(connection, "DELETE FROM gaps WHERE to_millis < " + millis);
  }

  /** Ends the gaps of stops that reach past the present because their batches' clock did. */
  static void endStopsAt(Connection connection, long nowMillis) throws SQLException {
    Database.execute(
        connection,
        """
        UPDATE gaps SET to_millis = %d, from_millis = least(from_millis,
          (SELECT coalesce(max(committed_at), %<d) FROM ledger WHERE sequence < batch AND committed_at <= %<d))
        FROM ledger WHERE sequence = batch AND cause = '%s'
          AND least(to_millis, committed_at) > %1$d + %d AND to_millis <= committed_at + %<d"""
            .formatted(nowMillis, GapCause.NOT_LISTENING, CLOCKS_AGREE_MILLIS));
  }

  /** Those of a source that name no table. */
  static Set<Gap> of(Connection connection, Origin origin) throws SQLException {
    return new HashSet<>(
        Sql.list(
            connection,
            "SELECT from_millis, to_millis, cause, records FROM gaps WHERE source = ? AND table_name IS NULL",
            row ->
                new Gap(
                    null,
                    row.getLong(1),
                    row.getLong(2),
                    GapCause.valueOf(row.getString(3)),
                    Sql.nullableLong(row, "records")),
            origin.source()));
  }

  static void add(DuckDBConnection connection, long batch, Origin origin, List<Gap> gaps)
      throws SQLException {
    try (DuckDBAppender appender = connection.createAppender("gaps")) {
      for (Gap gap : gaps) {
        Table table = gap.table();
        appender
            .beginRow()
            .append(batch)
            .append(origin.source())
            .append(table == null ? null : Schema.name(table))
            .append(gap.fromMillis())
            .append(gap.toMillis())
            .append(gap.cause().name())
            .append(gap.records())
            .endRow();
      }
      appender.flush();
    }
  }

  /**
   * A snapshot's gaps and held records that touch what a question reads of each table, with the
   * earliest first.
   *
   * @param unstored shown without their counts, since the snapshot may have some of them too
   */
  static List<CoveredSite.Gap> touching(
      Connection connection, Head snapshot, List<Gap> unstored, Map<Table, Period> windows)
      throws SQLException {
    List<String> all = new ArrayList<>();
    all.add(
        """
        (SELECT table_name, from_millis, to_millis, cause, records FROM gaps
          WHERE batch <= %1$d AND records IS DISTINCT FROM %2$d
        EXCEPT ALL SELECT table_name, from_millis, to_millis, cause, 1 FROM gaps
          WHERE batch <= %1$d AND records = %2$d)"""
            .formatted(snapshot.sequence(), Gap.FILLED));
    if (snapshot.heldRecords() > 0) {
      all.add(HeldArea.asGaps(snapshot));
    }
    for (Gap gap : unstored) {
      Table table = gap.table();
      all.add(
          "SELECT %s, %d, %d, '%s', NULL"
              .formatted(
                  table == null ? "NULL" : "'" + Schema.name(table) + "'",
                  gap.fromMillis(),
                  gap.toMillis(),
                  gap.cause()));
    }
    List<String> tests = new ArrayList<>();
    windows.forEach(
        (table, window) ->
            tests.add(
                "coalesce(table_name = '%s', %b) AND to_millis * 1000 >= %d AND from_millis * 1000 < %d"
                    .formatted(
                        Schema.name(table),
                        Schema.definition(table).isLog(),
                        window.fromMicros(),
                        window.untilMicros())));
    String sql =
        """
        WITH starts AS (
          SELECT *, coalesce(from_millis > %d + max(to_millis) OVER (PARTITION BY cause
            ORDER BY from_millis ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), true) AS is_new
          FROM (%s) WHERE %s),
        runs AS (
          SELECT *, if(count_if(is_new) OVER () > %d, 0,
            count_if(is_new) OVER (PARTITION BY cause ORDER BY from_millis)) AS run
          FROM starts)
        SELECT min(from_millis), max(to_millis), lower(cause),
          if(count(records) = count(*), try_cast(sum(records) AS BIGINT), NULL) AS lost
        FROM runs GROUP BY cause, run ORDER BY 1, 3"""
            .formatted(
                JOINED_WITHIN_MILLIS,
                String.join(" UNION ALL ", all),
                String.join(" OR ", tests),
                MOST_SHOWN_APART);
    return Sql.list(
        connection,
        sql,
        row -> {
          CoveredSite.Gap.Builder gap =
              CoveredSite.Gap.newBuilder()
                  .setFromMillis(row.getLong(1))
                  .setToMillis(row.getLong(2))
                  .setCause(row.getString(3));
          Optional.ofNullable(Sql.nullableLong(row, "lost"))
              .filter(lost -> lost >= 0)
              .ifPresent(gap::setRecords);
          return gap.build();
        });
  }
}
