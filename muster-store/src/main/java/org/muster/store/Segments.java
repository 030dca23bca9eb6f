package org.muster.store;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;

/**
 * Lists, writes and drops segments, on one connection. The caller must have begun a transaction, so
 * that a segment, its line in the list and its rows in the summaries come and go together.
 *
 * <p>A segment's rows are sorted by the address of the outside party, and then by time. The rows of
 * an attacker therefore lie together, in both directions. Each row has the number of its {@code
 * page}, by which a scan skips what the index has ruled out. The order affects speed alone.
 */
record Segments(Connection connection) {
  static final String DEFINITION =
      """
      CREATE TABLE segments (
        number INTEGER, table_name TEXT, first_ts TIMESTAMP, last_ts TIMESTAMP, row_count BIGINT,
        last_batch BIGINT)""";

  /** One number sorts much faster than three. IPv6 hosts of one /64 have the same. */
  private static final String OUTSIDE_ADDRESS =
      """
      CASE WHEN direction = 'outbound' THEN if(dst_ip_family = 4, dst_ip_low, dst_ip_high)
        ELSE if(src_ip_family = 4, src_ip_low, src_ip_high) END""";

  /** In the order of their earliest records. */
  List<Segment> of(Table table) throws SQLException {
    String sql =
        """
        SELECT number, epoch_us(first_ts), epoch_us(last_ts), row_count, last_batch
        FROM segments WHERE table_name = '%s' ORDER BY first_ts, number"""
            .formatted(Schema.name(table));
    List<Segment> segments = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet line = statement.executeQuery(sql)) {
      while (line.next()) {
        segments.add(
            new Segment(
                line.getInt(1),
                table,
                line.getLong(2),
                line.getLong(3),
                line.getLong(4),
                line.getLong(5)));
      }
    }
    return segments;
  }

  /** No segment has this number, or a higher one. */
  int nextNumber() throws SQLException {
    return (int) Database.number(connection, "SELECT max(number) FROM segments").orElse(0) + 1;
  }

  /** Must precede the table's first segment. A store that never has one does without them. */
  void createSummaries(Table table) throws SQLException {
    String noRows = "(SELECT *, 0 AS page FROM " + Schema.name(table) + " LIMIT 0)";
    for (Summary summary : Summary.values()) {
      execute(
          "CREATE TABLE IF NOT EXISTS %s AS %s"
              .formatted(summary.tableName(table), summary.query(table, 0, noRows)));
    }
  }

  /** Makes a segment of the rows of a query, which has the table's stored columns by name. */
  void write(Table table, int number, String query) throws SQLException {
    String name = Segment.name(table, number);
    execute(
        "CREATE TABLE %s AS SELECT %s, 0 AS page FROM %s LIMIT 0"
            .formatted(name, StoredTables.columns(table), Schema.name(table)));
    execute(
        """
        INSERT INTO %s SELECT *, (row_number() OVER () - 1) // %d
        FROM (SELECT %s FROM (%s) ORDER BY %s, ts)"""
            .formatted(name, Pages.ROWS, StoredTables.columns(table), query, OUTSIDE_ADDRESS));
    for (Summary summary : Summary.values()) {
      execute("INSERT INTO " + summary.tableName(table) + " " + summary.query(table, number, name));
    }
    execute(
        """
        INSERT INTO segments SELECT %d, '%s', min(ts), max(ts), count(*), max(batch)
        FROM %s HAVING count(*) > 0"""
            .formatted(number, Schema.name(table), name));
    if (Database.number(connection, "SELECT 1 FROM " + name + " LIMIT 1").isEmpty()) {
      execute("DROP TABLE " + name);
    }
  }

  /**
   * Deletes the records that are older than a time. A summary's row that also stands for a later
   * record stays, with totals that are now too large: see {@link TableReader#totals}.
   */
  void deleteBefore(Table table, long millis) throws SQLException {
    String mark = StoredTables.timestamp(millis);
    for (Segment segment : of(table)) {
      if (segment.lastMicros() < millis * 1000) {
        drop(segment);
      } else if (segment.firstMicros() < millis * 1000) {
        execute("DELETE FROM " + segment.name() + " WHERE ts < " + mark);
        deleteFromSummaries(segment, "last_ts < " + mark);
      }
    }
  }

  /** Drops what a {@link BulkBatch} had written before it failed. */
  void dropAfter(long sequence) throws SQLException {
    for (Table table : StoredTables.LOGS) {
      for (Segment segment : of(table)) {
        if (segment.lastBatch() > sequence) {
          drop(segment);
        }
      }
    }
  }

  private void drop(Segment segment) throws SQLException {
    execute("DROP TABLE " + segment.name());
    execute("DELETE FROM segments WHERE number = " + segment.number());
    deleteFromSummaries(segment, "true");
  }

  private void deleteFromSummaries(Segment segment, String condition) throws SQLException {
    for (Summary summary : Summary.values()) {
      execute(
          "DELETE FROM %s WHERE segment = %d AND %s"
              .formatted(summary.tableName(segment.table()), segment.number(), condition));
    }
  }

  private void execute(String sql) throws SQLException {
    Database.execute(connection, sql);
  }
}
