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
 * time, and a job that proves long moves to a second lane. One more thread, at the loop's priority,
 * takes urgent jobs while the second lane has room.
 */
final class EngineThreads implements Jobs {
  private static final int PLACES = 2;
  private static final double SHORT_MILLIS = 200;

  // The real engine's readings are averaged with these.
  private static final double LONGEST_COUNTED_MILLIS = 100;
  private static final double SLOWDOWN_KEPT = 1 - 1 / 128.0;
  private static final double SLOWDOWN_PRIOR_MILLIS = 50;
  private static final double TYPICAL_JOBS = 8;

  private final TimedProcess process;
  private final Lane second = new Lane(Double.MAX_VALUE, null);
  private final Lane first = new Lane(SHORT_MILLIS, second);
  private @Nullable Job onUrgentThread;
  private long jobCount;
  private double waitedMillis;
  private double workedMillis;

  EngineThreads(TimedProcess process) {
    this.process = process;
  }

  @Override
  public Cancellable submit(
      Query query, boolean isUrgent, double millis, Runnable started, Runnable done) {
    Job job = new Job(query, isUrgent, millis, started, done);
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
  public int slowdownPercent() {
    return (int) (100 * waitedMillis / (workedMillis + SLOWDOWN_PRIOR_MILLIS));
  }

  private void startWhatCanStart() {
    second.fill();
    if (onUrgentThread == null && second.running < PLACES) {
      first.waiting.stream().filter(job -> job.isUrgent).findFirst().ifPresent(this::startUrgent);
    }
    first.fill();
  }

  private void startUrgent(Job job) {
    first.waiting.remove(job);
    onUrgentThread = job;
    job.begin();
    second.run(job);
  }

  /** The clock counts whole milliseconds, of which a job may have left the last half unused. */
  private void record(long clockMillis, double processorMillis) {
    double waited = Math.max(0, clockMillis - Math.ceil(processorMillis));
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
      startWhatCanStart();
    }

    void fill() {
      while (running < PLACES && !waiting.isEmpty()) {
        Job job = waiting.removeFirst();
        if (next != null) {
          job.begin();
        }
        run(job);
      }
    }

    void run(Job job) {
      running++;
      job.lane = this;
      job.waited(Trail.Wait.QUEUE);
      double millis = Math.min(job.leftMillis, limitMillis);
      job.leftMillis -= millis;
      job.thread =
          process.startEngineThread(millis, job != onUrgentThread, used -> finish(job, used));
    }

    private void finish(Job job, double processorMillis) {
      long took = process.now() - job.since;
      typicalMillis += (took - typicalMillis) / TYPICAL_JOBS;
      record(took, processorMillis);
      job.waited(Trail.Wait.ENGINE);
      job.leaveThread();
      if (next != null && job.leftMillis > 0) {
        next.add(job);
      } else {
        process.execute(job.trail, job::deliver);
      }
      startWhatCanStart();
    }
  }

  private final class Job implements Cancellable {
    private final long precedence;
    private final long key;
    private final boolean isUrgent;
    private final long number = jobCount++;
    private final Runnable started;
    private final Runnable done;
    private Lane lane = first;
    private @Nullable Cancellable thread;
    private Trail trail = process.trail();
    private double leftMillis;
    private long since;
    private boolean cancelled;

    Job(Query query, boolean isUrgent, double millis, Runnable started, Runnable done) {
      this.isUrgent = isUrgent;
      precedence = Precedence.of(query);
      key = query.getKey();
      leftMillis = millis;
      this.started = started;
      this.done = done;
    }

    void begin() {
      started.run();
      leftMillis = process.engineCost(leftMillis);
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
        leaveThread();
        startWhatCanStart();
      }
    }

    void leaveThread() {
      thread = null;
      lane.running--;
      if (onUrgentThread == this) {
        onUrgentThread = null;
      }
    }
  }
}
