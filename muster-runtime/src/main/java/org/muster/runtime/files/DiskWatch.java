package org.muster.runtime.files;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.Commit;
import org.muster.core.files.Committer;
import org.muster.core.runtime.Cancellable;
import org.slf4j.LoggerFactory;

/**
 * Finds out that a file system has stopped completing writes. It keeps sending a probe through the
 * queue in which the audit log's entries wait. A disk that fails a write is not stalled, since
 * nobody waits for it. Thread-safe.
 *
 * <p>Time is counted in looks, so a process that was itself paused does not blame its disk.
 */
final class DiskWatch implements AutoCloseable {
  /** A probe that so many looks find unfinished shows a stall. */
  static final int LOOKS_UNTIL_STALLED = 6;

  /** One probe in so many writes something itself, for a site that is idle. */
  static final int PROBES_PER_WRITE = 10;

  private final Path folder;
  private final Committer committer;
  private final List<Runnable> listeners = new ArrayList<>();
  private boolean isProbing;
  private int looks;
  private long probes;

  /** It has no name, and so leaves nothing behind. */
  private volatile @Nullable FileChannel file;

  DiskWatch(Path folder, Committer committer) {
    this.folder = folder;
    this.committer = committer;
  }

  synchronized boolean isStalled() {
    return looks >= LOOKS_UNTIL_STALLED;
  }

  /** The listener runs at each change, on any thread, and must not block. */
  synchronized Cancellable listen(Runnable listener) {
    listeners.add(listener);
    return () -> forget(listener);
  }

  private synchronized void forget(Runnable listener) {
    listeners.remove(listener);
  }

  /** Call it regularly. It does not touch the disk. */
  synchronized void look() {
    if (!isProbing && !listeners.isEmpty()) {
      isProbing = true;
      boolean writes = ++probes % PROBES_PER_WRITE == 0;
      committer.commitSoon(writes ? this::write : () -> Commit.DONE, _ -> probed());
    } else if (isProbing && ++looks == LOOKS_UNTIL_STALLED) {
      LoggerFactory.getLogger(DiskWatch.class).warn("event=disk_stalled folder={}", folder);
      listeners.forEach(Runnable::run);
    }
  }

  private Commit write() throws IOException {
    FileChannel open = file;
    if (open == null) {
      Path name = folder.resolve(".probe-" + UUID.randomUUID());
      open = FileChannel.open(name, CREATE_NEW, WRITE, DELETE_ON_CLOSE);
      file = open;
    }
    open.write(ByteBuffer.allocate(1), 0);
    open.force(false);
    return Commit.DONE;
  }

  private synchronized void probed() {
    boolean wasStalled = isStalled();
    isProbing = false;
    looks = 0;
    if (wasStalled) {
      LoggerFactory.getLogger(DiskWatch.class).info("event=disk_resumed folder={}", folder);
      listeners.forEach(Runnable::run);
    }
  }

  /** It blocks. */
  @Override
  public void close() {
    try (FileChannel _ = file) {
      file = null;
    } catch (IOException ofNoUse) {
      LoggerFactory.getLogger(DiskWatch.class).debug("Cannot close a probe's file", ofNoUse);
    }
  }
}
