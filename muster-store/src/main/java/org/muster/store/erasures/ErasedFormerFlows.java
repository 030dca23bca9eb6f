package org.muster.store.erasures;

import java.sql.Connection;
import java.sql.SQLException;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Upgrade;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Restriction;

/**
 * The counters of erased flows from before format 5, under a hash of their ends. Nothing else shows
 * how much of a running total those formats have counted.
 */
public final class ErasedFormerFlows implements SideTable {
  /** Gives this table's columns from a flow's. */
  public static final String OF_A_FLOW =
      "md5(concat_ws(' ', src_ip_high, src_ip_low, coalesce(src_port, -1), dst_ip_high, dst_ip_low, coalesce(dst_port, -1), proto)) AS hash, ts, packets, bytes, batch";

  /** Keeps the counters of the flows that meet a condition, and are about to be erased. */
  public static void keep(TableReader reader, String condition, Restriction within)
      throws SQLException {
    long last = Upgrade.of(reader.connection()).map(Upgrade::lastSequence).orElse(0L);
    if (last > 0) {
      Database.execute(
          reader.connection(),
          "INSERT INTO erased_former_flows SELECT %s FROM %s WHERE batch <= %d AND %s"
              .formatted(OF_A_FLOW, reader.rows(Table.FLOWS, within), last, condition));
    }
  }

  @Override
  public String name() {
    return "erased_former_flows";
  }

  @Override
  public String columns() {
    return "hash TEXT, ts TIMESTAMP, packets BIGINT, bytes BIGINT, batch BIGINT";
  }

  @Override
  public void eraseAddress(Connection connection, IpAddress address) {}

  @Override
  public void dropBefore(Connection connection, long millis) throws SQLException {
    Database.execute(connection, "DELETE FROM erased_former_flows WHERE epoch_ms(ts) < " + millis);
  }
}
