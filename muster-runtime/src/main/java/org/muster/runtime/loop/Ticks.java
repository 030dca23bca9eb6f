package org.muster.runtime.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Has an event loop wake at a fixed period instead of for each event, as a network card coalesces
 * interrupts. Each waking finds the processor's caches cold, so ten events cost little more than
 * three. Frames, timers and other threads' results all wait for the next tick.
 *
 * <p>That pays only if processors are short. So the period follows how long the loop has to wait
 * for one anyway, and on a machine with time to spare there are no ticks. Only the loop's own
 * thread may call this. journal/ticks.md has the measurements.
 */
final class Ticks implements SelectStrategy {
  /** Ticks begin at this wait, which is when the cores are about two thirds busy. */
  private static final long LEAST_WAIT_PERCENT = 125;

  /** They grow with it, and have their longest period at this one, with about nine tenths busy. */
  private static final long FULL_WAIT_PERCENT = 250;

  private static final long REVIEW_GAP_NANOS = MILLISECONDS.toNanos(500);

  private final LongSupplier waitPercent;
  private long allowedUntilNanos = System.nanoTime();
  private long hurriedUntilNanos = allowedUntilNanos;
  private long reviewAtNanos = allowedUntilNanos;
  private long tickedAtNanos = allowedUntilNanos;
  private long recentWaitPercent = LEAST_WAIT_PERCENT;
  private long periodMillis;

  /**
   * @param waitPercent gives how long the calling thread has lately waited for a processor, against
   *     how long it ran
   */
  Ticks(LongSupplier waitPercent) {
    this.waitPercent = waitPercent;
  }

  void allowFor(long millis, long longestMillis) {
    long now = System.nanoTime();
    allowedUntilNanos = now + MILLISECONDS.toNanos(millis);
    if (now - reviewAtNanos >= 0) {
      reviewAtNanos = now + REVIEW_GAP_NANOS;
      recentWaitPercent =
          Math.clamp(waitPercent.getAsLong(), LEAST_WAIT_PERCENT, FULL_WAIT_PERCENT);
    }
    periodMillis =
        longestMillis
            * (recentWaitPercent - LEAST_WAIT_PERCENT)
            / (FULL_WAIT_PERCENT - LEAST_WAIT_PERCENT);
  }

  void suspendFor(long millis) {
    long until = System.nanoTime() + MILLISECONDS.toNanos(millis);
    if (until - hurriedUntilNanos > 0) {
      hurriedUntilNanos = until;
    }
  }

  long periodMillis() {
    return periodMillis > 0 && System.nanoTime() - allowedUntilNanos < 0 ? periodMillis : 0;
  }

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return poll.get();
    }
    if (periodMillis() == 0 || System.nanoTime() - hurriedUntilNanos < 0) {
      return SELECT;
    }
    // What has come during the work finds the caches warm.
    int ready = poll.get();
    if (ready > 0) {
      return ready;
    }
    LockSupport.parkNanos(tickedAtNanos + MILLISECONDS.toNanos(periodMillis) - System.nanoTime());
    tickedAtNanos = System.nanoTime();
    return poll.get();
  }
}
