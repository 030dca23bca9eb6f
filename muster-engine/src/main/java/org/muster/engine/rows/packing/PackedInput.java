package org.muster.engine.rows.packing;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.SpilledBytes;

/** The data of one batch, as it is read. */
final class PackedInput {
  /** An array is the fastest to read, but a merge has all its batches open at once. */
  private static final int LARGEST_COPY_BYTES = 512 << 10;

  private static final int BUFFER_BYTES = 64 << 10;

  private final byte @Nullable [] all;
  private final CodedInputStream stream;

  PackedInput(ByteString data) {
    all = data.size() <= LARGEST_COPY_BYTES ? SpilledBytes.toArray(data) : null;
    stream =
        all == null
            ? CodedInputStream.newInstance(SpilledBytes.open(data), BUFFER_BYTES)
            : CodedInputStream.newInstance(all);
  }

  CodedInputStream stream() {
    return stream;
  }

  /** Reads the next bytes to the start of the target. The stream would make an array for them. */
  void read(byte[] target, int length) throws IOException {
    if (all == null) {
      System.arraycopy(stream.readRawBytes(length), 0, target, 0, length);
    } else {
      stream.skipRawBytes(length);
      System.arraycopy(all, stream.getTotalBytesRead() - length, target, 0, length);
    }
  }
}
