package org.muster.store.database;

import java.sql.Connection;
import java.sql.SQLException;
import org.muster.core.schema.IpAddress;

/**
 * A table of what is known about the stored rows, which is written in their {@code Transaction} and
 * follows them when they go.
 */
public interface SideTable {
  String name();

  /** As in CREATE TABLE. */
  String columns();

  /** Each table costs room, so one that most stores never need is made only when it is written. */
  default void makeIfAbsent(Connection connection) throws SQLException {
    Database.execute(connection, "CREATE TABLE IF NOT EXISTS %s (%s)".formatted(name(), columns()));
  }

  default boolean existsIn(Connection connection) throws SQLException {
    return !Sql.list(
            connection, "SELECT 1 FROM duckdb_tables() WHERE table_name = ?", _ -> 1, name())
        .isEmpty();
  }

  /**
   * Forgets whole batches.
   *
   * @param batchCondition SQL that tests a column {@code batch}
   */
  default void withdrawBatches(Connection connection, String batchCondition) throws SQLException {
    Database.execute(connection, "DELETE FROM " + name() + " WHERE " + batchCondition);
  }

  void eraseAddress(Connection connection, IpAddress address) throws SQLException;

  /** The rows that are dated before this time are gone, by their age or for their room. */
  void dropBefore(Connection connection, long millis) throws SQLException;
}
