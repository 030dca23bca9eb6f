package org.muster.lab.simulation.model;

import java.util.Comparator;
import java.util.TreeSet;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/** One peer's processor: one job at a time, in the order that the engine's seam lays down. */
final class WorkQueue implements Jobs {

  private record Job(
      long precedence, long key, long number, double millis, Runnable started, Runnable done) {}

  private final ModelSite site;
  private final Loop loop;
  private final TreeSet<Job> waiting =
      new TreeSet<>(
          Comparator.comparingLong(Job::precedence)
              .thenComparingLong(Job::key)
              .thenComparingLong(Job::number));
  private Cancellable running = Cancellable.NOTHING;
  private long runningNumber = -1;
  private long busyUntil;
  private long jobCount;
  private double waitingMillis;

  WorkQueue(ModelSite site, Loop loop) {
    this.site = site;
    this.loop = loop;
  }

  @Override
  public Cancellable submit(
      Query query, boolean isUrgent, double millis, Runnable started, Runnable done) {
    Job job = new Job(Precedence.of(query), query.getKey(), jobCount++, millis, started, done);
    waiting.add(job);
    waitingMillis += millis;
    startNext();
    return () -> cancel(job);
  }

  @Override
  public long backlogMillis() {
    return Math.round(waitingMillis) + Math.max(0, busyUntil - loop.now());
  }

  @Override
  public int size() {
    return waiting.size() + (runningNumber < 0 ? 0 : 1);
  }

  @Override
  public int slowdownPercent() {
    return site.slowdownPercent();
  }

  private void cancel(Job job) {
    if (waiting.remove(job)) {
      waitingMillis -= job.millis();
    } else if (runningNumber == job.number()) {
      running.cancel();
      finishRunning();
    }
  }

  private void startNext() {
    if (runningNumber >= 0 || waiting.isEmpty()) {
      return;
    }
    Job job = waiting.removeFirst();
    job.started().run();
    long millis = site.occupy(job.millis());
    waitingMillis -= job.millis();
    runningNumber = job.number();
    busyUntil = loop.now() + millis;
    running =
        loop.schedule(
            millis,
            () -> {
              finishRunning();
              job.done().run();
            });
  }

  private void finishRunning() {
    runningNumber = -1;
    busyUntil = 0;
    site.vacate();
    startNext();
  }
}
