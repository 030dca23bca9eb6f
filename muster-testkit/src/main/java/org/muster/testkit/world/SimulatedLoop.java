package org.muster.testkit.world;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * The loop of one process. No callback runs while it is paused or once it dies. Callbacks take no
 * time, unless the host is on a {@link TimedMachine}.
 */
public final class SimulatedLoop implements Loop {
  private static final int LONGEST_OFFLOAD_STEP_MILLIS = 8;

  private final Host host;
  private final EventQueue events;
  private final RandomGenerator random;
  private final long origin;
  private final ArrayDeque<Runnable> overdue = new ArrayDeque<>();
  final @Nullable TimedProcess timed;
  private boolean paused;
  private boolean stopped;
  private boolean diskStalls;
  private long diskDelayMillis;
  private boolean computingStalls;
  private long tickMillis;
  private long allowedTickMillis;
  private long stepsToFault;
  private Runnable fault = () -> {};

  SimulatedLoop(Host host, EventQueue events, RandomGenerator random) {
    this.host = host;
    this.events = events;
    this.random = random;
    // Two processes' clocks have nothing in common, so code that compares them should fail.
    origin = random.nextLong(1L << 32);
    TimedMachine machine = host.machine();
    timed = machine == null ? null : new TimedProcess(host, this, machine);
  }

  /** The process's account, if its work takes time. */
  public Optional<TimedProcess> timed() {
    return Optional.ofNullable(timed);
  }

  /**
   * Runs a task that touches anything outside this process. A callback must do so through this, in
   * case other machines are running.
   */
  public void affectWorld(Runnable effect) {
    if (timed == null) {
      effect.run();
    } else {
      timed.affectWorld(effect);
    }
  }

  /** Injects a fault after this many more callbacks, so that it can fall between any two steps. */
  public void afterSteps(int steps, Runnable fault) {
    stepsToFault = steps;
    this.fault = fault;
  }

  /** Work that is given to {@link #offload} from now on takes that much longer. */
  public void slowDisk(long millis) {
    diskDelayMillis = millis;
  }

  /** No work that is given to {@link #offload} from now on ever ends. */
  public void stallDisk() {
    diskStalls = true;
  }

  /** No work that is given to {@link #compute} from now on ever ends. */
  public void stallComputing() {
    computingStalls = true;
  }

  /** Has the protocol behave as on a loop that ticks. Events still come at once. */
  public void claimTicksOf(long millis) {
    tickMillis = millis;
  }

  @Override
  public void allowTicksFor(long millis, long longestPeriodMillis) {
    allowedTickMillis = longestPeriodMillis;
  }

  /** The longest tick that the protocol last allowed, or zero. */
  public long allowedTickMillis() {
    return allowedTickMillis;
  }

  @Override
  public long tickMillis() {
    return tickMillis;
  }

  @Override
  public long now() {
    return origin + events.now();
  }

  @Override
  public long wallClock() {
    return World.EPOCH_MILLIS + events.now() + host.clockErrorMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    return timed == null ? scheduleInWorld(delayMillis, task) : timed.schedule(delayMillis, task);
  }

  /** For the transport's own steps, which touch other hosts and cost nothing. */
  Cancellable scheduleInWorld(long delayMillis, Runnable task) {
    Timer timer = new Timer(task);
    events.add(events.now() + Math.min(delayMillis, Long.MAX_VALUE / 2), timer);
    return timer;
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> done) {
    if (timed != null) {
      timed.offload(work, done);
    } else if (!diskStalls) {
      runAside(diskDelayMillis, work, done);
    }
  }

  @Override
  public <T> void compute(Supplier<T> work, Consumer<T> done) {
    if (timed != null) {
      timed.compute(work, done);
    } else if (!computingStalls) {
      runAside(0, work, done);
    }
  }

  /**
   * Runs the work and its callback as two events, so that a crash can come before the work or
   * between the two.
   */
  private <T> void runAside(long delayMillis, Supplier<T> work, Consumer<T> done) {
    schedule(
        delayMillis + random.nextInt(LONGEST_OFFLOAD_STEP_MILLIS),
        () -> {
          T result = work.get();
          schedule(random.nextInt(LONGEST_OFFLOAD_STEP_MILLIS), () -> done.accept(result));
        });
  }

  /**
   * Runs a callback now, if the process is running. Call it only as a simulation event of its own,
   * never inside another callback.
   */
  void run(Runnable task) {
    if (stopped) {
      return;
    }
    if (paused || !overdue.isEmpty()) {
      overdue.add(task);
      return;
    }
    step(task);
  }

  void step(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      throw new IllegalStateException(host.site() + " threw at " + events.now() + " ms: " + e, e);
    }
    if (--stepsToFault == 0) {
      fault.run();
    }
  }

  void pause() {
    paused = !stopped;
  }

  void resume() {
    paused = false;
    events.add(
        events.now(),
        () -> {
          while (!paused && !overdue.isEmpty()) {
            step(overdue.remove());
          }
        });
  }

  void stop() {
    stopped = true;
    paused = false;
    overdue.clear();
  }

  boolean isPaused() {
    return paused;
  }

  boolean isStopped() {
    return stopped;
  }

  private final class Timer implements Runnable, Cancellable {
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        SimulatedLoop.this.run(this::fire);
      }
    }

    // Runs the timer's task, unless it was cancelled while it was overdue.
    private void fire() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
