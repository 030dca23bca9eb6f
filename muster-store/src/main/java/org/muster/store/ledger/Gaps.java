package org.muster.store.ledger;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Schema;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.Origin;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.reading.Head;

/** The stored {@link Gap}s. */
public final class Gaps implements SideTable {
  /** Sources report a lasting loss about once a second, and that is shown as one gap. */
  public static final long JOINED_WITHIN_MILLIS = 2_000;

  public static final long CLOCKS_AGREE_MILLIS = 60_000;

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
  public static void endStopsAt(Connection connection, long nowMillis) throws SQLException {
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
  public static Set<Gap> of(Connection connection, Origin origin) throws SQLException {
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

  public static void add(DuckDBConnection connection, long batch, Origin origin, List<Gap> gaps)
      throws SQLException {
    List<Gap> separate = new ArrayList<>();
    for (Gap gap : gaps) {
      if (!extendDoubt(connection, origin, gap)) {
        separate.add(gap);
      }
    }
    try (DuckDBAppender appender = connection.createAppender("gaps")) {
      for (Gap gap : separate) {
        appender
            .beginRow()
            .append(batch)
            .append(origin.source())
            .append(tableName(gap))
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
   * Widens the source's stored doubt that this one continues, and returns false if there is none. A
   * doubt that lasts for a week then takes one row, and not one for each second. The wider span is
   * about several batches, so it gets the number -1 and is withdrawn with none of them.
   */
  private static boolean extendDoubt(Connection connection, Origin origin, Gap gap)
      throws SQLException {
    if (!gap.cause().isDoubt() || gap.records() != null || origin.importId() != null) {
      return false;
    }
    String sql =
        """
        UPDATE gaps SET batch = -1, from_millis = least(from_millis, $1), to_millis = greatest(to_millis, $2)
        WHERE to_millis >= $1 - %d AND from_millis <= $2 + %<d AND records IS NULL
          AND cause = $3 AND source = $4 AND table_name IS NOT DISTINCT FROM $5"""
            .formatted(JOINED_WITHIN_MILLIS);
    return Sql.update(
            connection,
            sql,
            gap.fromMillis(),
            gap.toMillis(),
            gap.cause().name(),
            origin.source(),
            tableName(gap))
        > 0;
  }

  private static @Nullable String tableName(Gap gap) {
    Table table = gap.table();
    return table == null ? null : Schema.name(table);
  }

  /** SQL for the table, span, cause and count of each of a snapshot's stored gaps. */
  public static String endingFrom(long millis, Head snapshot) {
    return """
        (SELECT table_name, from_millis, to_millis, cause, records FROM gaps
          WHERE batch <= %1$d AND to_millis >= %3$d AND coalesce(records, 0) >= 0
        EXCEPT ALL SELECT table_name, from_millis, to_millis, cause, if(records = %2$d, 1, NULL) FROM gaps
          WHERE batch <= %1$d AND to_millis >= %3$d AND records < 0)"""
        .formatted(snapshot.sequence(), Gap.FILLED, millis);
  }
}
