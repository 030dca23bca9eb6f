package org.muster.ingest.lines;

import com.google.protobuf.ByteString;

/**
 * What a sender's lines have shown, and its later lines need. It outlasts the parser of one batch
 * or one configuration. Lines may be read twice, as a refused batch's are. Thread-safe.
 */
public final class SenderMemory {
  final Relays relays = new Relays();
  final CutMessages cuts = new CutMessages();
  final AsaConnections connections = new AsaConnections();

  /** Returns the part that later lines cannot show again. */
  public ByteString save() {
    return connections.save();
  }

  public void restore(ByteString saved) {
    connections.restore(saved);
  }
}
