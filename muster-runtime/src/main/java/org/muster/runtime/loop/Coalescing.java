package org.muster.runtime.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Has an event loop poll at a fixed period instead of waking for each event, as a network card
 * coalesces interrupts. Each waking finds the processor's caches cold, so several events cost
 * little more than one. Only the loop's thread may use it.
 */
final class Coalescing implements SelectStrategy {
  /** A paced link may send this far ahead, so a longer period would leave it idle. */
  static final long PERIOD_MILLIS = 20;

  private static final long HASTE_MILLIS = 30;

  private long untilNanos = System.nanoTime();
  private long hasteUntilNanos = untilNanos;
  private long polledAtNanos = untilNanos;

  void allowFor(long millis) {
    untilNanos = System.nanoTime() + MILLISECONDS.toNanos(millis);
  }

  void suspend() {
    hasteUntilNanos = System.nanoTime() + MILLISECONDS.toNanos(HASTE_MILLIS);
  }

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    if (!hasTasks) {
      long now = System.nanoTime();
      if (now - untilNanos >= 0 || now - hasteUntilNanos < 0) {
        return SELECT;
      }
      LockSupport.parkNanos(polledAtNanos + MILLISECONDS.toNanos(PERIOD_MILLIS) - now);
      polledAtNanos = System.nanoTime();
    }
    return poll.get();
  }
}
