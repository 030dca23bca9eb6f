package org.muster.core.runtime;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's only source of time, randomness and threads.
 *
 * <p>All of one peer's protocol code runs on its loop, one callback at a time, so it needs no locks
 * and must never block. A simulator can then run the same code from a seed.
 */
public interface Loop {
  /**
   * Returns milliseconds from an arbitrary start. This clock never goes back, so all timeouts use
   * it.
   */
  long now();

  /**
   * Returns milliseconds since 1970 by this peer's clock. The clock may be wrong, so safety must
   * never depend on it.
   */
  long wallClock();

  /**
   * Returns the source of randomness. Outside a simulation it is secure enough for keys and salts.
   */
  RandomGenerator random();

  /** Runs the task on the loop, after the present callback. May be called from any thread. */
  void execute(Runnable task);

  Cancellable schedule(long delayMillis, Runnable task);

  /**
   * Runs work that may wait for a disk off the loop, then {@code done} on it. Work must not throw.
   */
  <T> void offload(Supplier<T> work, Consumer<T> done);

  /**
   * The same, for work that holds memory on its caller's account. Once the scope is cancelled, the
   * queue no longer refers to the work or to {@code done}, and neither begins.
   */
  default <T> void offload(Scope scope, Supplier<T> work, Consumer<T> done) {
    record Task<T>(Supplier<T> work, Consumer<T> done) {}
    AtomicReference<@Nullable Task<T>> wanted = new AtomicReference<>(new Task<>(work, done));
    scope.add(() -> wanted.set(null));
    Supplier<Optional<Task<T>>> ifWanted = () -> Optional.ofNullable(wanted.get());
    offload(
        () -> ifWanted.get().map(task -> task.work.get()),
        result -> ifWanted.get().ifPresent(task -> task.done.accept(result.orElseThrow())));
  }

  /**
   * Like {@link #offload}, for slow work that needs only a processor. It has threads of its own, so
   * a disk that has stalled does not hold it up.
   */
  <T> void compute(Supplier<T> work, Consumer<T> done);

  /**
   * Says that many queries are under way. For this long the loop may then gather its events into
   * ticks of up to that period, if processors are short.
   */
  default void allowTicksFor(long millis, long longestPeriodMillis) {}

  /** For this long the loop takes each event at once, as a link that is kept full needs. */
  default void suspendTicksFor(long millis) {}

  /** How long an event may wait for the next tick just now. Zero while there are no ticks. */
  default long tickMillis() {
    return 0;
  }

  /**
   * Whether a callback has thrown, and may have left a change half made. Only a restart ends that.
   */
  default boolean isInDoubt() {
    return false;
  }
}
