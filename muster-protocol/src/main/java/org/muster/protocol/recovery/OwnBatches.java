package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** The batches on this site's disk. */
public interface OwnBatches {
  /**
   * Identifies the batches from the first up to this one, by their number and a hash chain over
   * their content.
   */
  record Mark(long sequence, ByteString chain) {}

  /** The newest batch that is on disk. Returns at once. */
  Mark newest();

  /** The number of the last batch from before this run, whose sources may have begun already. */
  default long sequenceAtOpening() {
    return newest().sequence();
  }

  /** When that batch was committed, or 0 if that is not known. It may block. */
  default long writtenAtOpeningMillis() {
    return 0;
  }

  /** The last batch that was committed by a time. It may block. */
  default long lastBatchBy(long millis) throws IOException {
    return sequenceAtOpening();
  }

  /**
   * Returns whether this earlier mark describes batches other than those on the disk. It may block.
   */
  boolean contradicts(Mark earlier) throws IOException;

  /** Stands for all the withdrawals and erasures on the disk; 0 for none. Returns at once. */
  default long withdrawalsDigest() {
    return 0;
  }

  /** Whether the disk has all the withdrawals of an earlier digest. Returns at once. */
  default boolean hasWithdrawals(long digest) {
    return digest == 0;
  }
}
