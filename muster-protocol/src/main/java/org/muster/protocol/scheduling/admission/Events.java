package org.muster.protocol.scheduling.admission;

import com.google.common.collect.BoundType;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import java.util.NavigableSet;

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
   * they began does not lower it, and to when the next is due, so bunches do not raise it.
   */
  double rateInLast(long millis, long now) {
    SortedMultiset<Long> last = last(millis, now);
    NavigableSet<Long> times = last.elementSet();
    if (times.isEmpty()) {
      return 0;
    }
    double gap = (double) (times.last() - times.first()) / Math.max(1, times.size() - 1);
    return last.size() / Math.max(1, Math.max((double) now, times.last() + gap) - times.first());
  }

  private SortedMultiset<Long> last(long millis, long now) {
    return moments.tailMultiset(now - Math.min(millis, MEMORY_MILLIS), BoundType.CLOSED);
  }
}
