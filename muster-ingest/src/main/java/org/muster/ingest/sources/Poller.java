package org.muster.ingest.sources;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.muster.core.lists.RefusedListException;

/** A thread that repeats one step until it is closed, whatever the step throws. */
final class Poller implements Closeable {
  private static final Duration HURRY_EVERY = Duration.ofMillis(20);

  interface Step {
    /** Returns true if there is more to do at once. */
    boolean run() throws IOException;
  }

  private final CountDownLatch stop = new CountDownLatch(1);
  private final Thread thread;

  Poller(SourceStatus status, Duration pause, Step step) {
    thread =
        Thread.ofPlatform().name(status.name()).daemon().unstarted(() -> loop(status, pause, step));
    thread.start();
  }

  private void loop(SourceStatus status, Duration pause, Step step) {
    Duration wait;
    do {
      try {
        wait = step.run() ? Duration.ZERO : pause;
        status.working();
      } catch (IOException | RuntimeException e) {
        wait =
            e instanceof RefusedListException feed
                ? Comparators.max(pause, feed.retryAfter())
                : pause;
        if (stop.getCount() > 0) {
          status.failing(e);
        }
      }
    } while (!Uninterruptibles.awaitUninterruptibly(stop, wait));
  }

  /**
   * Returns once the last step has ended, so that none runs beside a successor's. The thread is not
   * interrupted, because that would close any file that the step is using.
   */
  @Override
  public void close() {
    close(() -> {});
  }

  /** Works like {@link #close()}, and keeps asking the step to end early. */
  void close(Runnable hurry) {
    stop.countDown();
    while (thread.isAlive()) {
      hurry.run();
      Uninterruptibles.joinUninterruptibly(thread, HURRY_EVERY);
    }
  }
}
