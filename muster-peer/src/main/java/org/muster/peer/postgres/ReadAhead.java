package org.muster.peer.postgres;

import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a client's bytes on another thread, to see it hang up while its question is awaited. */
final class ReadAhead {
  private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);
  private static final int MOST_BYTES = 16 << 10;

  private ReadAhead() {}

  /** Gives the same bytes. Closing both streams ends the thread. */
  static InputStream of(InputStream client, Runnable onHangUp) throws IOException {
    PipedOutputStream pipe = new PipedOutputStream();
    InputStream bytes = new PipedInputStream(pipe, MOST_BYTES);
    Thread.ofVirtual()
        .name("postgres-reader")
        .start(
            () -> {
              pump(client, pipe);
              onHangUp.run();
            });
    return bytes;
  }

  private static void pump(InputStream client, PipedOutputStream pipe) {
    byte[] buffer = new byte[MOST_BYTES / 2];
    try (pipe) {
      for (int count = client.read(buffer); count >= 0; count = client.read(buffer)) {
        pipe.write(buffer, 0, count);
        // Otherwise the reader wakes only once a second.
        pipe.flush();
      }
    } catch (IOException gone) {
      LOG.debug("A PostgreSQL client has gone", gone);
    }
  }
}
