package org.muster.protocol.scheduling.admission;

import static org.muster.protocol.scheduling.admission.OwnLoad.PERIOD_MILLIS;

import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/**
 * The newest stretch of time in which the pact's queue has been long. Only then does the rate of
 * answers show what the pact can do, rather than what it was asked.
 */
final class Spell {
  /** A queue is long if it has this many queries, and takes {@link #LONG_MILLIS} to be served. */
  private static final int LONG_QUERIES = 8;

  static final long LONG_MILLIS = 6_000;
  private static final long MEMORY_MILLIS = 3_000;

  private final Loop loop;
  private final PactLoad pact;
  private long since;
  private long until = Long.MIN_VALUE;
  private double rateBefore;

  Spell(Loop loop, PactLoad pact) {
    this.loop = loop;
    this.pact = pact;
  }

  /** Takes in the newest reports. Half of the queries that are allowed are never too few. */
  void review(double allowed) {
    if (pact.open()
        > Math.max(
            Math.min(LONG_QUERIES, allowed / 2),
            Math.max(pact.rate(), quickRate()) * LONG_MILLIS)) {
      if (!isOn()) {
        since = loop.now();
        rateBefore = pact.rate();
      }
      until = loop.now() + MEMORY_MILLIS;
    }
  }

  boolean isOn() {
    return wasOnSince(loop.now());
  }

  boolean wasOnSince(long moment) {
    return moment < until;
  }

  /** Whether it has lasted long enough for {@link #rate} to be the pact's best. */
  boolean isMeasured() {
    return isOn() && ageMillis() >= LONG_MILLIS;
  }

  long ageMillis() {
    return loop.now() - since;
  }

  /** Quick answers show a pact that has warmed up, long before the mean of its rate does. */
  double quickRate() {
    return pact.count(LoadReport::getQuick) / OwnLoad.RECENT_MILLIS;
  }

  /** The answers per millisecond before it began. */
  double rateBefore() {
    return rateBefore;
  }

  /** As {@link PactLoad#rate}, without the part of the period in which the pact had less to do. */
  double rate() {
    long millis = isOn() ? Math.clamp(ageMillis(), LONG_MILLIS, PERIOD_MILLIS) : PERIOD_MILLIS;
    double served = pact.rate() * PERIOD_MILLIS - rateBefore * (PERIOD_MILLIS - millis);
    return Math.max(pact.rate(), served / millis);
  }
}
