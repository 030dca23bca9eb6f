package org.muster.store;

import java.sql.Connection;
import java.sql.SQLException;
import org.muster.core.schema.IpAddress;

/** A side table of records in the form of the {@link HeldArea}. */
interface SetAside extends SideTable {
  @Override
  default String columns() {
    return HeldArea.COLUMNS;
  }

  @Override
  default void eraseAddress(Connection connection, IpAddress address) throws SQLException {
    HeldArea.Filter naming = HeldArea.Filter.naming(address);
    Sql.update(
        connection,
        "DELETE FROM " + name() + " WHERE " + naming.condition(),
        naming.parameters().toArray());
  }

  @Override
  default void dropBefore(Connection connection, long millis) throws SQLException {
    Database.execute(connection, "DELETE FROM " + name() + " WHERE dated < " + millis);
  }
}
