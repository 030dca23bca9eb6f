package org.muster.store.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * When a store came to format 5.
 *
 * @param lastSequence the last batch that an earlier format wrote
 */
public record Upgrade(long lastSequence, long atMillis) {
  public static Optional<Upgrade> of(Connection connection) throws SQLException {
    return first(connection, "FROM upgrade");
  }

  /** Release 0.2.0 wrote format 5 too, with fewer side tables. */
  public static Optional<Upgrade> fromLastRelease(Connection connection) throws SQLException {
    return first(connection, "SELECT former_batch, former_until FROM owner WHERE former_batch > 0");
  }

  private static Optional<Upgrade> first(Connection connection, String sql) throws SQLException {
    return Sql.list(connection, sql, row -> new Upgrade(row.getLong(1), row.getLong(2))).stream()
        .findFirst();
  }
}
