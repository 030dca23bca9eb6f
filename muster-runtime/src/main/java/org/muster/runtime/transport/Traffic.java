package org.muster.runtime.transport;

/** Counts of what was carried, without the overhead of TLS and TCP. */
public final class Traffic {
  long bytesSent;
  long bytesReceived;
  long framesSent;
  long framesReceived;
  long framesDropped;
  long connections;

  Traffic() {}

  public long bytesSent() {
    return bytesSent;
  }

  public long bytesReceived() {
    return bytesReceived;
  }

  public long framesSent() {
    return framesSent;
  }

  public long framesReceived() {
    return framesReceived;
  }

  /** Returns how many frames were dropped because a queue was full. */
  public long framesDropped() {
    return framesDropped;
  }

  /** Returns how many connections completed their handshake. */
  public long connections() {
    return connections;
  }

  Traffic add(Traffic other) {
    bytesSent += other.bytesSent;
    bytesReceived += other.bytesReceived;
    framesSent += other.framesSent;
    framesReceived += other.framesReceived;
    framesDropped += other.framesDropped;
    connections += other.connections;
    return this;
  }
}
