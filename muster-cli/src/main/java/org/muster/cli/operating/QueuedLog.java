package org.muster.cli.operating;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Stands between a peer and its standard error, whose reader may stop. Writing to it never waits.
 * Whole lines that find the queue full are dropped, and a line in their place says how many.
 * Thread-safe.
 */
final class QueuedLog extends OutputStream {
  static final int MOST_BYTES = 1 << 20;

  private final PrintStream target;
  private final BlockingQueue<Runnable> writes = new LinkedBlockingQueue<>();
  private ByteArrayOutputStream line = new ByteArrayOutputStream();
  private long queuedBytes;
  private long droppedLines;

  QueuedLog(PrintStream target) {
    this.target = target;
    Thread.ofPlatform().name("log").daemon().start(this::writeForEver);
  }

  /** Takes the place of {@code System.err}, and so also gets what bypasses the loggers. */
  static QueuedLog install() {
    QueuedLog log = new QueuedLog(System.err);
    System.setErr(new PrintStream(log, false, System.err.charset()));
    return log;
  }

  /** Gives {@code System.err} its own stream back. */
  void uninstall() {
    System.setErr(target);
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int from, int length) {
    line.write(bytes, from, length);
    if (length > 0 && bytes[from + length - 1] == '\n') {
      byte[] whole = line.toByteArray();
      line = new ByteArrayOutputStream();
      if (droppedLines > 0 || queuedBytes >= MOST_BYTES) {
        drop();
      } else {
        queuedBytes += whole.length;
        writes.add(() -> pass(whole));
      }
    }
  }

  /** Waits until all lines so far have been written, or for that long. */
  void drain(Duration patience) {
    CountDownLatch written = new CountDownLatch(1);
    writes.add(written::countDown);
    var _ = Uninterruptibles.awaitUninterruptibly(written, patience);
  }

  private void drop() {
    if (droppedLines++ == 0) {
      writes.add(this::tellOfDropped);
    }
  }

  private void pass(byte[] whole) {
    target.writeBytes(whole);
    target.flush();
    synchronized (this) {
      queuedBytes -= whole.length;
    }
  }

  private void tellOfDropped() {
    long lines;
    synchronized (this) {
      lines = droppedLines;
      droppedLines = 0;
    }
    target.println(Instant.now() + " WARN QueuedLog - event=log_dropped lines=" + lines);
  }

  private void writeForEver() {
    while (true) {
      Uninterruptibles.takeUninterruptibly(writes).run();
    }
  }
}
