package org.muster.store;

import com.google.protobuf.ByteString;
import java.util.HexFormat;

/**
 * Says that a batch is on disk, and names the snapshot that it made.
 *
 * @param rows all that the batch had
 * @param expiredRows those among them that are older than the retention mark, and in no snapshot
 */
public record Receipt(long rows, long expiredRows, long sequence, ByteString snapshot) {
  /** The snapshot's ID as clients see it. */
  public String snapshotText() {
    return HexFormat.of().formatHex(snapshot.toByteArray());
  }

  /** The receipt of this batch and the next together. */
  Receipt and(Receipt next) {
    return new Receipt(
        rows + next.rows, expiredRows + next.expiredRows, next.sequence, next.snapshot);
  }
}
