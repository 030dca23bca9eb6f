package org.muster.protocol.overlay;

import java.util.function.BooleanSupplier;
import org.muster.core.runtime.Loop;

/**
 * Quickens renewals while frames are being lost, and slows them while the pact is busy.
 *
 * <p>Renewals and retries thin out with time, which suits a slow pact. But only a renewal repairs a
 * loss, and a query is a dozen calls in a row, each as slow as the unluckiest of many. So while
 * losses go on, nothing thins out. Starved peers are the exception: their calls lapse because
 * renewals are late, and more renewals would be later still.
 *
 * <p>When every query waits seconds in queues, a stall that is noticed half a second sooner gains
 * nothing, and the probes would be most of the frames.
 */
final class Tempo {
  private static final long MEMORY_MILLIS = 10_000;
  private static final long LONGEST_GAP_MILLIS = 200;

  private static final long SHORTEST_BUSY_GAP_MILLIS = 1_000;

  private final Loop loop;
  private final BooleanSupplier mostAreStarved;
  private long busyUntil = Contact.NEVER;
  private long lastAt = Contact.NEVER;
  private long lastButOneAt = Contact.NEVER;

  Tempo(Loop loop, BooleanSupplier mostAreStarved) {
    this.mostAreStarved = mostAreStarved;
    this.loop = loop;
  }

  /** A callee knew nothing of a call. Once, that is only a restart. */
  void noteLoss() {
    lastButOneAt = lastAt;
    lastAt = loop.now();
  }

  void noteBusyFor(long millis) {
    busyUntil = loop.now() + millis;
  }

  long relax(long gapMillis) {
    return loop.now() < busyUntil || mostAreStarved.getAsBoolean()
        ? Math.max(gapMillis, SHORTEST_BUSY_GAP_MILLIS)
        : gapMillis;
  }

  long quicken(long gapMillis) {
    return loop.now() - lastButOneAt < MEMORY_MILLIS && !mostAreStarved.getAsBoolean()
        ? Math.min(gapMillis, LONGEST_GAP_MILLIS)
        : gapMillis;
  }
}
