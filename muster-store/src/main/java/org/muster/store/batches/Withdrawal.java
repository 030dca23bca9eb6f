package org.muster.store.batches;

import com.google.common.collect.ImmutableSortedSet;
import java.util.Collection;
import org.muster.core.schema.IpAddress;

/** Names rows of earlier batches that are to be taken back. */
public sealed interface Withdrawal {
  /**
   * Withdrawing the blocklist that is in force brings back the one before it. The number in the
   * receipt of a client's request stands for all the batches that the request made.
   *
   * @param withShared as for an import
   */
  record OfBatches(ImmutableSortedSet<Long> sequences, boolean withShared) implements Withdrawal {}

  /**
   * All the batches whose {@link Origin} has this ID.
   *
   * @param withShared whether records may go that other sources have delivered too. Otherwise any
   *     such record refuses the withdrawal
   */
  record OfImport(String id, boolean withShared) implements Withdrawal {}

  /** The log records from or to an address, and the held records that name it. */
  record OfAddress(IpAddress address) implements Withdrawal {}

  /** The log records that are dated before a time, for the sake of their room. */
  record Before(long millis) implements Withdrawal {}

  static Withdrawal ofBatches(Collection<Long> sequences) {
    return new OfBatches(ImmutableSortedSet.copyOf(sequences), false);
  }

  static Withdrawal ofImport(String id) {
    return new OfImport(id, false);
  }

  static Withdrawal ofAddress(IpAddress address) {
    return new OfAddress(address);
  }
}
