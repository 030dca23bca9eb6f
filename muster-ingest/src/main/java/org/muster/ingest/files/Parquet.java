package org.muster.ingest.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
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
      statement.execute(
          "COPY (FROM read_parquet(%s)) TO %s (FORMAT csv, HEADER, COMPRESSION zstd)"
              .formatted(quote(from), quote(to)));
      return to;
    } catch (SQLException e) {
      throw new IOException("it is not Parquet, or is damaged", e);
    }
  }

  private static String quote(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }
}
