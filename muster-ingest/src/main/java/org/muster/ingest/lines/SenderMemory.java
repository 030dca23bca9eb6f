package org.muster.ingest.lines;

import com.google.protobuf.ByteString;

/**
 * What a sender's lines have shown, and its later lines need. It outlasts the parser of one batch
 * or one configuration. Lines may be read twice, as a refused batch's are. Thread-safe.
 */
public final class SenderMemory {
  final Relays relays = new Relays();
  final CutMessages cuts = new CutMessages();
  final AsaConnections connections;

  public SenderMemory() {
    this(new AsaConnections());
  }

  private SenderMemory(AsaConnections connections) {
    this.connections = connections;
  }

  /**
   * Returns a memory that shares only the saved part, for a parser that may read any line again.
   */
  public SenderMemory forAnotherReading() {
    return new SenderMemory(connections);
  }

  /** Returns the part that later lines cannot show again. */
  public ByteString save() {
    return connections.save();
  }

  public void restore(ByteString saved) {
    connections.restore(saved);
  }
}
