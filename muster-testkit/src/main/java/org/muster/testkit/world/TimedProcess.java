package org.muster.testkit.world;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.testkit.world.Trail.Wait;

/**
 * A process on a {@link TimedMachine}. Its callbacks wait in a queue. Each runs in an instant, and
 * the loop then pays for it before it takes the next.
 */
public final class TimedProcess {
  /** After a shorter sleep, most of what the loop needs is still in the caches. */
  private static final long WARM_MILLIS = 2;

  private static final int SYNCS_PER_WRITE = 2;

  /** The spread of the logarithm of a sync's wait. */
  private static final double SYNC_SPREAD = 0.8;

  private record Callback(Runnable task, double millis, long readyAt, Trail trail) {}

  private final Host host;
  private final SimulatedLoop loop;
  private final TimedMachine machine;
  private final ArrayDeque<Callback> ready = new ArrayDeque<>();
  private Trail trail = Trail.NONE;
  private ColdCode coldLoop = ColdCode.none();
  private ColdCode coldEngine = ColdCode.none();
  private boolean hasWork;
  private double owedMillis;
  private long ranAt;
  private long collectsUntil;
  private double loopMillis;
  private double engineMillis;
  private double asideMillis;
  private long syncs;

  TimedProcess(Host host, SimulatedLoop loop, TimedMachine machine) {
    this.host = host;
    this.loop = loop;
    this.machine = machine;
  }

  /** What a process has spent so far. The times are those that Linux would count. */
  public record Usage(double loopMillis, double engineMillis, double asideMillis, long syncs) {}

  public Usage usage() {
    return new Usage(loopMillis, engineMillis, asideMillis, syncs);
  }

  public Host host() {
    return host;
  }

  TimedMachine machine() {
    return machine;
  }

  /** By the world's clock. */
  public long now() {
    return machine.now();
  }

  /** The waits that led to the callback that is running. */
  public Trail trail() {
    return trail;
  }

  public void startCold(ColdCode ofLoop, ColdCode ofEngine) {
    coldLoop = ofLoop;
    coldEngine = ofEngine;
  }

  /** Stops all of its threads, as a full collection of its garbage does. */
  public void collectFor(long millis) {
    collectsUntil = Math.max(collectsUntil, now() + millis);
  }

  /** Adds to the cost of the callback that is running. */
  public void charge(double millis) {
    owedMillis += coldLoop.cost(millis);
  }

  /** What a job of the engine costs now, which is more while its code is cold. */
  public double engineCost(double millis) {
    return coldEngine.cost(millis);
  }

  /**
   * Runs a job of the engine. The callback runs off the loop, with the time used.
   *
   * @param isNice whether it runs below the loop's priority
   */
  public Cancellable startEngineThread(double millis, boolean isNice, DoubleConsumer finished) {
    TimedThread thread = new TimedThread(this, millis, true, isNice, finished);
    machine.add(thread);
    return thread;
  }

  /** Wakes the loop for a task, as another thread of the process does. */
  public void execute(Trail cause, Runnable task) {
    post(cause, 0, task);
  }

  /** Writes and syncs a file that the simulation does not keep. */
  public void sync(Runnable done) {
    awaitDisk(trail, now(), 1, done.getClass(), done);
  }

  /** Computes for so long beside the loop. */
  public void compute(double millis, Runnable done) {
    compute(millis, done.getClass(), done);
  }

  /** Runs a task that touches anything outside this process, once the machines have stopped. */
  void affectWorld(Runnable effect) {
    machine.affectWorld(effect);
  }

  Cancellable schedule(long delayMillis, Runnable task) {
    Timer timer = new Timer(task);
    if (delayMillis <= 0) {
      post(trail, 0, timer::fire);
    } else {
      machine.after(delayMillis, timer);
    }
    return timer;
  }

  <T> void offload(Supplier<T> work, Consumer<T> done) {
    Trail cause = trail;
    long from = now();
    start(
        machine.tariff().offload(),
        _ -> {
          long writes = host.writes();
          T result = work.get();
          long count = SYNCS_PER_WRITE * (host.writes() - writes);
          awaitDisk(cause, from, count, work.getClass(), () -> done.accept(result));
        });
  }

  <T> void compute(Supplier<T> work, Consumer<T> done) {
    Tariff tariff = machine.tariff();
    double millis = tariff.computing().applyAsDouble(work.getClass().getNestHost());
    compute(tariff.offload() + millis, work.getClass(), () -> done.accept(work.get()));
  }

  /**
   * Queues a callback.
   *
   * @param millis what it costs before it begins
   */
  void post(Trail cause, double millis, Runnable task) {
    if (loop.isStopped()) {
      return;
    }
    long now = now();
    ready.add(new Callback(task, millis, now, cause));
    if (!hasWork) {
      hasWork = true;
      machine.add(this);
    }
  }

  boolean isRunning() {
    return !loop.isStopped() && !loop.isPaused() && now() >= collectsUntil;
  }

  boolean isStopped() {
    return loop.isStopped();
  }

  /** Runs for at most this share of a millisecond, and returns the share that it used. */
  double runLoop(long now, double share) {
    if (!isRunning()) {
      return 0;
    }
    Tariff tariff = machine.tariff();
    if (now - ranAt > WARM_MILLIS) {
      charge(tariff.waking());
    }
    ranAt = now;
    double budget = share * machine.speed();
    while (owedMillis < budget && !ready.isEmpty()) {
      Callback next = ready.remove();
      charge(tariff.callback() + next.millis());
      trail = next.trail().then(Wait.LOOP, next.readyAt(), now, host);
      loop.step(next.task());
    }
    trail = Trail.NONE;
    double paid = Math.min(owedMillis, budget);
    owedMillis -= paid;
    loopMillis += paid / machine.speed();
    return paid / machine.speed();
  }

  /** Says whether the loop has nothing more to do. If so, the machine must forget it. */
  boolean fallsAsleep() {
    hasWork = !loop.isStopped() && (owedMillis > 0 || !ready.isEmpty());
    return !hasWork;
  }

  void countThread(double millis, boolean ofEngine) {
    if (ofEngine) {
      engineMillis += millis;
    } else {
      asideMillis += millis;
    }
  }

  private void compute(double millis, Class<?> owner, Runnable done) {
    Trail cause = trail;
    long from = now();
    start(millis, _ -> execute(cause.then(Wait.COMPUTING, from, now(), host, owner), done));
  }

  private void awaitDisk(Trail cause, long from, long count, Class<?> owner, Runnable done) {
    Runnable finish = () -> execute(cause.then(Wait.DISK, from, now(), host, owner), done);
    if (count == 0) {
      finish.run();
      return;
    }
    syncs += count;
    Tariff tariff = machine.tariff();
    double wait =
        count * tariff.syncWait() * StrictMath.exp(SYNC_SPREAD * loop.random().nextGaussian());
    start(count * tariff.sync(), _ -> machine.after(Math.round(wait), finish));
  }

  private Cancellable start(double millis, DoubleConsumer finished) {
    TimedThread thread = new TimedThread(this, millis, false, false, finished);
    machine.add(thread);
    return thread;
  }

  private final class Timer implements Runnable, Cancellable {
    private final long setAt = now();
    private Trail cause = trail;
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        post(cause.then(Wait.TIMER, setAt, now(), host, task.getClass()), 0, this::fire);
        cause = Trail.NONE;
      }
    }

    /** It may have been cancelled while it waited for the loop. */
    void fire() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
      cause = Trail.NONE;
    }
  }
}
