package org.muster.testkit.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs each millisecond of all of a world's machines, on one real thread or several.
 *
 * <p>The helping threads only yield between milliseconds, since waking one takes as long as the
 * work that it would do. They end by themselves when the world stops running.
 */
final class TimedMachines {
  private static final long PATIENCE_NANOS = Duration.ofMillis(20).toNanos();

  private final EventQueue events;
  private final List<TimedMachine> machines = new ArrayList<>();
  private final AtomicInteger unclaimed = new AtomicInteger();
  private final AtomicInteger unfinished = new AtomicInteger();
  private final AtomicInteger helpers = new AtomicInteger();
  private int threads = 1;

  TimedMachines(EventQueue events) {
    this.events = events;
  }

  TimedMachine add(int cores) {
    if (machines.isEmpty()) {
      events.add(events.now(), this::tick);
    }
    machines.add(new TimedMachine(cores, events));
    return machines.getLast();
  }

  void setThreads(int threads) {
    this.threads = threads;
  }

  private void tick() {
    if (helpers.get() < threads - 1) {
      helpers.incrementAndGet();
      Thread.ofPlatform().name("simulated-machines").daemon().start(this::help);
    }
    unfinished.set(machines.size());
    unclaimed.set(machines.size());
    while (unfinished.get() > 0) {
      runOne();
    }
    machines.forEach(TimedMachine::applyEffects);
    events.add(events.now() + 1, this::tick);
  }

  private void help() {
    long workedAt = System.nanoTime();
    while (System.nanoTime() - workedAt < PATIENCE_NANOS) {
      if (runOne()) {
        workedAt = System.nanoTime();
      }
    }
    helpers.decrementAndGet();
  }

  /** Says whether there was a machine left to run. */
  // A yield only lets the compilers have the core, and nothing depends on it.
  @SuppressWarnings("ThreadPriorityCheck")
  private boolean runOne() {
    int left = unclaimed.get();
    if (left > 0 && unclaimed.compareAndSet(left, left - 1)) {
      machines.get(left - 1).tick();
      unfinished.decrementAndGet();
      return true;
    }
    Thread.yield();
    return false;
  }
}
