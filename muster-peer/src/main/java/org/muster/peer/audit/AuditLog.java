package org.muster.peer.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.muster.core.files.Commit;
import org.muster.core.files.Committer;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes entries on the loop, and says when each is on the disk. Those that come during one sync
 * share the next. Entries reach the disk in order, so one that is there vouches for all before it.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final long RETRY_MILLIS = 1_000;
  private static final long TIDY_GAP_MILLIS = 1_000;
  private static final long TIDY_RETRY_MILLIS = 10_000;
  private static final int MAX_UNWRITTEN = 10_000;

  private final Loop loop;
  private final Committer committer;
  private final Executor tidier;
  private final AuditFiles files;
  private final long keptBytes;

  /** Held from the start of an append until its outcome is known, and for ever after the close. */
  private final Semaphore writing = new Semaphore(1);

  private final Object tidying = new Object();

  /** The loop adds to it, and the thread that writes takes from it. It is its own lock. */
  private final List<AuditEntry> unwritten = new ArrayList<>();

  /** Those who wait for the write that has not begun yet. */
  private final List<Consumer<Boolean>> waiting = new ArrayList<>();

  private boolean writeIsDue;
  private boolean tidyIsDue;
  private boolean hasGrown;
  private volatile boolean failing;
  private volatile boolean closed;
  private volatile Set<String> crowdedOut = Set.of();

  /**
   * @param tidier apart from the committer's thread, so that no entry waits while an hour is
   *     compressed
   */
  public AuditLog(
      Loop loop, Committer committer, Executor tidier, AuditFiles files, long keptBytes) {
    this.loop = loop;
    this.committer = committer;
    this.tidier = tidier;
    this.files = files;
    this.keptBytes = keptBytes;
    loop.execute(this::tidySoon);
  }

  /**
   * Returns false while the log cannot be written, or too many entries are waiting for the disk.
   * Thread-safe.
   */
  public boolean hasRoom() {
    synchronized (unwritten) {
      return !failing && unwritten.size() < MAX_UNWRITTEN;
    }
  }

  /** Whether the log is full of recent entries, of which this site has more than an equal share. */
  public boolean isFullFor(String asker) {
    return crowdedOut.contains(asker);
  }

  /** Adds an entry for which nothing has to wait. */
  public void add(AuditEntry entry) {
    add(entry, _ -> {});
  }

  /**
   * Adds an entry, and later tells {@code done} on the loop whether it is on the disk. If it is
   * not, it is still written once that is possible.
   */
  public void add(AuditEntry entry, Consumer<Boolean> done) {
    synchronized (unwritten) {
      unwritten.add(entry);
    }
    waiting.add(done);
    if (!writeIsDue) {
      writeIsDue = true;
      loop.execute(this::beginWrite);
    }
  }

  /** Writes the waiting entries, and blocks until the files are no longer being changed. */
  @Override
  public void close() {
    synchronized (tidying) {
      if (!closed) {
        closed = true;
        writing.acquireUninterruptibly();
        Append last = new Append();
        try {
          last.writeWaiting().finishAlone();
        } catch (IOException failure) {
          LOG.warn("The last entries of the audit log are lost: {}", failure.toString());
        }
      }
    }
  }

  private void beginWrite() {
    List<Consumer<Boolean>> group = List.copyOf(waiting);
    waiting.clear();
    Append append = new Append();
    committer.commit(
        append::begin,
        failure -> {
          append.end(failure);
          loop.execute(() -> written(group, failure.isEmpty()));
        });
  }

  private void written(List<Consumer<Boolean>> group, boolean isOnDisk) {
    // Each is a task of its own, so that one that throws does not strand the others.
    group.forEach(done -> loop.execute(() -> done.accept(isOnDisk)));
    if (!isOnDisk) {
      loop.schedule(RETRY_MILLIS, this::beginWrite);
    } else if (!waiting.isEmpty()) {
      beginWrite();
    } else {
      writeIsDue = false;
    }
    tidySoon();
  }

  /** One append, of all the entries that are waiting when the committer comes to it. */
  private final class Append {
    private boolean hasBegun;
    private List<AuditEntry> entries = List.of();

    Commit begin() throws IOException {
      hasBegun = !closed && writing.tryAcquire();
      if (!hasBegun) {
        throw new IOException("The audit log is closed");
      }
      return writeWaiting();
    }

    Commit writeWaiting() throws IOException {
      synchronized (unwritten) {
        entries = List.copyOf(unwritten);
      }
      return entries.isEmpty() ? Commit.DONE : files.append(entries);
    }

    void end(Optional<IOException> failure) {
      if (!hasBegun) {
        return;
      }
      if (failure.isEmpty()) {
        synchronized (unwritten) {
          unwritten.subList(0, entries.size()).clear();
        }
      } else if (!failing) {
        LOG.warn(
            "Declining questions until the audit log can be written: {}", failure.get().toString());
      }
      failing = failure.isPresent();
      writing.release();
    }
  }

  private void tidySoon() {
    hasGrown = true;
    if (!tidyIsDue) {
      tidyIsDue = true;
      hasGrown = false;
      tidier.execute(
          () -> {
            boolean isTidy = tidy();
            loop.execute(
                () ->
                    loop.schedule(
                        isTidy ? TIDY_GAP_MILLIS : TIDY_RETRY_MILLIS, () -> rested(isTidy)));
          });
    }
  }

  private void rested(boolean wasTidy) {
    tidyIsDue = false;
    if (hasGrown || !wasTidy) {
      tidySoon();
    }
  }

  private boolean tidy() {
    synchronized (tidying) {
      try {
        if (!closed) {
          crowdedOut = files.tidy(keptBytes);
        }
        return true;
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        LOG.warn("Cannot tidy the audit log, and will try again: {}", e.toString());
        return false;
      }
    }
  }
}
