package org.muster.store.segments;

import static java.util.stream.Collectors.joining;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Role;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;

/**
 * Lists, writes and drops segments, on one connection. The caller must have begun a transaction, so
 * that a segment, its line in the list and its rows in the summaries come and go together.
 *
 * <p>A segment's rows are grouped by the address of the outside party, and then sorted by time. The
 * rows of an attacker therefore lie together, in both directions. Each row has the number of its
 * {@code page}, by which a scan skips what the index has ruled out.
 *
 * <p>A plan can observe the order of the rows that it scans, and must not learn from it how a
 * site's masked hosts rank by their real addresses. So the addresses are in the order of a keyed
 * hash, in a segment and in its summaries. The key is drawn for each segment, and is not kept.
 */
public record Segments(Connection connection) {
  public static final String DEFINITION =
      """
      CREATE TABLE segments (
        number INTEGER, table_name TEXT, first_ts TIMESTAMP, last_ts TIMESTAMP, row_count BIGINT,
        last_batch BIGINT)""";

  private static final SecureRandom KEYS = new SecureRandom();

  private static String withOutsideAddress(Table table) {
    TableDefinition.Endpoints ends = StoredTables.endpoints(table);
    // Without a direction, the source is taken for a client at the site.
    String isOutbound =
        Schema.definition(table).has(Role.DIRECTION) ? "direction = 'outbound'" : "true";
    return Stream.of("family", "high", "low")
        .map(
            part ->
                "if(%4$s, %2$s_%1$s, %3$s_%1$s) AS outside_%1$s"
                    .formatted(part, ends.destination(), ends.source(), isOutbound))
        .collect(joining(", ", "SELECT *, ", " FROM "));
  }

  /** In the order of their earliest records. */
  public List<Segment> of(Table table) throws SQLException {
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
  public int nextNumber() throws SQLException {
    return (int) Database.number(connection, "SELECT max(number) FROM segments").orElse(0) + 1;
  }

  /** Must precede the table's first segment. A store that never has one does without them. */
  public void createSummaries(Table table) throws SQLException {
    String noRows = "(SELECT *, 0 AS page FROM " + Schema.name(table) + " LIMIT 0)";
    for (Summary summary : Summary.values()) {
      execute(
          "CREATE TABLE IF NOT EXISTS %s AS %s"
              .formatted(summary.tableName(table), summary.query(table, 0, noRows)));
    }
    execute(AddressDirectory.definition(table));
  }

  /**
   * Makes a segment of the rows of a query, which has the table's stored columns by name. Returns
   * their number.
   */
  public long write(Table table, int number, String query) throws SQLException {
    String name = Segment.name(table, number);
    execute(
        "CREATE TABLE %s AS SELECT %s, 0 AS page FROM %s LIMIT 0"
            .formatted(name, StoredTables.columns(table), Schema.name(table)));
    String key = newKey();
    // Each address is hashed once. One number sorts fastest, and keeping the families apart lets
    // the columns of the other address compress.
    execute(
        """
        INSERT INTO %1$s
        WITH records AS NOT MATERIALIZED (%2$s (%3$s)),
        places AS (
          SELECT *, row_number() OVER (ORDER BY outside_family, %4$s)::INTEGER AS place
          FROM (SELECT DISTINCT outside_family, outside_high, outside_low FROM records))
        SELECT *, (row_number() OVER () - 1) // %5$d
        FROM (
          SELECT %6$s FROM records JOIN places USING (outside_family, outside_high, outside_low)
          ORDER BY place, ts)"""
            .formatted(
                name,
                withOutsideAddress(table),
                query,
                keyedHash(key, "outside_high, outside_low"),
                Pages.ROWS,
                StoredTables.columns(table)));
    return register(table, number);
  }

  /** The names of a table's summaries and directory, if it has ever had a segment. */
  public List<String> summaries(Table table) throws SQLException {
    List<String> tables = Sql.list(connection, "SHOW TABLES", row -> row.getString(1));
    return Stream.concat(
            Stream.of(Summary.values()).map(each -> each.tableName(table)),
            Stream.of(AddressDirectory.tableName(table)))
        .filter(tables::contains)
        .toList();
  }

  /** How many of the segment's rows do not meet the condition. */
  public long rowsBesides(Segment segment, String condition) throws SQLException {
    return Database.number(
            connection, "SELECT count(*) FROM " + segment.name() + " WHERE NOT " + condition)
        .orElse(0);
  }

  /** Deletes rows where they lie, which needs next to no room. */
  public void delete(Segment segment, String condition) throws SQLException {
    if (rowsBesides(segment, condition) == 0) {
      drop(segment);
    } else if (Database.execute(connection, "DELETE FROM " + segment.name() + " WHERE " + condition)
        > 0) {
      deleteFromSummaries(segment, "true");
      summarise(segment.table(), segment.number());
    }
  }

  /** Replaces a segment with a copy that lacks some rows. The rest keep their order. */
  public void copyWithout(Segment segment, String condition) throws SQLException {
    execute(
        """
      CREATE OR REPLACE TABLE %1$s AS
      SELECT * REPLACE (((row_number() OVER () - 1) // %2$d)::INTEGER AS page)
      FROM %1$s WHERE NOT %3$s"""
            .formatted(segment.name(), Pages.ROWS, condition));
    unregister(segment);
    register(segment.table(), segment.number());
  }

  private void summarise(Table table, int number) throws SQLException {
    String key = newKey();
    for (Summary summary : Summary.values()) {
      execute(
          "INSERT INTO %s %s ORDER BY %s, first_page"
              .formatted(
                  summary.tableName(table),
                  summary.query(table, number, Segment.name(table, number)),
                  summary.order(table, key)));
    }
    AddressDirectory.add(connection, table, number);
  }

  /**
   * Gives a new segment its summaries and its line, or drops it if it is empty. Returns its rows.
   */
  private long register(Table table, int number) throws SQLException {
    String name = Segment.name(table, number);
    summarise(table, number);
    execute(
        """
        INSERT INTO segments SELECT %d, '%s', min(ts), max(ts), count(*), max(batch)
        FROM %s HAVING count(*) > 0"""
            .formatted(number, Schema.name(table), name));
    long rows = Database.number(connection, "SELECT count(*) FROM " + name).orElse(0);
    if (rows == 0) {
      execute("DROP TABLE " + name);
    }
    return rows;
  }

  /**
   * Deletes the records that are older than a time. A summary's row that also stands for a later
   * record stays, with totals that are now too large: see {@code TableReader.totals}.
   */
  public void deleteBefore(Table table, long millis) throws SQLException {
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

  /** Drops what a {@code BulkBatch} had written before it failed. */
  public void dropAfter(long sequence) throws SQLException {
    for (Table table : StoredTables.LOGS) {
      for (Segment segment : of(table)) {
        if (segment.lastBatch() > sequence) {
          drop(segment);
        }
      }
    }
  }

  private static String newKey() {
    byte[] secret = new byte[16];
    KEYS.nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  public static String keyedHash(String key, String columns) {
    return "md5_number(concat_ws(' ', '" + key + "', " + columns + "))";
  }

  private void drop(Segment segment) throws SQLException {
    execute("DROP TABLE " + segment.name());
    unregister(segment);
  }

  private void unregister(Segment segment) throws SQLException {
    execute("DELETE FROM segments WHERE number = " + segment.number());
    deleteFromSummaries(segment, "true");
  }

  private void deleteFromSummaries(Segment segment, String condition) throws SQLException {
    for (Summary summary : Summary.values()) {
      execute(
          "DELETE FROM %s WHERE segment = %d AND %s"
              .formatted(summary.tableName(segment.table()), segment.number(), condition));
    }
    AddressDirectory.trim(connection, segment);
  }

  private void execute(String sql) throws SQLException {
    Database.execute(connection, sql);
  }
}
