package org.muster.store.ledger;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import org.muster.store.reading.Head;

/**
 * Says that a change is on disk, and names the snapshot that it made.
 *
 * @param rows all that it added
 * @param expiredRows those among them that are older than the retention mark, and in no snapshot
 * @param heldRecords how many of its records are held
 * @param withdrawnRows how many earlier rows it took away
 */
public record Receipt(
    long rows,
    long expiredRows,
    long heldRecords,
    long withdrawnRows,
    long sequence,
    ByteString snapshot) {
  /** The receipt of a change that made no batch. */
  public static Receipt unchanged(Head head) {
    return new Receipt(0, 0, 0, 0, head.sequence(), head.snapshot());
  }

  /** The snapshot's ID as clients see it. */
  public String snapshotText() {
    return HexFormat.of().formatHex(snapshot.toByteArray());
  }

  /** The receipt of this batch and the next together. */
  public Receipt and(Receipt next) {
    return new Receipt(
        rows + next.rows,
        expiredRows + next.expiredRows,
        heldRecords + next.heldRecords,
        withdrawnRows + next.withdrawnRows,
        next.sequence,
        next.snapshot);
  }
}
