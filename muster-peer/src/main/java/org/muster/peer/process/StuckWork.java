package org.muster.peer.process;

import java.time.Duration;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/**
 * Ends the process if a cancelled job has run on for minutes, since nothing else can take back its
 * thread and its memory. The service manager then starts the peer again.
 *
 * <p>One question runs at every site, so such a job is likely to be stuck at all of them. Each
 * process therefore draws its own patience, and the pact does not restart all at once.
 */
final class StuckWork implements Runnable {
  private static final Duration LEAST_PATIENCE = Duration.ofMinutes(5);
  private static final Duration MOST_PATIENCE = Duration.ofMinutes(30);

  private final Supplier<Duration> longestStuck;
  private final Runnable endProcess;
  private final Duration patience;

  StuckWork(Supplier<Duration> longestStuck, RandomGenerator random, Runnable endProcess) {
    this.longestStuck = longestStuck;
    this.endProcess = endProcess;
    patience =
        Duration.ofSeconds(random.nextLong(LEAST_PATIENCE.toSeconds(), MOST_PATIENCE.toSeconds()));
  }

  @Override
  public void run() {
    if (longestStuck.get().compareTo(patience) > 0) {
      LoggerFactory.getLogger(StuckWork.class)
          .error(
              "A cancelled job has run on for {} minutes, so this peer ends.",
              patience.toMinutes());
      endProcess.run();
    }
  }
}
