package org.muster.dataflow;

import java.util.List;
import org.muster.runtime.Loop;

/**
 * Decides whether a new query could still finish in time.
 *
 * <p>Every site serves every query in one order, so a query taken on too late is not merely lost:
 * it uses up the time of those behind it. This peer's own backlog is current, but its site may be a
 * small one. So it also goes by what its cell's sites last reported.
 */
final class Admission {
  private static final double SHARE_OF_DEADLINE = 0.75;

  /** A query can do without the very slowest sites. */
  private static final double SITE_QUANTILE = 0.85;

  private final Loop loop;
  private final Engine engine;
  private long cellBusyUntil = Long.MIN_VALUE / 2;

  Admission(Loop loop, Engine engine) {
    this.loop = loop;
    this.engine = engine;
  }

  /** Takes the moments until which the sites of one collection said that they would be busy. */
  void heard(List<Long> busyUntil) {
    if (!busyUntil.isEmpty()) {
      List<Long> sorted = busyUntil.stream().sorted().toList();
      cellBusyUntil = sorted.get((int) ((sorted.size() - 1) * SITE_QUANTILE));
    }
  }

  boolean admits(long remainingMillis) {
    long backlog = Math.max(engine.backlogMillis(), cellBusyUntil - loop.now());
    return backlog <= Math.max(0, remainingMillis) * SHARE_OF_DEADLINE;
  }
}
