package org.muster.engine.lanes;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Interruption;
import org.muster.core.runtime.ThreadPriority;
import org.slf4j.LoggerFactory;

/**
 * A pool of threads in which long jobs cannot hold up short ones: a multilevel feedback queue.
 *
 * <p>There are four lanes, for short, medium, long and very long jobs. Each has its own threads and
 * its own queue, and every job starts in the first. A job that has used more processor time than
 * its lane allows moves to the next lane, which frees its place. If the next lane has room, the job
 * simply goes on running. Otherwise it is stopped, and starts again when its turn comes there,
 * because a DuckDB statement cannot be paused. A job that finds out early that it is long says so,
 * and moves on at once. So a job never waits for longer than its lane's limit for each job ahead of
 * it, and the number of jobs that hold memory is bounded.
 *
 * <p>Each place also has a share of the memory outside the heap, which is larger in the later
 * lanes. A job that needs more moves on in the same way ({@link JobMemory}). So all jobs together
 * stay within the pool's memory, and a small one never waits for a large one to give some back.
 *
 * <p>A job that goes on long after it was told to stop is <em>stuck</em>, which takes a bug. It
 * gives up its place, and further jobs of the same asker are shed until it ends. So one member
 * cannot take all the threads by repeating such a question.
 *
 * <p>All lanes have the same priority in the kernel. With a lower one, a large merge would get
 * almost no processor time on a machine that is busy with other work. But one thread keeps the
 * process's own priority, for <em>urgent</em> jobs. It uses a free place in the second lane, and so
 * no further memory. While it or that lane is busy, urgent jobs are served like any others.
 *
 * <p>Thread-safe.
 */
public final class Lanes implements AutoCloseable {
  private static final Duration SHORT_LIMIT = Duration.ofMillis(200);
  private static final Duration MEDIUM_LIMIT = Duration.ofSeconds(2);

  /** Half of the default deadline. A job that needs more belongs to a patient question. */
  private static final Duration LONG_LIMIT = Duration.ofSeconds(10);

  private static final Duration NO_LIMIT = Duration.ofNanos(Long.MAX_VALUE);
  private static final Duration SUPERVISION_PERIOD = Duration.ofMillis(25);

  private static final Duration TIME_TO_STOP = Duration.ofSeconds(10);

  /** The planner and the engine recurse as deep as a question is nested. */
  private static final long STACK_BYTES = 8 << 20;

  private static final ThreadMXBean THREAD_TIMES = ManagementFactory.getThreadMXBean();

  /** Adds nanoseconds to the processor time of the job that the calling thread runs. */
  private static final ScopedValue<LongConsumer> CHARGE = ScopedValue.newInstance();

  static final ScopedValue<JobMemory> MEMORY = ScopedValue.newInstance();

  /** What a job does. */
  public interface Work {
    /**
     * Must call {@link Interruption#check} often, let its exception pass, and throw nothing else.
     * After that exception it may be run again, so it must have no effect until it is complete.
     */
    void run();

    /** Called in place of {@link #run} if too many jobs are waiting and this one is the last. */
    void shed();

    /**
     * The member for whom the job is done. Empty for the peer's own work, which is never barred.
     */
    default String asker() {
      return "";
    }

    /** Whether it should not wait behind the running jobs, nor yield to other processes. */
    default boolean isUrgent() {
      return false;
    }
  }

  /** How soon the supervisor looks at the jobs again. Waking it costs as much as a small job. */
  private enum Watch {
    /** When a job starts. */
    NONE,
    /** Before any job can have outgrown its lane, or when one is cancelled. */
    LOOSE,
    /** After one period, because a job has been told to stop. */
    CLOSE
  }

  private static final class Lane {
    final int places;
    final long limitNanos;
    final long bytesOfAPlace;
    final @Nullable Lane next;
    final Set<Run> running = new LinkedHashSet<>();
    final NavigableSet<Job> waiting = new TreeSet<>();

    /** A moving average of how long a job keeps its place, by the clock. */
    double typicalNanos;

    Lane(int places, Duration limit, long bytes, @Nullable Lane next) {
      this.places = places;
      this.bytesOfAPlace = Math.min(bytes / places, JobMemory.MOST_BYTES);
      this.limitNanos = limit.toNanos();
      this.next = next;
    }

    /** Whether one more job could enter without passing any that wait. */
    boolean hasRoom() {
      return running.size() + waiting.size() < places;
    }
  }

  private static final class Job implements Comparable<Job> {
    final long precedence;
    final long key;
    final long number;
    final Work work;
    boolean cancelled;
    boolean isRunning;

    Job(long precedence, long key, long number, Work work) {
      this.precedence = precedence;
      this.key = key;
      this.number = number;
      this.work = work;
    }

    @Override
    public int compareTo(Job other) {
      if (precedence != other.precedence) {
        return Long.compare(precedence, other.precedence);
      }
      return key != other.key ? Long.compare(key, other.key) : Long.compare(number, other.number);
    }
  }

  /** One attempt at a job. It is made on the thread that runs it. */
  private final class Run implements JobMemory {
    final Job job;
    final Interruption interruption = new Interruption();
    final long threadId = Thread.currentThread().threadId();
    final String threadName = Thread.currentThread().getName();
    final long processorNanosAtStart = THREAD_TIMES.getCurrentThreadCpuTime();
    final long startedAtNanos = System.nanoTime();
    long chargedNanos;
    volatile Lane lane;
    long enteredLaneAtNanos = System.nanoTime();

    /** The lane in which the job is to start again, once this attempt has stopped. */
    @Nullable Lane restartIn;

    /** Counted in the supervisor's periods, so that a pause of the whole process adds nothing. */
    Duration sinceToldToStop = Duration.ZERO;

    Run(Job job, Lane lane) {
      this.job = job;
      this.lane = lane;
    }

    boolean mustStop() {
      return job.cancelled || restartIn != null;
    }

    long processorNanos() {
      return THREAD_TIMES.getThreadCpuTime(threadId) - processorNanosAtStart + chargedNanos;
    }

    @Override
    public long bytes() {
      return lane.bytesOfAPlace;
    }

    @Override
    public boolean growTo(long bytes) {
      return bytes <= bytes() || moveToRoomFor(this, bytes);
    }
  }

  private final List<Lane> lanes;

  /** Those of the first lane's waiting jobs that the thread for urgent jobs may take. */
  private final NavigableSet<Job> urgent = new TreeSet<>();

  private final Set<Run> stuck = new LinkedHashSet<>();
  private final Slowdown slowdown = new Slowdown();
  private final Duration timeToStop;
  private final int maxWaiting;
  private final int niceness;
  private final Thread.Builder threadBuilder;
  private final Set<Thread> threads = new LinkedHashSet<>();
  private final Thread supervisor;
  private final Thread forUrgent;
  private boolean isUrgentThreadFree = true;
  private int idleThreads;
  private long submitted;
  private Watch watch = Watch.NONE;
  private boolean hasStartedSinceLook;
  private volatile boolean closed;

  /**
   * Most threads start only when they are needed.
   *
   * @param places how many short jobs may run at once; the other lanes' sizes follow from it
   * @param niceness how far the threads' priority is below the process's, as Linux counts it
   * @param memoryBytes what all jobs together may hold outside the heap
   */
  public Lanes(String name, int places, int maxWaiting, int niceness, long memoryBytes) {
    this(name, places, maxWaiting, niceness, memoryBytes, TIME_TO_STOP);
  }

  /** For jobs that hold nothing outside the heap. */
  public Lanes(String name, int places, int maxWaiting, int niceness) {
    this(name, places, maxWaiting, niceness, TIME_TO_STOP);
  }

  Lanes(String name, int places, int maxWaiting, int niceness, Duration timeToStop) {
    this(name, places, maxWaiting, niceness, 0, timeToStop);
  }

  private Lanes(
      String name,
      int places,
      int maxWaiting,
      int niceness,
      long memoryBytes,
      Duration timeToStop) {
    this.timeToStop = timeToStop;
    long percent = memoryBytes / 100;
    Lane fourth = new Lane(Math.max(1, places / 4), NO_LIMIT, 60 * percent, null);
    Lane third = new Lane(Math.max(1, places / 2), LONG_LIMIT, 15 * percent, fourth);
    Lane second = new Lane(places, MEDIUM_LIMIT, 15 * percent, third);
    this.lanes =
        List.of(new Lane(places, SHORT_LIMIT, 10 * percent, second), second, third, fourth);
    this.maxWaiting = maxWaiting;
    this.niceness = niceness;
    threadBuilder = Thread.ofPlatform().name(name + "-", 0).daemon().stackSize(STACK_BYTES);
    supervisor = Thread.ofPlatform().name(name + "-lanes").daemon().unstarted(this::supervise);
    supervisor.start();
    // Started here, because a thread inherits the priority of the thread that starts it.
    forUrgent = threadBuilder.start(() -> serve(this::takeUrgent));
    threads.add(forUrgent);
  }

  /** Within a lane, jobs start in the order of precedence, then of key, then of submission. */
  public synchronized Cancellable submit(long precedence, long key, Work work) {
    Job job = new Job(precedence, key, submitted++, work);
    enqueue(job, lanes.getFirst());
    startWhatCanStart();
    return () -> cancel(job);
  }

  /**
   * Says that the calling job is not a short one, so that it leaves the first lane at once. Like
   * {@link Interruption#check}, this throws if the job has to stop.
   */
  public static void declareLong() {
    charge(SHORT_LIMIT);
  }

  /** Counts processor time that other threads have spent on the calling job. It may throw too. */
  static void charge(Duration processorTime) {
    CHARGE.orElse(_ -> {}).accept(processorTime.toNanos());
    Interruption.check();
  }

  private synchronized void charge(Run run, long nanos) {
    run.chargedNanos += nanos;
    moveIfOverLimit(run);
    if (run.mustStop()) {
      throw new CancellationException();
    }
  }

  private synchronized boolean moveToRoomFor(Run run, long bytes) {
    Lane target = run.lane;
    while (target != null && target.bytesOfAPlace < bytes) {
      target = target.next;
    }
    if (target != null && target != run.lane && !run.mustStop()) {
      move(run, target);
    }
    if (run.mustStop()) {
      throw new CancellationException();
    }
    return target != null;
  }

  /** About how long the waiting jobs will take. Long jobs delay nobody else, and do not count. */
  public synchronized long backlogMillis() {
    double nanos = 0;
    for (Lane lane : lanes.subList(0, 2)) {
      nanos += lane.waiting.size() * lane.typicalNanos / lane.places;
    }
    return TimeUnit.NANOSECONDS.toMillis((long) nanos);
  }

  /** See {@link Slowdown}. */
  public synchronized int slowdownPercent() {
    return slowdown.percent();
  }

  /** For how long the oldest stuck job has been told to stop. Zero if no job is stuck. */
  public synchronized Duration longestStuck() {
    return stuck.stream()
        .map(run -> run.sinceToldToStop)
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  @Override
  public void close() {
    List<Thread> started;
    synchronized (this) {
      closed = true;
      lanes.forEach(lane -> lane.waiting.clear());
      urgent.clear();
      runs().forEach(run -> run.job.cancelled = true);
      started = List.copyOf(threads);
      notifyAll();
    }
    LockSupport.unpark(supervisor);
    LockSupport.unpark(forUrgent);
    started.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(1)));
  }

  private synchronized void cancel(Job job) {
    job.cancelled = true;
    lanes.forEach(lane -> lane.waiting.remove(job));
    urgent.remove(job);
    if (canStartUrgent()) {
      LockSupport.unpark(forUrgent);
    }
    if (job.isRunning && watch != Watch.CLOSE) {
      watch = Watch.CLOSE;
      LockSupport.unpark(supervisor);
    }
  }

  private void enqueue(Job job, Lane lane) {
    String asker = job.work.asker();
    if (!stuck.isEmpty()
        && !asker.isEmpty()
        && stuck.stream().anyMatch(run -> run.job.work.asker().equals(asker))) {
      job.work.shed();
      return;
    }
    lane.waiting.add(job);
    if (lane == lanes.getFirst() && job.work.isUrgent()) {
      urgent.add(job);
    }
    if (closed || lane.waiting.size() > maxWaiting) {
      Job last = lane.waiting.removeLast();
      urgent.remove(last);
      last.work.shed();
    }
  }

  /** Makes sure that a thread is awake for each job that has a free place. */
  private void startWhatCanStart() {
    int startable = 0;
    for (Lane lane : lanes) {
      startable += startableIn(lane);
    }
    if (canStartUrgent()) {
      LockSupport.unpark(forUrgent);
    }
    for (int i = 0; i < startable; i++) {
      notify();
    }
    for (; idleThreads < startable; idleThreads++) {
      threads.add(threadBuilder.start(ThreadPriority.lowered(niceness, () -> serve(this::take))));
    }
  }

  /** How many of the lane's waiting jobs the ordinary threads could start now. */
  private int startableIn(Lane lane) {
    int forUrgentThread = lane == lanes.getFirst() && canStartUrgent() ? 1 : 0;
    return Math.min(lane.waiting.size() - forUrgentThread, lane.places - lane.running.size());
  }

  private boolean canStartUrgent() {
    return isUrgentThreadFree && !urgent.isEmpty() && lanes.get(1).hasRoom();
  }

  private List<Run> runs() {
    Set<Run> runs = new LinkedHashSet<>();
    for (Lane lane : lanes) {
      runs.addAll(lane.running);
    }
    runs.addAll(stuck);
    return new ArrayList<>(runs);
  }

  private void serve(Supplier<@Nullable Run> next) {
    for (Run run = next.get(); run != null; run = next.get()) {
      boolean stopped = false;
      try {
        Run current = run;
        ScopedValue.where(CHARGE, nanos -> charge(current, nanos))
            .where(MEMORY, current)
            .run(() -> current.interruption.run(current.job.work::run));
      } catch (CancellationException e) {
        stopped = true;
      } catch (RuntimeException | Error bug) {
        LoggerFactory.getLogger(Lanes.class).error("A job failed unexpectedly", bug);
      } finally {
        finish(run, stopped);
      }
    }
  }

  /** Waits for a job. Null if the thread is to end. */
  private synchronized @Nullable Run take() {
    try {
      while (!closed) {
        for (Lane lane : lanes) {
          if (startableIn(lane) > 0) {
            Job job = nextIn(lane);
            lane.waiting.remove(job);
            urgent.remove(job);
            idleThreads--;
            return start(job, lane);
          }
        }
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    idleThreads--;
    threads.remove(Thread.currentThread());
    startWhatCanStart();
    return null;
  }

  /** Passes over the job that the thread for urgent jobs is about to take. */
  private Job nextIn(Lane lane) {
    Job first = lane.waiting.getFirst();
    return canStartUrgent() && first == urgent.getFirst()
        ? requireNonNull(lane.waiting.higher(first))
        : first;
  }

  /** Waits for an urgent job. Null if the thread is to end. */
  private @Nullable Run takeUrgent() {
    while (!closed) {
      synchronized (this) {
        if (canStartUrgent()) {
          Job job = urgent.removeFirst();
          lanes.getFirst().waiting.remove(job);
          isUrgentThreadFree = false;
          return start(job, lanes.get(1));
        }
      }
      LockSupport.park();
    }
    return null;
  }

  private Run start(Job job, Lane lane) {
    Run run = new Run(job, lane);
    enter(run, lane);
    run.job.isRunning = true;
    hasStartedSinceLook = true;
    if (watch == Watch.NONE) {
      watch = Watch.LOOSE;
      LockSupport.unpark(supervisor);
    }
    return run;
  }

  private synchronized void finish(Run run, boolean stopped) {
    run.job.isRunning = false;
    long now = System.nanoTime();
    long worked = run.processorNanos();
    slowdown.add(now - run.startedAtNanos, worked);
    stuck.remove(run);
    leaveLane(run);
    boolean wasUrgentThread = Thread.currentThread().equals(forUrgent);
    if (wasUrgentThread) {
      isUrgentThreadFree = true;
    } else {
      idleThreads++;
    }
    boolean startsAgain = stopped && run.restartIn != null && !run.job.cancelled;
    if (startsAgain) {
      enqueue(run.job, requireNonNull(run.restartIn));
    }
    // Otherwise only this thread's place has become free, and it takes the next job itself.
    if (startsAgain || wasUrgentThread || canStartUrgent()) {
      startWhatCanStart();
    }
  }

  private static void enter(Run run, Lane lane) {
    run.lane = lane;
    run.enteredLaneAtNanos = System.nanoTime();
    lane.running.add(run);
  }

  private static void leaveLane(Run run) {
    Lane lane = run.lane;
    if (lane.running.remove(run)) {
      lane.typicalNanos += (System.nanoTime() - run.enteredLaneAtNanos - lane.typicalNanos) / 64;
    }
  }

  /** Moves or stops the jobs that have outgrown their lanes, and stops those that are cancelled. */
  private void supervise() {
    while (true) {
      List<Run> toStop = new ArrayList<>();
      long restNanos = SHORT_LIMIT.toNanos();
      Watch next;
      synchronized (this) {
        List<Run> runs = runs();
        // From the last lane back, so that a job can take the place that another has just left.
        for (Run run : runs.reversed()) {
          moveIfOverLimit(run);
          if (run.mustStop()) {
            toStop.add(run);
            noteStillRunning(run);
          }
          restNanos = Math.min(restNanos, run.lane.limitNanos - run.processorNanos());
        }
        if (runs.isEmpty() && closed) {
          return;
        }
        if (!toStop.isEmpty()) {
          next = Watch.CLOSE;
        } else {
          next = runs.isEmpty() && !hasStartedSinceLook ? Watch.NONE : Watch.LOOSE;
        }
        watch = next;
        hasStartedSinceLook = false;
      }
      for (Run run : toStop) {
        run.interruption.request();
      }
      switch (next) {
        case NONE -> LockSupport.park();
        case LOOSE -> LockSupport.parkNanos(Math.max(restNanos, SUPERVISION_PERIOD.toNanos()));
        case CLOSE -> LockSupport.parkNanos(SUPERVISION_PERIOD.toNanos());
      }
    }
  }

  private void noteStillRunning(Run run) {
    run.sinceToldToStop = run.sinceToldToStop.plus(SUPERVISION_PERIOD);
    if (run.sinceToldToStop.compareTo(timeToStop) < 0 || !stuck.add(run)) {
      return;
    }
    LoggerFactory.getLogger(Lanes.class)
        .warn("event=job_stuck thread={} asker={}", run.threadName, run.job.work.asker());
    // A stuck job keeps its memory, so only as many are replaced as the lanes have places.
    if (stuck.size() <= lanes.stream().mapToInt(lane -> lane.places).sum()) {
      run.lane.running.remove(run);
      startWhatCanStart();
    }
  }

  private void moveIfOverLimit(Run run) {
    Lane next = run.lane.next;
    if (next != null && !run.mustStop() && run.processorNanos() > run.lane.limitNanos) {
      move(run, next);
    }
  }

  private void move(Run run, Lane next) {
    if (next.hasRoom()) {
      leaveLane(run);
      enter(run, next);
      startWhatCanStart();
    } else {
      run.restartIn = next;
    }
  }
}
