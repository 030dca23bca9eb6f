package org.muster.store;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;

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

  /** A pattern for an IPv6 address with any leading zeros, and any run of zeros left out. */
  static String spellingsOf(IpAddress address) {
    List<String> groups =
        ByteBuffer.wrap(address.toBytes())
            .asCharBuffer()
            .chars()
            .mapToObj(group -> "0*" + Integer.toHexString(group))
            .toList();
    StringJoiner any = new StringJoiner("|");
    any.add(Pattern.quote(address.toString())).add(String.join(":", groups));
    for (int first = 0; first < groups.size(); first++) {
      for (int last = first; last < groups.size() && groups.get(last).equals("0*0"); last++) {
        any.add(
            String.join(":", groups.subList(0, first))
                + "::"
                + String.join(":", groups.subList(last + 1, groups.size())));
      }
    }
    return any.toString();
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
