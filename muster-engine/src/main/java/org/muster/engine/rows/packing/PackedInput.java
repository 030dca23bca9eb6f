package org.muster.engine.rows.packing;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.SpilledBytes;

/** The data of one batch, as it is read. */
final class PackedInput {
  /** An array is the fastest to read, but a merge has all its batches open at once. */
  private static final int LARGEST_COPY_BYTES = 512 << 10;

  private static final int BUFFER_BYTES = 64 << 10;

  private final @Nullable ByteBuffer all;
  private final CodedInputStream stream;

  PackedInput(ByteString data) {
    ByteString whole =
        isOneArray(data) || data.size() > LARGEST_COPY_BYTES
            ? data
            : UnsafeByteOperations.unsafeWrap(SpilledBytes.toArray(data));
    all = isOneArray(whole) ? whole.asReadOnlyByteBuffer() : null;
    stream =
        all == null
            ? CodedInputStream.newInstance(SpilledBytes.open(data), BUFFER_BYTES)
            : whole.newCodedInput();
  }

  private static boolean isOneArray(ByteString data) {
    List<ByteBuffer> buffers = data.asReadOnlyByteBufferList();
    return buffers.size() == 1 && !buffers.getFirst().isDirect();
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
      all.get(stream.getTotalBytesRead() - length, target, 0, length);
    }
  }
}
