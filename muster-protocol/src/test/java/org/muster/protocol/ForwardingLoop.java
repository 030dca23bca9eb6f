package org.muster.protocol;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/** For a test that watches one of a loop's methods. */
public interface ForwardingLoop extends Loop {
  Loop loop();

  @Override
  default long now() {
    return loop().now();
  }

  @Override
  default long wallClock() {
    return loop().wallClock();
  }

  @Override
  default RandomGenerator random() {
    return loop().random();
  }

  @Override
  default void execute(Runnable task) {
    loop().execute(task);
  }

  @Override
  default Cancellable schedule(long delayMillis, Runnable task) {
    return loop().schedule(delayMillis, task);
  }

  @Override
  default <T> void offload(Supplier<T> work, Consumer<T> done) {
    loop().offload(work, done);
  }

  @Override
  default <T> void compute(Supplier<T> work, Consumer<T> done) {
    loop().compute(work, done);
  }
}
