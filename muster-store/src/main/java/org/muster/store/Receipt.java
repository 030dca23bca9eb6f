package org.muster.store;

import com.google.protobuf.ByteString;
import java.util.HexFormat;

/** Says that a batch is on disk, and names the snapshot that it made. */
public record Receipt(long rows, long sequence, ByteString snapshot) {
  /** The snapshot's ID as clients see it. */
  public String snapshotText() {
    return HexFormat.of().formatHex(snapshot.toByteArray());
  }
}
