package org.muster.runtime.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that a folder has been put back by a tool that skips unchanged files, such as {@code rsync
 * -a}. Such a tool leaves the folder's {@linkplain FileDisk#stamp stamps} alone, but it must
 * replace the tripwire, a file that changes after every write. The peer makes that file anew each
 * time, so it was modified when it was born, and when its inode last changed. A new owner or hard
 * link alters only the last of those times. A copy has the modification of its original, and both
 * other times are later.
 *
 * <p>A rollback of the volume keeps all those times. Until the machine reboots, the {@link
 * FolderMemory} shows that. After a reboot, {@link #ownDisk} has another {@linkplain FileDisk#boot
 * boot}, as it has at every start if there is no such memory. Thread-safe.
 */
public final class Tripwire {
  private static final Logger LOG = LoggerFactory.getLogger(Tripwire.class);
  private static final String FILE = "tripwire";

  /** A file system may read the clock once for each of the two times. */
  private static final long LEEWAY_MICROS = 20_000;

  /** Such tools compare whole seconds, so the length changes too. The file stays one hole. */
  private static final int LENGTHS = 4_096;

  private final Path file;
  private final Executor renewer;
  private final FileDisk ownDisk;

  /** The writes that no renewal has followed yet. While there are any, the renewer is at work. */
  private final AtomicLong unfollowed = new AtomicLong();

  /** A tripwire that was copied is the only evidence until the stamps have changed. */
  private final boolean mustStayTripped;

  /** Gives the folder new stamps if it has been put back, and then renews the tripwire. */
  public Tripwire(Path folder, Executor renewer) throws IOException {
    this(folder, Path.of("/dev/shm"), bootSeconds(), renewer);
  }

  Tripwire(Path folder, Path memoryRoot, long bootSeconds, Executor renewer) throws IOException {
    this.renewer = renewer;
    FileDisk disk = new FileDisk(folder);
    file = disk.file(FILE);
    FolderMemory memory = memoryOf(folder, memoryRoot, bootSeconds);
    boolean isRolledBack = memory != null && memory.isContradicted();
    mustStayTripped = (isRolledBack || isCopy(file)) && !changeStamps(disk);
    if (isRolledBack && !mustStayTripped) {
      requireNonNull(memory).forget();
    }
    ownDisk =
        memory == null || mustStayTripped
            ? new FileDisk(folder, List.of((_, _) -> renewSoon()), FolderMemory.newBoot())
            : new FileDisk(folder, List.of(memory, (_, _) -> renewSoon()), memory.boot());
    renew();
  }

  /** On Linux the monotonic clock counts from the boot. */
  private static long bootSeconds() {
    return Instant.now().minusNanos(System.nanoTime()).getEpochSecond();
  }

  private static @Nullable FolderMemory memoryOf(Path folder, Path root, long bootSeconds) {
    try {
      return new FolderMemory(folder, root, bootSeconds);
    } catch (IOException unusable) {
      LOG.warn("Only other members can show a rollback of {}: {}", folder, unusable.toString());
      return null;
    }
  }

  /** Returns the tripwire's own folder, covered. All writes to it must go through this disk. */
  public FileDisk ownDisk() {
    return ownDisk;
  }

  private static boolean isCopy(Path file) throws IOException {
    if (Files.notExists(file)) {
      return false;
    }
    InodeTimes times = InodeTimes.of(file);
    return Math.abs(times.changeMicros()) > LEEWAY_MICROS
        && Math.abs(times.birthMicros()) > LEEWAY_MICROS;
  }

  private static boolean changeStamps(FileDisk disk) {
    try {
      disk.changeStamps();
      return true;
    } catch (IOException readOnly) {
      LOG.warn("Cannot record that the site's marks are copies: {}", readOnly.toString());
      return false;
    }
  }

  /**
   * Opens a disk each of whose writes is followed by a renewal of the tripwire. It may be in any
   * folder, so a write does not wait for the tripwire's disk.
   */
  public FileDisk cover(Path folder) throws IOException {
    return new FileDisk(folder, List.of((_, _) -> renewSoon()), 0);
  }

  private void renewSoon() {
    if (unfollowed.getAndIncrement() == 0) {
      renewer.execute(this::followWrites);
    }
  }

  private void followWrites() {
    for (long writes = unfollowed.get(); writes > 0; writes = unfollowed.addAndGet(-writes)) {
      renew();
    }
  }

  /** If this fails, as on a full disk, the file is still changed in place. */
  private void replaceInode() {
    Path draft = file.resolveSibling("." + FILE);
    try {
      Files.deleteIfExists(draft);
      Files.move(Files.createFile(draft), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException unwritable) {
      LOG.debug("Cannot replace {}", file, unwritable);
    }
  }

  private void renew() {
    if (!mustStayTripped) {
      long length = file.toFile().length();
      replaceInode();
      try (RandomAccessFile tripwire = new RandomAccessFile(file.toFile(), "rw")) {
        tripwire.setLength((length + 1) % LENGTHS);
      } catch (IOException unwritable) {
        LOG.debug("Cannot renew {}", file, unwritable);
      }
    }
  }
}
