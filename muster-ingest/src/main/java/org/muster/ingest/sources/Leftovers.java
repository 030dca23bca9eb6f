package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Keeps trying to store what removed listeners hold, so that a removal cannot fail. */
final class Leftovers implements Closeable {
  private static final Duration TRY_EVERY = Duration.ofSeconds(1);

  private record Leftover(SourceStatus status, Closeable storing) {}

  private final Deque<Leftover> waiting = new ArrayDeque<>();
  private @Nullable Poller trying;

  /** Runs the storing now, and again until it succeeds. Meanwhile the status says why it fails. */
  void add(SourceStatus status, Closeable storing) {
    synchronized (this) {
      waiting.add(new Leftover(status, storing));
    }
    try {
      storeAll();
    } catch (IOException triedAgain) {
      if (trying == null) {
        trying = new Poller(new SourceStatus("removed listeners"), TRY_EVERY, this::storeAll);
      }
    }
  }

  private synchronized boolean storeAll() throws IOException {
    while (!waiting.isEmpty()) {
      try {
        waiting.getFirst().storing().close();
      } catch (IOException refused) {
        waiting.getFirst().status().failing(refused);
        throw refused;
      }
      waiting.removeFirst();
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    if (trying != null) {
      trying.close();
    }
    storeAll();
  }
}
