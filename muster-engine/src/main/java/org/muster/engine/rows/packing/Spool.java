package org.muster.engine.rows.packing;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;

/**
 * Moves packed rows from the heap to the disk. Each piece is written to a file that is mapped into
 * memory and at once deleted, so its readers see an ordinary {@link ByteString}, and not even a
 * crash leaves it behind. The disk space comes back when the last reference has been collected.
 *
 * <p>Thread-safe.
 */
public final class Spool {
  private static final long MOST_BYTES = 8L << 30;

  /** Other sites' rows must not take the room that this site needs for its own logs. */
  private static final long RESERVE_BYTES = 1L << 30;

  private static final Cleaner CLEANER = Cleaner.create();

  private final Path directory;
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicBoolean wasUsed = new AtomicBoolean();

  public Spool(Path directory) {
    this.directory = directory;
  }

  /** The same bundle, with each batch's rows on disk. */
  public Bundle spill(Bundle rows) throws IOException {
    Bundle.Builder spilled = Bundle.newBuilder();
    for (Batch batch : rows.getBatchesList()) {
      spilled.addBatches(batch.toBuilder().setData(spill(batch.getData())));
    }
    return spilled.build();
  }

  /**
   * Has the space of finished queries given back, if nothing has been spilled since the last call.
   */
  public void tidy() {
    if (!wasUsed.getAndSet(false) && heldBytes.get() > 0) {
      System.gc();
    }
  }

  ByteString spill(ByteString data) throws IOException {
    int size = data.size();
    if (size == 0) {
      return data;
    }
    wasUsed.set(true);
    if (heldBytes.get() + size > MOST_BYTES
        || directory.toFile().getUsableSpace() < RESERVE_BYTES) {
      // Much of what is held may be garbage, and the next query can then have its room.
      System.gc();
      throw new IOException("there is no room on the disk to spill rows to");
    }
    Path file = Files.createTempFile(directory, "rows-", "");
    try (FileChannel channel =
        FileChannel.open(
            file,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (ByteBuffer piece : data.asReadOnlyByteBufferList()) {
        while (piece.hasRemaining()) {
          channel.write(piece);
        }
      }
      MappedByteBuffer mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, size);
      AtomicLong held = heldBytes;
      held.addAndGet(size);
      CLEANER.register(mapped, () -> held.addAndGet(-size));
      return UnsafeByteOperations.unsafeWrap(mapped);
    }
  }
}
