package org.muster.testkit.world;

import java.util.function.DoubleConsumer;
import org.muster.core.runtime.Cancellable;

/** One piece of work that a process does beside its loop. */
final class TimedThread implements Cancellable {
  private final TimedProcess process;
  private final boolean ofEngine;
  private final boolean nice;
  private final DoubleConsumer finished;
  private double leftMillis;
  private double usedMillis;
  private boolean ended;

  /** The callback is given the processor time that the work took. */
  TimedThread(
      TimedProcess process,
      double millis,
      boolean ofEngine,
      boolean nice,
      DoubleConsumer finished) {
    this.process = process;
    this.ofEngine = ofEngine;
    this.nice = nice;
    this.finished = finished;
    leftMillis = millis;
  }

  @Override
  public void cancel() {
    ended = true;
  }

  boolean isNice() {
    return nice;
  }

  boolean canRun() {
    return !ended && process.isRunning();
  }

  boolean hasEnded() {
    return ended || process.isStopped();
  }

  /** Runs for at most this share of a millisecond, and returns the share that it used. */
  double run(double share, double speed) {
    ended = leftMillis <= share * speed;
    double used = ended ? leftMillis / speed : share;
    leftMillis -= used * speed;
    usedMillis += used;
    process.countThread(used, ofEngine);
    if (ended) {
      finished.accept(usedMillis);
    }
    return used;
  }
}
