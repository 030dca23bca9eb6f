package org.muster.ingest.lines;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a sender's lines have shown, and its later lines need. It outlasts the parser of one batch
 * or one configuration. Lines may be read twice, as a refused batch's are. Thread-safe.
 */
public final class SenderMemory {
  private static final int MOST_WRITERS = 10_000;

  /** Each has a daemon of its own, which counts the repeats of its own last line. */
  record Writer(String address, String host) {}

  /** Those whose last line was not a firewall's message. */
  private final Set<Writer> afterOtherLines = ConcurrentHashMap.newKeySet();

  final Relays relays = new Relays();
  final CutMessages cuts = new CutMessages();
  final AsaConnections connections;
  final RecentReports reports;
  private final MemoryChanges changes;

  public SenderMemory() {
    changes = new MemoryChanges();
    connections = new AsaConnections(changes);
    reports = new RecentReports(changes);
  }

  private SenderMemory(AsaConnections connections, RecentReports reports, MemoryChanges changes) {
    this.changes = changes;
    this.reports = reports;
    this.connections = connections;
  }

  /**
   * Returns a memory that shares only the saved part, for a parser that may read any line again.
   */
  public SenderMemory forAnotherReading() {
    return new SenderMemory(connections, reports, changes);
  }

  /** Returns a memory for an import's next file, which must not store these reports' rows again. */
  public SenderMemory forTheNextFile() {
    return new SenderMemory(new AsaConnections(changes), reports, changes);
  }

  void noteLine(Writer writer, boolean isMessage) {
    if (isMessage) {
      afterOtherLines.remove(writer);
    } else if (afterOtherLines.size() < MOST_WRITERS) {
      afterOtherLines.add(writer);
    }
  }

  /** Returns whether the writer's last line was a firewall's message, or is not known. */
  boolean mayRepeatAMessage(Writer writer) {
    return !afterOtherLines.contains(writer);
  }

  /** Returns the part that later lines cannot show again. */
  public ByteString save() {
    return connections.save().concat(reports.save());
  }

  /**
   * Returns what to restore after all that was saved or taken before; nothing if only {@link #save}
   * can tell.
   */
  public Optional<ByteString> takeChanges() {
    return changes.take();
  }

  public void restore(ByteString saved) {
    ByteBuffer bytes = saved.asReadOnlyByteBuffer();
    while (bytes.remaining() >= AsaConnections.SAVED_BYTES) {
      long key = bytes.getLong();
      byte flags = bytes.get();
      if (!reports.restore(key, flags)) {
        connections.restore(key, flags);
      }
    }
  }
}
