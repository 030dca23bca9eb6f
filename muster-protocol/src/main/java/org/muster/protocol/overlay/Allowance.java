package org.muster.protocol.overlay;

import org.muster.core.runtime.Loop;

/** A token bucket on the loop's clock, for frames whose number must not grow with lateness. */
final class Allowance {
  private final Loop loop;
  private final long gapMillis;
  private final int burst;

  /** When the bucket will be full again if no more is taken. */
  private long fullAt = Contact.NEVER;

  /**
   * @param gapMillis the time in which it gains one token
   */
  Allowance(Loop loop, long gapMillis, int burst) {
    this.loop = loop;
    this.gapMillis = gapMillis;
    this.burst = burst;
  }

  /** Takes a token, and says whether there was one. */
  boolean take() {
    if (nextAt() > loop.now()) {
      return false;
    }
    fullAt = Math.max(fullAt, loop.now()) + gapMillis;
    return true;
  }

  /** The moment from which there is a token. */
  long nextAt() {
    return fullAt - (burst - 1) * gapMillis;
  }
}
