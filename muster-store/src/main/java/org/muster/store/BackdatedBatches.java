package org.muster.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.OptionalLong;

/**
 * The batches that may have a record from over an hour before their commit. The gap of a reboot
 * would not cover its loss, so only the witnesses' notes make such a batch safe. Thread-safe.
 */
public final class BackdatedBatches {
  private static final int MOST_RUNS = 4_096;

  private final RangeSet<Long> runs = TreeRangeSet.create();

  BackdatedBatches() {}

  synchronized void add(long first, long last) {
    runs.add(Range.closedOpen(first, last + 1));
    if (runs.asRanges().size() > MOST_RUNS) {
      runs.add(
          Range.closedOpen(
              1L, runs.asRanges().stream().skip(1).findFirst().orElseThrow().lowerEndpoint()));
    }
  }

  /** The last of them from one batch to another. Returns at once. */
  public synchronized OptionalLong lastIn(long first, long last) {
    RangeSet<Long> some = runs.subRangeSet(Range.closedOpen(first, last + 1));
    return some.isEmpty() ? OptionalLong.empty() : OptionalLong.of(some.span().upperEndpoint() - 1);
  }
}
