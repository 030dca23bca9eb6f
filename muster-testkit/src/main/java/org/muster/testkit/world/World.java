package org.muster.testkit.world;

import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Hosts, their network, and the time that they share. The same seed and calls give the same run.
 *
 * <pre>{@code
 * World world = new World(seed);
 * Host host = world.addHost("site-0001");
 * Peer peer = new Peer(host.loop(), host.transport(), host.disk());
 * Outcome outcome = world.await(20_000, done -> peer.ask(query, done));
 * host.crash();
 * host.restart(); // then build a new peer on the new loop and transport
 * }</pre>
 *
 * <p>A test may call a peer's code directly between runs: there is only one thread. An exception in
 * any peer ends the run, and says where and when it was thrown.
 */
public final class World {
  /** True time at the start: 2027-01-01. */
  public static final long EPOCH_MILLIS = 1_798_761_600_000L;

  private static final int DEFAULT_MEGABITS = 1000;

  private final EventQueue events = new EventQueue();
  private final TimedMachines machines = new TimedMachines(events);
  private final SplittableRandom seeds;
  private final Network network;

  public World(long seed) {
    seeds = new SplittableRandom(seed);
    network = new Network(events, seeds.split());
  }

  /** Adds a running host with a gigabit link. */
  public Host addHost(String site) {
    return addHost(site, DEFAULT_MEGABITS);
  }

  public Host addHost(String site, int megabits) {
    Host host = new Host(site, megabits, events, network, seeds.split());
    network.attach(host);
    return host;
  }

  /** Adds a machine on which work takes time. Hosts that are moved to it share its cores. */
  public TimedMachine addMachine(int cores) {
    return machines.add(cores);
  }

  /** Has so many real threads run the machines. The run is the same with any number. */
  public void setThreads(int threads) {
    machines.setThreads(threads);
  }

  public Network network() {
    return network;
  }

  /**
   * Returns an independent stream of random numbers, so that one part's draws do not shift
   * another's.
   */
  public RandomGenerator newRandom() {
    return seeds.split();
  }

  /** Milliseconds since the start. */
  public long now() {
    return events.now();
  }

  public long eventsExecuted() {
    return events.executed();
  }

  /** Runs a task outside any host, so that no fault stops it. */
  public void schedule(long delayMillis, Runnable task) {
    events.add(events.now() + delayMillis, task);
  }

  public void runFor(long millis) {
    runUntil(millis, () -> false);
  }

  /** Tests the condition after every event. Says whether it came true in time. */
  public boolean runUntil(long limitMillis, BooleanSupplier condition) {
    long limit = events.now() + limitMillis;
    while (!condition.getAsBoolean()) {
      if (!events.runNext(limit)) {
        return false;
      }
    }
    return true;
  }

  /** Starts something that takes a callback, and runs until that is called. Throws if it is not. */
  public <T> T await(long limitMillis, Consumer<Consumer<T>> start) {
    var box =
        new Object() {
          @Nullable T value;
        };
    start.accept(value -> box.value = value);
    runUntil(limitMillis, () -> box.value != null);
    if (box.value == null) {
      throw new IllegalStateException("No result within " + limitMillis + " simulated ms");
    }
    return box.value;
  }
}
