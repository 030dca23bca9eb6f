package org.muster.engine.lanes;

import java.time.Duration;

/**
 * How much longer the last few hundred jobs took by the clock than on the processor. Unlike their
 * waits, that says how crowded the machine is whatever the site's size.
 */
final class Slowdown {
  private static final double KEPT = 1 - 1 / 128.0;

  /** As if this much work had not waited at all, so that a few small jobs prove nothing. */
  private static final double PRIOR_NANOS = (double) Duration.ofMillis(50).toNanos();

  /** A job that took longer counts for only this much, so that one pause proves nothing either. */
  private static final double LONGEST_NANOS = (double) Duration.ofMillis(100).toNanos();

  private double waitedNanos;
  private double workedNanos;

  void add(long clockNanos, long processorNanos) {
    double weight = LONGEST_NANOS / Math.max(LONGEST_NANOS, (double) clockNanos);
    waitedNanos = KEPT * waitedNanos + weight * Math.max(0, clockNanos - processorNanos);
    workedNanos = KEPT * workedNanos + weight * processorNanos;
  }

  int percent() {
    return (int) (100 * waitedNanos / (workedNanos + PRIOR_NANOS));
  }
}
