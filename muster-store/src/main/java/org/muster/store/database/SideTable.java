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

  /** As in CREATE TABLE. A store that lacks the table gets it when it is opened. */
  String columns();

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
