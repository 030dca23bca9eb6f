package org.muster.testkit.world;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cores that some hosts share, and on which everything takes time.
 *
 * <p>Each millisecond it divides its cores among the threads that can run, by Linux's weights.
 * While it does, its processes touch nothing outside it: what they do to the world is noted, and
 * done afterwards. So machines can run on several real threads, and a seed still gives one run.
 */
public final class TimedMachine {
  /** Linux's weight for a niceness of 10, which the engine's threads have, against that for 0. */
  private static final double NICE_WEIGHT = 110 / 1024.0;

  private final int cores;
  private final EventQueue world;
  private final EventQueue timers = new EventQueue();
  private final List<TimedProcess> loops = new ArrayList<>();
  private final List<TimedThread> threads = new ArrayList<>();
  private final List<Runnable> effects = new ArrayList<>();
  private Tariff tariff = Tariff.FREE;
  private double speed = 1;
  private double otherCores;
  private double kernelMillis;
  private long frozenUntil;
  private double busyMillis;
  private @Nullable Throwable failure;

  TimedMachine(int cores, EventQueue world) {
    this.cores = cores;
    this.world = world;
  }

  /** Until this is called, everything is free. */
  public void setTariff(Tariff tariff) {
    this.tariff = tariff;
  }

  /** Against that of the machine on which the costs were measured. */
  public void setSpeed(double speed) {
    this.speed = speed;
  }

  /** Has so many more cores taken by work that is not simulated. It may be negative. */
  public void addOtherLoad(double taken) {
    otherCores += taken;
  }

  /** Stops all of its threads, as a hypervisor does. Its network goes on. */
  public void freezeFor(long millis) {
    frozenUntil = Math.max(frozenUntil, world.now() + millis);
  }

  /** For how long the mean core has been busy. */
  public double busyMillis() {
    return busyMillis / cores;
  }

  Tariff tariff() {
    return tariff;
  }

  double speed() {
    return speed;
  }

  long now() {
    return world.now();
  }

  void chargeKernel(int frames, long bytes) {
    kernelMillis += tariff.kernel().millis(frames, bytes);
  }

  /** Runs the task as part of this machine's millisecond, but on no process's loop. */
  void after(long delayMillis, Runnable task) {
    timers.add(world.now() + Math.min(delayMillis, Long.MAX_VALUE / 2), task);
  }

  void affectWorld(Runnable effect) {
    effects.add(effect);
  }

  void add(TimedProcess withWork) {
    loops.add(withWork);
  }

  void add(TimedThread thread) {
    threads.add(thread);
  }

  /** Runs the present millisecond. Other machines may do so at the same time. */
  void tick() {
    try {
      long now = world.now();
      while (timers.runNext(now)) {}
      double used = now < frozenUntil ? cores : runThreads(now);
      busyMillis += used;
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }

  /** Does what the last tick did to the world. No machine may be running. */
  void applyEffects() {
    if (failure != null) {
      throw new IllegalStateException("At " + world.now() + " ms: " + failure, failure);
    }
    for (int i = 0; i < effects.size(); i++) {
      effects.get(i).run();
    }
    effects.clear();
  }

  /** Returns how many cores were busy. */
  private double runThreads(long now) {
    double kernel = Math.min(kernelMillis / speed, cores / 2.0);
    kernelMillis = Math.max(0, kernelMillis - kernel * speed);
    int nice = 0;
    double weight = otherCores;
    for (TimedProcess loop : loops) {
      weight += loop.isRunning() ? 1 : 0;
    }
    for (TimedThread thread : threads) {
      if (thread.canRun()) {
        nice += thread.isNice() ? 1 : 0;
        weight += thread.isNice() ? NICE_WEIGHT : 1;
      }
    }
    double share = Math.min(1, (cores - kernel) / weight);
    double used = kernel + otherCores * share;
    for (int i = 0; i < loops.size(); i++) {
      used += loops.get(i).runLoop(now, share);
    }
    used += runThreads(false, share);
    // A thread with little to do leaves the rest of its share to the others.
    used +=
        runThreads(true, Math.clamp((cores - used) / Math.max(1, nice), share * NICE_WEIGHT, 1));
    loops.removeIf(TimedProcess::fallsAsleep);
    threads.removeIf(TimedThread::hasEnded);
    return Math.min(cores, used);
  }

  /** Threads that these start wait for the next millisecond. */
  private double runThreads(boolean nice, double share) {
    double used = 0;
    for (int i = 0, count = threads.size(); i < count; i++) {
      TimedThread thread = threads.get(i);
      if (thread.isNice() == nice && thread.canRun()) {
        used += thread.run(share, speed);
      }
    }
    return used;
  }
}
