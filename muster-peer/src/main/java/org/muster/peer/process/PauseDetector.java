package org.muster.peer.process;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Notices that the thread which reads requests has been paused, as in a long collection or on a
 * starved machine. A request that is read just afterwards may have been waiting all that time.
 */
final class PauseDetector {
  /** The most that a question is taken to have waited before it was read. */
  private static final long MOST_WAITED_MILLIS = 1_000;

  private static final long GAP_MILLIS = 200;

  private volatile long beatAtNanos = System.nanoTime();
  private volatile long lastBeatLateMillis;

  PauseDetector(ScheduledExecutorService thread) {
    var _ = thread.scheduleWithFixedDelay(this::beat, 0, GAP_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns the length of a pause that has only just ended. It works even if the overdue heartbeat
   * has not run yet.
   */
  long presumedWaitMillis() {
    return Math.min(MOST_WAITED_MILLIS, Math.max(overdueMillis(), lastBeatLateMillis));
  }

  private void beat() {
    lastBeatLateMillis = overdueMillis();
    beatAtNanos = System.nanoTime();
  }

  private long overdueMillis() {
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beatAtNanos) - GAP_MILLIS);
  }
}
