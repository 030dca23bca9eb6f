package org.muster.engine.rows.packing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.runtime.SpilledBytes;
import org.muster.store.database.StoreLimits;
import org.slf4j.LoggerFactory;

/**
 * Moves packed rows from the heap to the disk. They are written to files that are deleted as soon
 * as they are open, so not even a crash leaves them behind. A file's space comes back when the last
 * reference to its rows has been collected. They must be read through {@link SpilledBytes}, which
 * checks them.
 *
 * <p>Thread-safe.
 */
public final class Spool {
  private static final long MOST_BYTES = 8L << 30;

  /** This much is enough to leave to the site's own logs, however much is spilled. */
  private static final long AMPLE_BYTES = 1L << 30;

  /** Pieces share a file until it has this size, since each file stays open. */
  private static final long FILE_BYTES = 16 << 20;

  private final Path directory;
  private final LongSupplier freeBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private @Nullable SpillFile current;

  public Spool(Path directory) {
    this(directory, directory.toFile()::getUsableSpace);
  }

  Spool(Path directory, LongSupplier freeBytes) {
    this.directory = directory;
    this.freeBytes = freeBytes;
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
   * Has the space of finished queries given back. That takes a full collection, which stops the
   * whole peer, so a busy one does it only if the disk is getting short.
   */
  public void tidy(boolean isIdle) {
    long held = heldBytes.get();
    if (held > 0 && (isIdle || !hasRoomFor(held))) {
      System.gc();
    }
  }

  /** The same bytes, on disk. */
  public ByteString spill(ByteString data) throws IOException {
    int size = data.size();
    if (size == 0) {
      return data;
    }
    if (!hasRoomFor(size)) {
      // Much of what is held may be garbage, and the next query can then have its room.
      System.gc();
      throw new IOException("there is no room on the disk to spill rows to");
    }
    Place place = placeFor(size);
    SpillFile file = place.file();
    try {
      return SpilledBytes.write(data, file.channel, place.position(), () -> release(file));
    } catch (IOException | RuntimeException failure) {
      abandon(file);
      throw failure;
    }
  }

  /** Spilled rows leave the site's own logs at least as much room as they take. */
  private boolean hasRoomFor(long size) {
    long held = heldBytes.get() + size;
    long left = Math.min(AMPLE_BYTES, StoreLimits.DEFAULT.reservedDiskBytes() + held);
    return held <= MOST_BYTES && freeBytes.getAsLong() - size >= left;
  }

  private synchronized Place placeFor(int size) throws IOException {
    if (current == null || current.pieces == 0 || current.bytes >= FILE_BYTES) {
      current = new SpillFile(Files.createTempFile(directory, "rows-", ""));
    }
    Place place = new Place(current, current.bytes);
    current.pieces++;
    current.bytes += size;
    heldBytes.addAndGet(size);
    return place;
  }

  /** After a failed write, later pieces go to another file. */
  private synchronized void abandon(SpillFile file) {
    current = null;
    release(file);
  }

  private synchronized void release(SpillFile file) {
    if (--file.pieces == 0) {
      heldBytes.addAndGet(-file.bytes);
      try {
        file.channel.close();
      } catch (IOException unneeded) {
        LoggerFactory.getLogger(Spool.class).debug("A spill file did not close cleanly", unneeded);
      }
    }
  }

  private record Place(SpillFile file, long position) {}

  private static final class SpillFile {
    final FileChannel channel;
    long bytes;
    int pieces;

    SpillFile(Path path) throws IOException {
      channel =
          FileChannel.open(
              path,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
  }
}
