package org.muster.store;

import java.sql.Connection;
import java.sql.SQLException;

/** The held entries of blocklists that have been replaced. They come back with their list. */
final class FormerListDoubts implements SetAside {
  /** Sets aside the held entries of the list in force, and returns how many there were. */
  static int setAside(Connection connection, long list) throws SQLException {
    Database.execute(
        connection,
        "INSERT INTO former_list_doubts SELECT * REPLACE (%d AS batch) FROM held WHERE of_blocklist"
            .formatted(list));
    return Sql.update(connection, "DELETE FROM held WHERE of_blocklist");
  }

  /** Holds a list's entries again, and returns how many there were. */
  static int restore(Connection connection, long list) throws SQLException {
    Sql.update(connection, "INSERT INTO held FROM former_list_doubts WHERE batch = ?", list);
    return Sql.update(connection, "DELETE FROM former_list_doubts WHERE batch = ?", list);
  }

  @Override
  public String name() {
    return "former_list_doubts";
  }
}
