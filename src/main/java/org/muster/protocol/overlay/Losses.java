package org.muster.protocol.overlay;

import org.muster.core.runtime.Loop;

/**
 * Whether frames are being lost around this peer, as they are when connections keep breaking.
 *
 * <p>Renewals and retries thin out with time, which suits a slow pact. But only a renewal repairs a
 * loss, and a query is a dozen calls in a row, each as slow as the unluckiest of many. So while
 * losses go on, nothing thins out.
 */
final class Losses {
  private static final long MEMORY_MILLIS = 10_000;
  private static final long LONGEST_GAP_MILLIS = 200;

  private final Loop loop;
  private long lastAt = Contact.NEVER;
  private long lastButOneAt = Contact.NEVER;

  Losses(Loop loop) {
    this.loop = loop;
  }

  /** A callee knew nothing of a call. Once, that is only a restart. */
  void note() {
    lastButOneAt = lastAt;
    lastAt = loop.now();
  }

  long shorten(long gapMillis) {
    return loop.now() - lastButOneAt < MEMORY_MILLIS
        ? Math.min(gapMillis, LONGEST_GAP_MILLIS)
        : gapMillis;
  }
}
