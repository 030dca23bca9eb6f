package org.muster.store.quarantine;

import java.sql.Connection;
import java.sql.SQLException;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.HoldCause;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;

/** The held entries of replaced blocklists. No snapshot counts them until their list comes back. */
public final class FormerListDoubts implements SideTable {
  /** Sets aside the held entries of the list in force, and returns how many there were. */
  public static int entriesOf(Connection connection, long list) throws SQLException {
    Database.execute(
        connection,
        "INSERT INTO former_list_doubts SELECT * REPLACE (%d AS batch) FROM held WHERE of_blocklist"
            .formatted(list));
    return Sql.update(connection, "DELETE FROM held WHERE of_blocklist");
  }

  /** Holds a list's entries again, and returns how many there were. */
  public static int restore(Connection connection, long list) throws SQLException {
    Sql.update(connection, "INSERT INTO held FROM former_list_doubts WHERE batch = ?", list);
    return Sql.update(connection, "DELETE FROM former_list_doubts WHERE batch = ?", list);
  }

  /** Holds the replies that release 0.3.0 kept in this table, and returns how many there were. */
  public static int holdEqualCounts(Connection connection) throws SQLException {
    String replies = "FROM former_list_doubts WHERE cause = '" + HoldCause.EQUAL_COUNTS + "'";
    int count = Sql.update(connection, "INSERT INTO held " + replies);
    return count == 0 ? 0 : Sql.update(connection, "DELETE " + replies);
  }

  @Override
  public String name() {
    return "former_list_doubts";
  }

  @Override
  public String columns() {
    return HeldArea.COLUMNS;
  }

  @Override
  public void eraseAddress(Connection connection, IpAddress address) throws SQLException {
    HeldArea.Filter naming = HeldArea.Filter.naming(address);
    Sql.update(
        connection,
        "DELETE FROM former_list_doubts WHERE " + naming.condition(),
        naming.parameters().toArray());
  }

  @Override
  public void dropBefore(Connection connection, long millis) throws SQLException {
    Database.execute(connection, "DELETE FROM former_list_doubts WHERE dated < " + millis);
  }
}
