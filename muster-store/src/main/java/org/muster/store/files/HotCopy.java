package org.muster.store.files;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Copies a store's files while another process goes on writing to them. The copy is what a power
 * cut at the start of the copying would have left, and opens like any store after a crash.
 *
 * <p>Between two checkpoints, DuckDB only appends to its write-ahead log and fills unused blocks.
 * So the copier holds a file lock that makes the store put off its checkpoints, and copies the log
 * first and the database second. The batch log goes before both, since a record there is written
 * over only once the database has it. The lock ends with the copier's process, however that ends.
 */
public final class HotCopy {
  /** Receives the files. */
  public interface Target {
    void add(String name, InputStream content) throws IOException;
  }

  private HotCopy() {}

  /**
   * Copies the store in this folder, whether or not it is open. It fails rather than give a copy
   * that is not consistent.
   */
  public static void take(Path folder, Target target) throws IOException {
    Path database = folder.resolve(StoreFolder.DATABASE);
    try (FileChannel channel =
            FileChannel.open(folder.resolve(StoreFolder.CHECKPOINT_LOCK), WRITE);
        var _ = lock(channel)) {
      byte[] headers = OpenFiles.headersOf(database);
      ConfirmedBatches owed = ConfirmedBatches.read(folder);
      // The copy can be copied in turn, before any store has opened it.
      target.add(StoreFolder.CHECKPOINT_LOCK, InputStream.nullInputStream());
      target.add(ConfirmedBatches.FILE, new ByteArrayInputStream(owed.encoded()));
      for (String name :
          List.of(
              StoreFolder.UNSTORED_GAPS,
              StoreFolder.CLOCK,
              StoreFolder.LOSS_MARK,
              StoreFolder.BATCH_LOG,
              LogChecksums.FILE,
              BlockChecksums.FILE,
              StoreFolder.WRITE_AHEAD_LOG)) {
        try (InputStream content = open(folder, name)) {
          target.add(name, content);
        } catch (NoSuchFileException absent) {
          // A sound store may lack any of them, as it does the log just after a checkpoint.
        }
      }
      try (InputStream content = Files.newInputStream(database)) {
        target.add(StoreFolder.DATABASE, content);
      }
      // A store that closes or runs out of room makes a checkpoint whatever the lock says.
      if (!Arrays.equals(headers, OpenFiles.headersOf(database))) {
        throw new IOException(
            "The peer stopped, started or ran short of disk space while its logs were being copied. Try again.");
      }
    }
  }

  private static InputStream open(Path folder, String name) throws IOException {
    return name.equals(StoreFolder.BATCH_LOG)
        ? new ByteArrayInputStream(RecordFile.copyOf(folder.resolve(name)))
        : Files.newInputStream(folder.resolve(name));
  }

  /** The system waits only for other processes' locks. */
  private static FileLock lock(FileChannel channel) throws IOException {
    while (true) {
      try {
        return channel.lock();
      } catch (OverlappingFileLockException ownCheckpoint) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }
  }
}
