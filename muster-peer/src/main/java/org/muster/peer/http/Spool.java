package org.muster.peer.http;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The folder in which one server's large bodies wait, and the threads that touch their files. Each
 * body has at most one task waiting, and one more to close its file. Thread-safe.
 */
final class Spool implements Executor {
  /** How long a request waits for one write, before it is refused. */
  static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Path folder;
  private final Executor writing = newThread("spool");
  private final Executor handling = newThread("spooled");

  private volatile boolean isBusy;
  private volatile long busySinceNanos;

  Spool(Path folder) {
    this.folder = folder;
  }

  /** The thread ends when it is idle. */
  private static Executor newThread(String name) {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name(name).daemon().factory());
  }

  /** Whether a further task would only wait behind one that is overdue. */
  boolean isStalled() {
    return isBusy && System.nanoTime() - busySinceNanos >= PATIENCE.toNanos();
  }

  @Override
  public void execute(Runnable task) {
    writing.execute(
        () -> {
          busySinceNanos = System.nanoTime();
          isBusy = true;
          try {
            task.run();
          } finally {
            isBusy = false;
          }
        });
  }

  /** Runs the handler of a request whose body is in a file. It does not wait behind a write. */
  void handle(Runnable handler) {
    handling.execute(handler);
  }

  /**
   * It blocks. The file is unlinked as soon as it is open, so not even a crash leaves it behind.
   */
  FileChannel newFile() throws IOException {
    Path path = folder.resolve("upload-" + UUID.randomUUID());
    return FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
  }
}
