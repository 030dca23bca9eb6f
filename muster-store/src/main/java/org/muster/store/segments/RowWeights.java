package org.muster.store.segments;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.store.database.Sql;

/**
 * The bytes that each of a table's rows takes in the database's file, as of the last checkpoint.
 * Rows compress very unevenly, so each of DuckDB's row groups is weighed by its own blocks. A row
 * that is in no block yet weighs nothing.
 */
public final class RowWeights {
  /** A row group has up to 60 times as many. */
  private static final int ROWS_OF_A_RUN = 2_048;

  private record Group(long rows, long storedRows, double bytes) {}

  private final Connection connection;
  private final String table;

  /** For each run of rows, in the order of their IDs. */
  private final List<Double> runs = new ArrayList<>();

  public RowWeights(Connection connection, String table) throws SQLException {
    this.connection = connection;
    this.table = table;
    long first = 0;
    for (Group group : groups()) {
      // A run that two groups share goes by the first.
      while ((long) runs.size() * ROWS_OF_A_RUN < first + group.rows()) {
        long stored = first + group.storedRows() - (long) runs.size() * ROWS_OF_A_RUN;
        runs.add(stored > 0 ? group.bytes() / group.storedRows() * shareOfRun(stored, group) : 0);
      }
      first += group.rows();
    }
  }

  private static double shareOfRun(long storedRowsLeft, Group group) {
    long rowsLeft = storedRowsLeft + group.rows() - group.storedRows();
    return (double) Math.min(storedRowsLeft, ROWS_OF_A_RUN) / Math.min(rowsLeft, ROWS_OF_A_RUN);
  }

  /** Small columns of several groups may share a block. */
  private List<Group> groups() throws SQLException {
    String sql =
        """
        WITH parts AS (FROM pragma_storage_info('%s')),
        blocks AS (
          SELECT row_group_id, 1 / count(*) OVER (PARTITION BY block) AS share
          FROM (SELECT row_group_id, unnest(list_append(additional_block_ids, block_id)) AS block
            FROM parts WHERE persistent)
          WHERE block >= 0),
        sizes AS (SELECT row_group_id, sum(share) AS blocks FROM blocks GROUP BY 1),
        counts AS (
          SELECT row_group_id, sum(count)::BIGINT AS rows, sum(if(persistent, count, 0))::BIGINT AS stored
          FROM parts WHERE column_path = '[0]' GROUP BY 1)
        SELECT rows, stored, coalesce(blocks, 0) * (SELECT block_size FROM pragma_database_size())
        FROM counts LEFT JOIN sizes USING (row_group_id) ORDER BY row_group_id"""
            .formatted(table);
    return Sql.list(
        connection, sql, row -> new Group(row.getLong(1), row.getLong(2), row.getDouble(3)));
  }

  /**
   * Adds up the rows that meet a condition. Deleted ones do not count.
   *
   * @param slot SQL for the number under which a row is added
   * @param besides the bytes that each row takes elsewhere
   */
  public SortedMap<Long, Double> bySlot(String slot, String condition, double besides)
      throws SQLException {
    String sql =
        """
        SELECT slot, sum(rows * (coalesce(weight, 0) + $2))
        FROM (SELECT %s AS slot, rowid // %d AS run, count(*) AS rows FROM %s WHERE %s GROUP BY ALL)
          LEFT JOIN (SELECT unnest(weights) AS weight, generate_subscripts(weights, 1) - 1 AS run
            FROM (SELECT $1::DOUBLE[] AS weights)) USING (run)
        GROUP BY 1"""
            .formatted(slot, ROWS_OF_A_RUN, table, condition);
    SortedMap<Long, Double> bytes = new TreeMap<>();
    Sql.list(
        connection,
        sql,
        row -> bytes.merge(row.getLong(1), row.getDouble(2), Double::sum),
        runs.toString(),
        besides);
    return bytes;
  }
}
