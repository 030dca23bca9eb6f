package org.muster.peer.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit log's write buffer. It takes entries on the loop, and writes them together a second
 * later. No question waits for the disk; the price is that a crash loses the last second.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final long DELAY_MILLIS = 1_000;
  private static final int MAX_UNWRITTEN = 10_000;

  private final Loop loop;
  private final AuditFiles files;
  private final long keptBytes;
  private final Object writing = new Object();
  private final List<AuditEntry> unwritten = new ArrayList<>();
  private boolean writeIsDue;
  private boolean failing;
  private volatile Set<String> crowdedOut = Set.of();

  public AuditLog(Loop loop, AuditFiles files, long keptBytes) {
    this.loop = loop;
    this.files = files;
    this.keptBytes = keptBytes;
  }

  /**
   * Returns false once too many entries are waiting for the disk. A site must not release what it
   * cannot record.
   */
  public synchronized boolean hasRoom() {
    return unwritten.size() < MAX_UNWRITTEN;
  }

  /** Whether the log is full of recent entries, of which this site has more than an equal share. */
  public boolean isFullFor(String asker) {
    return crowdedOut.contains(asker);
  }

  public synchronized void add(AuditEntry entry) {
    unwritten.add(entry);
    writeSoon();
  }

  /** Writes the waiting entries, and blocks until that is done. */
  @Override
  public void close() {
    write();
  }

  private synchronized void writeSoon() {
    if (!writeIsDue && !unwritten.isEmpty()) {
      writeIsDue = true;
      loop.schedule(DELAY_MILLIS, () -> loop.offload(this::write, this::written));
    }
  }

  private synchronized void written(boolean unused) {
    writeIsDue = false;
    writeSoon();
  }

  private boolean write() {
    synchronized (writing) {
      List<AuditEntry> entries = waiting();
      try {
        if (!entries.isEmpty()) {
          crowdedOut = files.append(entries, keptBytes);
        }
        forget(entries.size());
        failing = false;
      } catch (IOException e) {
        if (!failing) {
          LOG.warn("Cannot write the audit log, and will keep trying: {}", e.toString());
        }
        failing = true;
      }
      return !failing;
    }
  }

  private synchronized List<AuditEntry> waiting() {
    return List.copyOf(unwritten);
  }

  private synchronized void forget(int count) {
    unwritten.subList(0, count).clear();
  }
}
