package org.muster.ingest.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.StringJoiner;
import org.muster.store.database.DuckDbSettings;

/** Turns Parquet into CSV, so that both are held to the same rules. */
final class Parquet {
  private Parquet() {}

  /**
   * Converts a Parquet stream. It works through temporary files, because a streamed DuckDB result
   * that fails halfway just ends, and the rest of the rows would be lost silently.
   *
   * @return a compressed CSV file in the given folder
   */
  static Path toCsv(InputStream parquet, Path scratch) throws IOException {
    Path from = scratch.resolve("in.parquet");
    Path to = scratch.resolve("out.csv.zst");
    Files.copy(parquet, from);
    Properties settings = DuckDbSettings.withThreads(Runtime.getRuntime().availableProcessors());
    try (Connection connection = DuckDbSettings.open("", settings);
        Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'UTC'");
      StringJoiner columns = new StringJoiner(", ");
      try (ResultSet column =
          statement.executeQuery("DESCRIBE FROM read_parquet(" + quote(from) + ")")) {
        while (column.next()) {
          String name = '"' + column.getString("column_name").replace("\"", "\"\"") + '"';
          // Some writers do not mark their text as such.
          columns.add(
              column.getString("column_type").equals("BLOB")
                  ? "coalesce(try(decode(%s)), %<s::TEXT) AS %<s".formatted(name)
                  : name);
        }
      }
      statement.execute(
          "COPY (SELECT %s FROM read_parquet(%s)) TO %s (FORMAT csv, HEADER, COMPRESSION zstd)"
              .formatted(columns, quote(from), quote(to)));
      return to;
    } catch (SQLException e) {
      throw new IOException("it is not Parquet, or is damaged", e);
    }
  }

  private static String quote(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }
}
