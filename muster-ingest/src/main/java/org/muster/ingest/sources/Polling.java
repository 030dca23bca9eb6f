package org.muster.ingest.sources;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.muster.core.runtime.Interruption;

/** Repeats work as a source does, so that its failures show in the site's health. */
public interface Polling {
  /** One turn of the work. It may block, and is stopped by its {@link Interruption}. */
  interface Step {
    void run() throws IOException;
  }

  /** Closing the result returns once the last step has ended. */
  Closeable start(String name, Duration pause, Step step);

  /**
   * Runs each piece of work on a thread of its own.
   *
   * @param shown the statuses of all the site's sources, in which the work keeps its own
   */
  static Polling among(List<SourceStatus> shown) {
    return (name, pause, step) -> {
      SourceStatus status = new SourceStatus(name);
      AtomicReference<Interruption> work = new AtomicReference<>(new Interruption());
      shown.add(status);
      Poller poller =
          new Poller(
              status,
              pause,
              () -> {
                Interruption turn = new Interruption();
                work.set(turn);
                return turn.call(
                    () -> {
                      step.run();
                      return false;
                    });
              });
      return () -> {
        shown.remove(status);
        poller.close(() -> requireNonNull(work.get()).request());
      };
    };
  }
}
