package org.muster.protocol.scheduling.admission;

import com.google.common.collect.BoundType;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;

/** The moments at which something has lately happened. */
final class Events {
  /** Nothing older is counted. */
  static final long MEMORY_MILLIS = 20_000;

  private final SortedMultiset<Long> moments = TreeMultiset.create();

  void add(long now) {
    moments.headMultiset(now - MEMORY_MILLIS, BoundType.OPEN).clear();
    moments.add(now);
  }

  int countInLast(long millis, long now) {
    return last(millis, now).size();
  }

  /**
   * How many happen in a millisecond. It is measured from the first in that span, so a delay before
   * they began does not lower it.
   */
  double rateInLast(long millis, long now) {
    SortedMultiset<Long> last = last(millis, now);
    return last.isEmpty() ? 0 : last.size() / (1.0 + now - last.elementSet().first());
  }

  private SortedMultiset<Long> last(long millis, long now) {
    return moments.tailMultiset(now - Math.min(millis, MEMORY_MILLIS), BoundType.CLOSED);
  }
}
