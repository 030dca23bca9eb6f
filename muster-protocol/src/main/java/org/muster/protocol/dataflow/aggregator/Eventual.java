package org.muster.protocol.dataflow.aggregator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A value that is set once, on the loop. Unlike a CompletableFuture, it runs its waiters in order
 * and lets their exceptions be seen.
 */
final class Eventual<T> {
  private final List<Consumer<T>> waiters = new ArrayList<>();
  private @Nullable T value;

  static <T> Eventual<List<T>> all(List<Eventual<T>> parts) {
    Eventual<List<T>> all = new Eventual<>();
    gather(parts, new ArrayList<>(), all::set);
    return all;
  }

  /** Later values are ignored. */
  void set(T first) {
    if (value == null) {
      value = first;
      List<Consumer<T>> waiting = List.copyOf(waiters);
      waiters.clear();
      waiting.forEach(waiter -> waiter.accept(first));
    }
  }

  boolean isSet() {
    return value != null;
  }

  void then(Consumer<T> waiter) {
    if (value == null) {
      waiters.add(waiter);
    } else {
      waiter.accept(value);
    }
  }

  private static <P> void gather(List<Eventual<P>> parts, List<P> values, Consumer<List<P>> done) {
    while (values.size() < parts.size()) {
      Eventual<P> next = parts.get(values.size());
      if (next.value == null) {
        next.waiters.add(_ -> gather(parts, values, done));
        return;
      }
      values.add(next.value);
    }
    done.accept(values);
  }
}
