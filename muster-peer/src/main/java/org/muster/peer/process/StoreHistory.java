package org.muster.peer.process;

import org.muster.protocol.recovery.OwnBatches;
import org.muster.store.SiteStore;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.Head;

/** Shows a store's batches to the recovery protocol. Retention does not change what it shows. */
public record StoreHistory(SiteStore store) implements OwnBatches {
  @Override
  public Mark newest() {
    Head head = store.head();
    return new Mark(head.sequence(), head.chain());
  }

  @Override
  public long sequenceAtOpening() {
    return store.withdrawals().sequenceAtOpening();
  }

  @Override
  public long writtenAtOpeningMillis() {
    try {
      return store.writtenAtMillis(sequenceAtOpening());
    } catch (StoreException reportedAsDamage) {
      return 0;
    }
  }

  @Override
  public long lastBatchBy(long millis) throws StoreException {
    return store.lastBatchBy(millis);
  }

  @Override
  public boolean contradicts(Mark earlier) throws StoreException {
    return store
        .chainAt(earlier.sequence())
        .filter(own -> !own.equals(earlier.chain()))
        .isPresent();
  }

  @Override
  public long withdrawalsDigest() {
    return store.withdrawals().digest();
  }

  @Override
  public boolean hasWithdrawals(long digest) {
    return store.withdrawals().includes(digest);
  }
}
