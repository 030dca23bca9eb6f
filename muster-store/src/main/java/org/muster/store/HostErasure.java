package org.muster.store;

import java.sql.SQLException;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Withdrawal;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Receipt;
import org.muster.store.removals.Withdrawing;
import org.muster.store.segments.StoredTables;

/**
 * The erasure of a host, which some sensors log by its IPv4 address and others by the IPv6-mapped
 * form. The form that was not named takes a batch of its own, if any row has it.
 */
public final class HostErasure {
  private HostErasure() {}

  /** Erases the host. */
  public static Receipt of(IpAddress address, SiteStore store) throws StoreException {
    IpAddress other = address.otherForm().orElse(null);
    Receipt first =
        other != null && isLogged(other, store)
            ? store.withdraw(Withdrawal.ofAddress(other))
            : Receipt.unchanged(store.head());
    return first.and(store.withdraw(Withdrawal.ofAddress(address)));
  }

  static boolean isLogged(IpAddress address, SiteStore store) throws StoreException {
    boolean[] found = {false};
    try (Snapshot snapshot = store.pin()) {
      for (Table table : StoredTables.LOGS) {
        snapshot.read(reader -> found[0] |= reader.hasRow(table, Withdrawing.rowsOf(address)));
      }
      return found[0];
    } catch (SQLException unknown) {
      return true;
    }
  }
}
