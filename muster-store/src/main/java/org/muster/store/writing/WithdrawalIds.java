package org.muster.store.writing;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.muster.core.schema.IpAddress;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;

/** Lists the entries of the {@code WithdrawalJournal} that this store has carried out. */
public final class WithdrawalIds implements SideTable {
  @Override
  public String name() {
    return "withdrawal_ids";
  }

  @Override
  public String columns() {
    return "id BIGINT";
  }

  @Override
  public void withdrawBatches(Connection connection, String batchCondition) {
    // A withdrawal cannot be withdrawn.
  }

  @Override
  public void eraseAddress(Connection connection, IpAddress address) {
    // An ID holds nothing of any record.
  }

  @Override
  public void dropBefore(Connection connection, long millis) {
    // An erasure that was forgotten here would be repeated, and take later records.
  }

  public static void add(Connection connection, long id) throws SQLException {
    Sql.update(connection, "INSERT INTO withdrawal_ids VALUES (?)", id);
  }

  /** With the earliest first. */
  public static List<Long> all(Connection connection) throws SQLException {
    return Sql.list(connection, "FROM withdrawal_ids ORDER BY rowid", row -> row.getLong(1));
  }
}
