package org.muster.protocol.dataflow.admission;

import java.util.HashMap;
import java.util.Map;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/**
 * Keeps roles from the sites that set the pact's pace. Nobody can read a site's logs for it, but
 * any of its cell-mates can merge and reduce.
 *
 * <p>All sites compute the same queries, so the time that they take can be compared. It sums up a
 * site's size, a flood, and its machine. A site that takes far longer than most of its cell steps
 * down. It speaks only of itself, and cannot step up, so no member can attract others' rows.
 */
final class SteppingDown {
  private static final double TIMES_THE_MEDIAN = 3;

  /** A site that takes less could serve several times the surge. */
  private static final long LEAST_MILLIS = 15;

  private static final long ANNOUNCING_GAP_MILLIS = 10_000;
  private static final long MEMORY_MILLIS = 60_000;

  private final Loop loop;
  private final Map<String, Long> toldAt = new HashMap<>();
  private long announcedAt = Long.MIN_VALUE / 2;

  SteppingDown(Loop loop) {
    this.loop = loop;
  }

  /** Compares this site's time for a contribution with its cell's. */
  void review(long ownMillis, long medianMillis, Runnable announce) {
    if (medianMillis > 0
        && ownMillis > Math.max(LEAST_MILLIS, TIMES_THE_MEDIAN * medianMillis)
        && !isDown()) {
      announcedAt = loop.now();
      announce.run();
    }
  }

  boolean isDown() {
    return loop.now() - announcedAt < ANNOUNCING_GAP_MILLIS;
  }

  void heard(String site, LoadReport report) {
    if (report.getStepsDown()) {
      toldAt.put(site, loop.now());
    }
  }

  boolean hasSteppedDown(String site) {
    Long moment = toldAt.get(site);
    return moment != null && loop.now() - moment < MEMORY_MILLIS;
  }
}
