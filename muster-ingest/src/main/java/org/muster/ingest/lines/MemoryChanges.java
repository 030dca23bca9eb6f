package org.muster.ingest.lines;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Optional;

/** The entries that a {@link SenderMemory} has got since it was last saved. Thread-safe. */
final class MemoryChanges {
  /** Nothing saves an import's memory. */
  private static final int MOST_BYTES = 1 << 20;

  private final ByteString.Output entries = ByteString.newOutput();

  synchronized void add(long key, int flags) {
    if (entries.size() < MOST_BYTES) {
      entries.write(Longs.toByteArray(key), 0, Long.BYTES);
      entries.write(flags);
    }
  }

  /** Removes them. Returns nothing if there were too many to keep. */
  synchronized Optional<ByteString> take() {
    ByteString taken = entries.toByteString();
    entries.reset();
    return Optional.of(taken).filter(all -> all.size() < MOST_BYTES);
  }
}
