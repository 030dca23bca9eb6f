package org.muster.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;

/** The store's folder, locked against every other store for as long as this is open. */
final class StoreFolder implements Closeable {
  static final String DATABASE = "logs.duckdb";
  static final String WRITE_AHEAD_LOG = "logs.duckdb.wal";

  /** The store makes a checkpoint only while it holds this file's lock. See {@link HotCopy}. */
  static final String CHECKPOINT_LOCK = "checkpoint.lock";

  /** Closing any channel to a file drops the process's lock on it, so never open a second. */
  private static final Set<Path> OPEN_IN_THIS_PROCESS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lock;
  private final FileChannel checkpointLock;

  private StoreFolder(Path path, FileChannel lock) throws IOException {
    this.path = path;
    this.lock = lock;
    checkpointLock = FileChannel.open(path.resolve(CHECKPOINT_LOCK), CREATE, WRITE);
  }

  static StoreFolder lock(Path wanted) throws StoreException {
    try {
      DurableFiles.createFolders(wanted);
      Path path = wanted.toRealPath();
      if (OPEN_IN_THIS_PROCESS.add(path)) {
        FileChannel channel = null;
        try {
          channel = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
          if (channel.tryLock() != null) {
            return new StoreFolder(path, channel);
          }
          channel.close();
        } finally {
          if (channel == null || !channel.isOpen()) {
            OPEN_IN_THIS_PROCESS.remove(path);
          }
        }
      }
    } catch (IOException e) {
      throw new StoreException(
          "Cannot write in " + wanted + " (" + e + "): check its owner and its disk.", e);
    }
    throw new StoreException(
        "Another peer is using " + wanted + ": stop it, or give this one its own state folder.",
        null);
  }

  Path database() {
    return path.resolve(DATABASE);
  }

  Path writeAheadLog() {
    return path.resolve(WRITE_AHEAD_LOG);
  }

  /** Returns null while a backup is copying the files. */
  @Nullable FileLock tryLockForCheckpoints() throws IOException {
    try {
      return checkpointLock.tryLock();
    } catch (OverlappingFileLockException heldInThisProcess) {
      return null;
    }
  }

  long freeBytes() {
    return path.toFile().getUsableSpace();
  }

  /** Makes the names of the files durable, which DuckDB leaves to the file system. */
  void syncNames() throws IOException {
    sync(path);
  }

  static void sync(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      channel.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      checkpointLock.close();
    } finally {
      OPEN_IN_THIS_PROCESS.remove(path);
    }
  }
}
