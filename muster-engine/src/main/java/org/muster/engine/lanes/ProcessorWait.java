package org.muster.engine.lanes;

import java.time.Duration;

/** How long running jobs have lately stood still, which they do on a machine that is saturated. */
final class ProcessorWait {
  private static final double MEMORY_NANOS = (double) Duration.ofSeconds(4).toNanos();

  /** One long job must not pass for a saturated machine. */
  private static final long LONGEST_NANOS = Duration.ofMillis(100).toNanos();

  /** Nor must a few, so a mean of fewer is scaled down. */
  private static final int ENOUGH_JOBS = 20;

  private double jobs;
  private double waitedNanos;
  private long updatedAtNanos;

  ProcessorWait(long nowNanos) {
    updatedAtNanos = nowNanos;
  }

  void add(long nanos, long nowNanos) {
    forget(nowNanos);
    jobs++;
    waitedNanos += (double) Math.clamp(nanos, 0, LONGEST_NANOS);
  }

  long meanMillis(long nowNanos) {
    forget(nowNanos);
    return Math.round(waitedNanos / Math.max(jobs, ENOUGH_JOBS) / 1e6);
  }

  private void forget(long nowNanos) {
    double kept = Math.exp((updatedAtNanos - nowNanos) / MEMORY_NANOS);
    jobs *= kept;
    waitedNanos *= kept;
    updatedAtNanos = nowNanos;
  }
}
