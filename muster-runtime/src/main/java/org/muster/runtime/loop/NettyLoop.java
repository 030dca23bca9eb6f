package org.muster.runtime.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.time.Clock;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One peer's share of an event loop. If a callback throws, the exception is logged and counted, and
 * the loop goes on. Its state is then in doubt, which is reported, so that the process can be
 * restarted. So no message of another member may make a callback throw.
 */
public final class NettyLoop implements Loop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);

  private final EventLoop eventLoop;
  private final Ticks ticks;
  private final Executor forDisks;
  private final Executor forComputing;
  private final Clock wallClock;
  private final Runnable taskLost;
  private final RandomGenerator random = new BufferedSecureRandom();
  private final long startNanos = System.nanoTime();
  private final LongAdder failedCallbacks = new LongAdder();
  private volatile boolean closed;

  NettyLoop(
      EventLoop eventLoop,
      Ticks ticks,
      Executor forDisks,
      Executor forComputing,
      Clock wallClock,
      Runnable taskLost) {
    this.taskLost = taskLost;
    this.eventLoop = eventLoop;
    this.ticks = ticks;
    this.forDisks = forDisks;
    this.forComputing = forComputing;
    this.wallClock = wallClock;
  }

  /**
   * Returns the underlying event loop. The peer's channels use it, so that their events need no hop
   * between threads.
   */
  public EventLoop eventLoop() {
    return eventLoop;
  }

  @Override
  public long now() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  @Override
  public long wallClock() {
    return wallClock.millis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> run(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("A task came after the process began to stop", e);
    }
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    try {
      Future<?> timer = eventLoop.schedule(() -> run(task), delayMillis, MILLISECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      return Cancellable.NOTHING;
    }
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> done) {
    runOn(forDisks, work, done);
  }

  @Override
  public <T> void compute(Supplier<T> work, Consumer<T> done) {
    runOn(forComputing, work, done);
  }

  private <T> void runOn(Executor threads, Supplier<T> work, Consumer<T> done) {
    threads.execute(
        () ->
            run(
                () -> {
                  T result = work.get();
                  execute(() -> done.accept(result));
                }));
  }

  @Override
  public void allowTicksFor(long millis, long longestPeriodMillis) {
    ticks.allowFor(millis, longestPeriodMillis);
  }

  @Override
  public void suspendTicksFor(long millis) {
    ticks.suspendFor(millis);
  }

  @Override
  public long tickMillis() {
    return ticks.periodMillis();
  }

  /** Runs a callback now, such as a link's. */
  public void run(Runnable callback) {
    if (closed) {
      return;
    }
    try {
      callback.run();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      taskLost.run();
      failedCallbacks.increment();
      LOG.error("event=callback_failed: this is a bug", e);
    }
  }

  /** Returns how many of this peer's callbacks have thrown. Thread-safe. */
  public long failedCallbacks() {
    return failedCallbacks.sum();
  }

  @Override
  public boolean isInDoubt() {
    return failedCallbacks() > 0;
  }

  /** No further callback of this peer starts. Other peers on the event loop carry on. */
  @Override
  public void close() {
    closed = true;
  }
}
