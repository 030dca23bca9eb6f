package org.muster.peer.audit;

import com.google.common.base.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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
  private static final int MAX_UNWRITTEN_CHARACTERS = 2 << 20;

  private final Loop loop;
  private final Executor threads;
  private final AuditFiles files;
  private final long keptBytes;
  private final Object writing = new Object();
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
   * @param threads for waiting on the disk. It must run two tasks at once, so that no entry waits
   *     while an hour is compressed
   */
  public AuditLog(Loop loop, Executor threads, AuditFiles files, long keptBytes) {
    this.loop = loop;
    this.threads = threads;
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

  /** Whether one more entry can wait in memory, even if the log cannot be written. */
  public boolean canQueue() {
    synchronized (unwritten) {
      return unwritten.size() < MAX_UNWRITTEN
          && unwritten.stream().mapToLong(AuditLog::charactersOf).sum() < MAX_UNWRITTEN_CHARACTERS;
    }
  }

  private static int charactersOf(AuditEntry entry) {
    return entry.asked().sql().length() + Strings.nullToEmpty(entry.packedSql()).length();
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
    write();
    synchronized (tidying) {
      synchronized (writing) {
        closed = true;
      }
    }
  }

  private void beginWrite() {
    List<Consumer<Boolean>> group = List.copyOf(waiting);
    waiting.clear();
    threads.execute(
        () -> {
          boolean isOnDisk = write();
          loop.execute(() -> written(group, isOnDisk));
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

  private boolean write() {
    synchronized (writing) {
      if (closed) {
        return false;
      }
      List<AuditEntry> entries;
      synchronized (unwritten) {
        entries = List.copyOf(unwritten);
      }
      try {
        if (!entries.isEmpty()) {
          files.append(entries);
        }
        synchronized (unwritten) {
          unwritten.subList(0, entries.size()).clear();
        }
        failing = false;
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        // Whatever went wrong, those who wait must be told, and the write must be tried again.
        if (!failing) {
          LOG.warn("Declining questions until the audit log can be written: {}", e.toString());
        }
        failing = true;
      }
      return !failing;
    }
  }

  private void tidySoon() {
    hasGrown = true;
    if (!tidyIsDue) {
      tidyIsDue = true;
      hasGrown = false;
      threads.execute(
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
