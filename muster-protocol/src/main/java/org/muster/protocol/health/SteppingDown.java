package org.muster.protocol.health;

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
 * down, and so does one on a far more crowded machine, whose roles would slow its neighbours there.
 * It speaks only of itself, and cannot step up, so no member can attract others' rows.
 */
final class SteppingDown {
  private static final double TIMES_THE_MEDIAN = 3;

  /**
   * A site also steps down if its jobs are slowed this many times as much, however small they are.
   */
  private static final double CROWDED = 1.75;

  /** A site that takes less could serve several times the surge. */
  private static final long LEAST_MILLIS = 15;

  private static final long ANNOUNCING_GAP_MILLIS = 10_000;
  private static final long MEMORY_MILLIS = 60_000;

  private final Loop loop;
  private final Map<String, Long> toldAt = new HashMap<>();
  private long standsOutSince = Long.MAX_VALUE;
  private long announcedAt = Long.MIN_VALUE / 2;

  SteppingDown(Loop loop) {
    this.loop = loop;
  }

  /** Compares this site with its cell. */
  void review(LoadReport own, LoadReports others, Runnable announce) {
    long medianMillis = others.median(own, LoadReport::getContributionMillis);
    boolean isSlow =
        own.getContributionMillis() > Math.max(LEAST_MILLIS, TIMES_THE_MEDIAN * medianMillis);
    boolean isCrowded =
        100 + own.getSlowdownPercent()
            > CROWDED * (100 + others.median(own, LoadReport::getSlowdownPercent));
    // Before the first contributions, the figures only show who is still starting.
    boolean isMeasured = medianMillis > 0 && own.getContributionMillis() > 0;
    boolean standsOut = isMeasured && (isSlow || isCrowded);
    standsOutSince = standsOut ? Math.min(standsOutSince, loop.now()) : Long.MAX_VALUE;
    // When a load begins, every site is slower than the others were when they last reported.
    if (standsOut && !isDown() && others.areMostNewSince(standsOutSince)) {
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
