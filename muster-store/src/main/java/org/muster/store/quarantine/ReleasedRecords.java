package org.muster.store.quarantine;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import org.muster.core.schema.IpAddress;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;

/**
 * Says from which held records a batch has its rows, so that its withdrawal finds them in a backup
 * that still holds them.
 */
public final class ReleasedRecords implements SideTable {
  /** SQL for what names a held record in every copy of the store. It must never change. */
  public static final String MARK =
      "(md5_number_lower(concat_ws(' ', batch, held_at, line, cause, subject, raw)) >> 1)::BIGINT";

  public static final long NO_MARK = -1;

  @Override
  public String name() {
    return "released_records";
  }

  @Override
  public String columns() {
    return "mark BIGINT, batch BIGINT, released_at BIGINT";
  }

  @Override
  public void eraseAddress(Connection connection, IpAddress address) {}

  @Override
  public void dropBefore(Connection connection, long millis) throws SQLException {
    Database.execute(connection, "DELETE FROM released_records WHERE released_at < " + millis);
  }

  public static void add(Connection connection, List<Long> marks, long batch, long nowMillis)
      throws SQLException {
    Database.execute(
        connection,
        "INSERT INTO released_records SELECT *, %d, %d FROM %s"
            .formatted(batch, nowMillis, Sql.numbers(marks)));
  }

  public static List<Long> of(Connection connection, Collection<Long> batches) throws SQLException {
    String sql = "SELECT mark FROM released_records WHERE batch IN " + Sql.numbers(batches);
    return Sql.list(connection, sql, row -> row.getLong(1));
  }

  /** Returns the batches that have released none but these. */
  public static List<Long> batchesOfOnly(Connection connection, List<Long> marks)
      throws SQLException {
    String sql =
        """
        SELECT batch FROM released_records JOIN ledger ON batch = sequence AND row_count IS NOT NULL
        GROUP BY 1 HAVING bool_and(mark IN %s)"""
            .formatted(Sql.numbers(marks));
    return Sql.list(connection, sql, row -> row.getLong(1));
  }
}
