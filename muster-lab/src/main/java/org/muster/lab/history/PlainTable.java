package org.muster.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.LongStream;
import org.duckdb.DuckDBConnection;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Schema;
import org.muster.store.database.DuckDbSettings;
import org.muster.testkit.synthetic.GeneratedRows;
import org.muster.testkit.synthetic.LogDesign;

/**
 * The same long history in the order of its arrival, as one DuckDB table for one log. It is
 * generated afresh, so it shares nothing with the store whose answers it checks.
 */
record PlainTable(Path file, Table table) {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final int HOURS = 7 * 24 + 1;

  void write(LogDesign design) throws SQLException, IOException {
    Files.createDirectories(file.getParent());
    try (DuckDBConnection connection = open(1, "8GiB")) {
      GeneratedRows.register(connection, design.site(0));
      String name = Schema.name(table);
      execute(
          connection, "CREATE TABLE " + name + " AS " + GeneratedRows.ofLongHistory(table, 0, 0));
      LongStream.rangeClosed(1, HOURS)
          .parallel()
          .map(hours -> design.originMillis() - hours * HOUR_MILLIS)
          .mapToObj(from -> GeneratedRows.ofLongHistory(table, from, from + HOUR_MILLIS))
          .forEach(rows -> execute(connection, "INSERT INTO " + name + " " + rows));
      execute(connection, "CHECKPOINT");
    }
  }

  /** With both of the site's cores, and its memory. */
  DuckDBConnection openForQuestions() throws SQLException {
    return open(2, "512MiB");
  }

  /** Each value as text, with times as instants and an address's three columns as one. */
  static List<List<String>> ask(DuckDBConnection connection, String sql) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          if (result.getMetaData().getColumnName(i).endsWith("_family")) {
            int family = result.getInt(i);
            long high = Long.parseUnsignedLong(result.getString(++i));
            row.add(
                new IpAddress(family, high, Long.parseUnsignedLong(result.getString(++i)))
                    .toString());
          } else if (result.getObject(i) instanceof Timestamp) {
            row.add(result.getObject(i, LocalDateTime.class).toInstant(ZoneOffset.UTC).toString());
          } else {
            row.add(String.valueOf(result.getString(i)));
          }
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private DuckDBConnection open(int threads, String memory) throws SQLException {
    Properties settings = DuckDbSettings.of(threads, memory);
    return (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:" + file, settings);
  }

  private static void execute(DuckDBConnection connection, String sql) {
    try (DuckDBConnection own = connection.duplicate();
        Statement statement = own.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot write the plain table: " + e.getMessage(), e);
    }
  }
}
