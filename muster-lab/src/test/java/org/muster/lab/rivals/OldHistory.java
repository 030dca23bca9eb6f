package org.muster.lab.rivals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Swells a stopped site's store with copies of its flows, moved hours or days back. Ingesting tens
 * of gigabytes would take an hour; this writes the same table directly.
 */
final class OldHistory {
  private static final int COPIES_AT_ONCE = 4;

  /** Copies stay clear of the question's window, and within the seven days that a site retains. */
  private static final int SPAN_HOURS = 144;

  private OldHistory() {}

  /** Returns the size that the store has reached. */
  static double growTo(double gigabytes, Path file, Contest contest)
      throws IOException, SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:" + file);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE recent AS FROM flows WHERE ts >= make_timestamp_ms(%d)"
              .formatted(contest.asOf().minusSeconds(3600).toEpochMilli()));
      for (int copy = 0; Files.size(file) < gigabytes * 1e9; ) {
        statement.execute("BEGIN");
        for (int end = copy + COPIES_AT_ONCE; copy < end; copy++) {
          statement.execute(
              "INSERT INTO flows SELECT * REPLACE (ts - to_hours(%d) AS ts) FROM recent"
                  .formatted(2 + copy % SPAN_HOURS));
        }
        statement.execute("COMMIT; CHECKPOINT");
      }
    }
    return Files.size(file) / 1e9;
  }
}
