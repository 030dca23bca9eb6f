package org.muster.store.files;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.store.errors.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store's folder, locked against every other store for as long as this is open. */
public final class StoreFolder implements Closeable {
  static final String UNSTORED_GAPS = "unstored";

  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);

  public static final String DATABASE = "logs.duckdb";
  public static final String WRITE_AHEAD_LOG = "logs.duckdb.wal";
  public static final String BATCH_LOG = "batch-log";

  /**
   * The store puts off its checkpoints while another holds this file's lock. See {@link HotCopy}.
   */
  public static final String CHECKPOINT_LOCK = "checkpoint.lock";

  private static final String LOCK = "lock";
  private static final String SET_ASIDE = WRITE_AHEAD_LOG + ".aside-";

  /** Exists from when rows are found to be missing until the operator accepts that. */
  static final String LOSS_MARK = "rows-lost";

  /** See {@code RetentionClock}. */
  static final String CLOCK = "clock";

  /** Closing any channel to a file drops the process's lock on it, so never open a second. */
  private static final Set<Path> OPEN_IN_THIS_PROCESS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private Locks locks;

  /** The folder's lock, held through the file with that key, and the file for checkpoints. */
  private record Locks(FileChannel folder, Object key, FileChannel checkpoints) {
    static Locks take(Path path) throws IOException {
      FileChannel folder = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
      try {
        if (folder.tryLock() == null) {
          throw inUse(path);
        }
        return new Locks(
            folder,
            keyOf(path.resolve(LOCK)),
            FileChannel.open(path.resolve(CHECKPOINT_LOCK), CREATE, WRITE));
      } catch (IOException e) {
        folder.close();
        throw e;
      }
    }

    void release() throws IOException {
      try (folder) {
        checkpoints.close();
      }
    }
  }

  private StoreFolder(Path path) throws IOException {
    this.path = path;
    locks = Locks.take(path);
  }

  public static StoreFolder lock(Path wanted) throws StoreException {
    try {
      DurableFiles.createFolders(wanted);
      Path path = wanted.toRealPath();
      if (!OPEN_IN_THIS_PROCESS.add(path)) {
        throw inUse(wanted);
      }
      try {
        return new StoreFolder(path);
      } catch (IOException e) {
        OPEN_IN_THIS_PROCESS.remove(path);
        throw e;
      }
    } catch (StoreException e) {
      throw e;
    } catch (IOException e) {
      throw new StoreException(
          "Cannot write in " + wanted + " (" + e + "): check its owner and its disk.", e);
    }
  }

  private static StoreException inUse(Path path) {
    return new StoreException(
        "Another peer is using " + path + ": stop it, or give this one its own state folder.",
        null);
  }

  /** Takes the locks anew if the path now leads to another folder, as on a new disk. */
  public void lockAgain() throws IOException {
    Path file = path.resolve(LOCK);
    if (Files.notExists(file)
        || !keyOf(file).equals(locks.key())
        || !locks.checkpoints().isOpen()) {
      try {
        locks.release();
      } catch (IOException diskIsGone) {
        LOG.debug("Could not release the old locks: {}", diskIsGone.getMessage());
      }
      locks = Locks.take(path);
    }
  }

  /** Tells one file from another that later has its name. */
  static Object keyOf(Path file) throws IOException {
    return Objects.requireNonNull(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
  }

  public boolean isLossMarked() {
    return Files.exists(path.resolve(LOSS_MARK));
  }

  public void markLoss() throws IOException {
    Files.write(path.resolve(LOSS_MARK), new byte[0]);
    syncNames();
  }

  public void unmarkLoss() throws IOException {
    Files.deleteIfExists(path.resolve(LOSS_MARK));
    syncNames();
  }

  /**
   * Keeps a copy of a write-ahead log that is about to lose sound transactions. It stays for as
   * long as a loss is marked.
   */
  public void setLogAside() throws IOException {
    Path copy = path.resolve(SET_ASIDE + (logsSetAside().size() + 1));
    try {
      Files.copy(writeAheadLog(), copy, REPLACE_EXISTING);
      DurableFiles.sync(copy);
    } catch (IOException e) {
      Files.deleteIfExists(copy);
      throw e;
    }
    syncNames();
    LOG.warn(
        "{} cannot be used whole. It is kept as {} until a loss is accepted.",
        writeAheadLog(),
        copy);
  }

  public void deleteLogsSetAside() throws IOException {
    for (Path copy : logsSetAside()) {
      DurableFiles.delete(copy);
    }
  }

  private List<Path> logsSetAside() throws IOException {
    return MoreFiles.listFiles(path).stream()
        .filter(file -> String.valueOf(file.getFileName()).startsWith(SET_ASIDE))
        .toList();
  }

  public ConfirmedBatches confirmed() {
    return ConfirmedBatches.read(path);
  }

  public void note(ConfirmedBatches confirmed) {
    confirmed.write(path);
  }

  public Path database() {
    return path.resolve(DATABASE);
  }

  public Path writeAheadLog() {
    return path.resolve(WRITE_AHEAD_LOG);
  }

  public Path batchLog() {
    return path.resolve(BATCH_LOG);
  }

  Path logChecksums() {
    return path.resolve(LogChecksums.FILE);
  }

  public Path unstoredGaps() {
    return path.resolve(UNSTORED_GAPS);
  }

  public Path clock() {
    return path.resolve(CLOCK);
  }

  /** Returns null while a backup is copying the files. */
  public @Nullable FileLock tryLockForCheckpoints() throws IOException {
    try {
      return locks.checkpoints().tryLock();
    } catch (OverlappingFileLockException heldInThisProcess) {
      return null;
    }
  }

  public long freeBytes() {
    return path.toFile().getUsableSpace();
  }

  /** Makes the names of the files durable, which DuckDB leaves to the file system. */
  public void syncNames() throws IOException {
    DurableFiles.sync(path);
  }

  @Override
  public void close() throws IOException {
    try {
      locks.release();
    } finally {
      OPEN_IN_THIS_PROCESS.remove(path);
    }
  }
}
