package org.muster.data.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;

/** The newest head, and the older ones that snapshots are still reading. Never blocks for long. */
final class Pins {
  private static final Comparator<Head> OLDEST_FIRST =
      Comparator.comparingLong(Head::sequence).thenComparingLong(Head::retainedFromMillis);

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

  /** What this head hides, no present or future snapshot can see. */
  synchronized Head oldest() {
    return pinned.elementSet().stream().min(OLDEST_FIRST).orElse(newest);
  }
}
