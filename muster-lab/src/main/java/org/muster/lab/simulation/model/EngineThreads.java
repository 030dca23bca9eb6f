package org.muster.lab.simulation.model;

import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.testkit.world.TimedProcess;
import org.muster.testkit.world.Trail;

/**
 * The engine's threads on a shared machine. As in the real engine's lanes, two short jobs run at a
 * time, and a job that proves long moves to a second lane.
 */
final class EngineThreads implements Jobs {
  private static final int PLACES = 2;
  private static final double SHORT_MILLIS = 200;

  // The real engine's readings are averaged with these.
  private static final double LONGEST_COUNTED_MILLIS = 100;
  private static final double WAIT_MEMORY_MILLIS = 4_000;
  private static final int ENOUGH_JOBS = 20;
  private static final double SLOWDOWN_KEPT = 1 - 1 / 128.0;
  private static final double SLOWDOWN_PRIOR_MILLIS = 50;
  private static final double TYPICAL_JOBS = 8;

  private final TimedProcess process;
  private final Lane second = new Lane(Double.MAX_VALUE, null);
  private final Lane first = new Lane(SHORT_MILLIS, second);
  private long jobCount;
  private long waitsAt;
  private double waits;
  private double waitMillis;
  private double waitedMillis;
  private double workedMillis;

  EngineThreads(TimedProcess process) {
    this.process = process;
  }

  @Override
  public Cancellable submit(Query query, double millis, Runnable started, Runnable done) {
    Job job = new Job(query, millis, started, done);
    first.add(job);
    return job;
  }

  @Override
  public int size() {
    return first.running + first.waiting.size() + second.running + second.waiting.size();
  }

  @Override
  public long backlogMillis() {
    return Math.round(first.backlogMillis() + second.backlogMillis());
  }

  @Override
  public long processorWaitMillis() {
    forgetOldWaits();
    return Math.round(waitMillis / Math.max(waits, ENOUGH_JOBS));
  }

  @Override
  public int idlePercent() {
    return process.machine().idlePercent();
  }

  @Override
  public int slowdownPercent() {
    return (int) (100 * waitedMillis / (workedMillis + SLOWDOWN_PRIOR_MILLIS));
  }

  private void forgetOldWaits() {
    double kept = StrictMath.exp((waitsAt - process.now()) / WAIT_MEMORY_MILLIS);
    waits *= kept;
    waitMillis *= kept;
    waitsAt = process.now();
  }

  /** The clock counts whole milliseconds, of which a job may have left the last half unused. */
  private void record(long clockMillis, double processorMillis) {
    double waited = Math.max(0, clockMillis - Math.ceil(processorMillis));
    forgetOldWaits();
    waits++;
    waitMillis += Math.min(waited, LONGEST_COUNTED_MILLIS);
    double weight = LONGEST_COUNTED_MILLIS / Math.max(LONGEST_COUNTED_MILLIS, (double) clockMillis);
    waitedMillis = SLOWDOWN_KEPT * waitedMillis + weight * waited;
    workedMillis = SLOWDOWN_KEPT * workedMillis + weight * processorMillis;
  }

  private final class Lane {
    private final TreeSet<Job> waiting =
        new TreeSet<>(
            Comparator.<Job>comparingLong(job -> job.precedence)
                .thenComparingLong(job -> job.key)
                .thenComparingLong(job -> job.number));
    private final double limitMillis;
    private final @Nullable Lane next;
    private int running;
    private double typicalMillis;

    Lane(double limitMillis, @Nullable Lane next) {
      this.limitMillis = limitMillis;
      this.next = next;
    }

    double backlogMillis() {
      return waiting.size() * typicalMillis / PLACES;
    }

    void add(Job job) {
      job.lane = this;
      job.since = process.now();
      waiting.add(job);
      fill();
    }

    void fill() {
      while (running < PLACES && !waiting.isEmpty()) {
        Job job = waiting.removeFirst();
        running++;
        job.waited(Trail.Wait.QUEUE);
        if (next != null) {
          job.started.run();
          job.leftMillis = process.engineCost(job.leftMillis);
        }
        double millis = Math.min(job.leftMillis, limitMillis);
        job.leftMillis -= millis;
        job.thread = process.startEngineThread(millis, used -> finish(job, used));
      }
    }

    private void finish(Job job, double processorMillis) {
      long took = process.now() - job.since;
      typicalMillis += (took - typicalMillis) / TYPICAL_JOBS;
      record(took, processorMillis);
      job.waited(Trail.Wait.ENGINE);
      job.thread = null;
      running--;
      if (next != null && job.leftMillis > 0) {
        next.add(job);
      } else {
        process.execute(job.trail, job::deliver);
      }
      fill();
    }
  }

  private final class Job implements Cancellable {
    private final long precedence;
    private final long key;
    private final long number = jobCount++;
    private final Runnable started;
    private final Runnable done;
    private Lane lane = first;
    private @Nullable Cancellable thread;
    private Trail trail = process.trail();
    private double leftMillis;
    private long since;
    private boolean cancelled;

    Job(Query query, double millis, Runnable started, Runnable done) {
      precedence = Precedence.of(query);
      key = query.getKey();
      leftMillis = millis;
      this.started = started;
      this.done = done;
    }

    void waited(Trail.Wait wait) {
      trail = trail.then(wait, since, process.now(), process.host());
      since = process.now();
    }

    void deliver() {
      if (!cancelled) {
        done.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      lane.waiting.remove(this);
      if (thread != null) {
        thread.cancel();
        thread = null;
        lane.running--;
        lane.fill();
      }
    }
  }
}
