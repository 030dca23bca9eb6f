package org.muster.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.function.ToLongFunction;

/** The newest head, and the older ones that snapshots are still reading. Never blocks for long. */
final class Pins {
  private final Multiset<Head> pinned = HashMultiset.create();
  private Head newest;

  Pins(Head head) {
    newest = head;
  }

  synchronized Head newest() {
    return newest;
  }

  /** Only for a head that is on disk. */
  synchronized void publish(Head head) {
    newest = head;
  }

  synchronized Head pin() {
    pinned.add(newest);
    return newest;
  }

  synchronized Head pin(Head earlier) {
    pinned.add(earlier);
    return earlier;
  }

  synchronized void release(Head head) {
    pinned.remove(head);
  }

  /**
   * The least value that a present or future snapshot can have. No one head is the oldest in every
   * way: a replay has an early sequence and the latest retention mark.
   */
  synchronized long least(ToLongFunction<Head> value) {
    return pinned.elementSet().stream()
        .mapToLong(value)
        .reduce(value.applyAsLong(newest), Math::min);
  }
}
