package org.muster.store.repeats;

import com.google.common.collect.Range;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.muster.core.schema.IpAddress;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.writing.Transaction;

/** Which batches have a Cisco firewall's teardowns, and which its events. No row shows that. */
public final class CiscoBatches implements SideTable {
  public static final SideTable TABLE = new CiscoBatches();

  private CiscoBatches() {}

  /** Says that the transaction's next batch has flows of one kind, which begin at these times. */
  public static void add(
      Transaction transaction, String source, boolean areEvents, Range<Long> starts)
      throws SQLException {
    TABLE.makeIfAbsent(transaction.connection());
    Sql.update(
        transaction.connection(),
        "INSERT INTO cisco_batches VALUES (?, ?, ?, ?, ?)",
        transaction.nextSequence(),
        source,
        areEvents,
        starts.lowerEndpoint(),
        starts.upperEndpoint());
  }

  /** Returns the batches of all but one source that may have such flows. */
  public static Set<Long> with(
      Transaction transaction, String apartFrom, boolean areEvents, Range<Long> starts)
      throws SQLException {
    TABLE.makeIfAbsent(transaction.connection());
    return Set.copyOf(
        Sql.list(
            transaction.connection(),
            "SELECT batch FROM cisco_batches WHERE source <> ? AND are_events = ? AND latest >= ? AND earliest <= ?",
            row -> row.getLong(1),
            apartFrom,
            areEvents,
            starts.lowerEndpoint(),
            starts.upperEndpoint()));
  }

  @Override
  public String name() {
    return "cisco_batches";
  }

  @Override
  public String columns() {
    return "batch BIGINT, source TEXT, are_events BOOLEAN, earliest BIGINT, latest BIGINT";
  }

  @Override
  public void eraseAddress(Connection connection, IpAddress address) {}

  @Override
  public void dropBefore(Connection connection, long millis) throws SQLException {
    Database.execute(connection, "DELETE FROM cisco_batches WHERE latest < " + millis);
  }
}
