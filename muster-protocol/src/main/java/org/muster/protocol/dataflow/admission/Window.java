package org.muster.protocol.dataflow.admission;

import com.google.common.primitives.Doubles;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/**
 * The admission rule: the pact has time for a query if it can serve those ahead of it in that time.
 *
 * <p>A measured rate is far too low on cold peers, and while a queue builds up. So the pact is also
 * <em>presumed</em> to carry the analysts that it is built for, until more than those are asking,
 * or queries really run out of time. That lowers the presumption to what was measured. A few sites
 * can lower it only so far that the steady load is still admitted, however slow they are.
 *
 * <p>Rates are per millisecond.
 */
final class Window {
  /** A new question may expect to queue for this share of its time. The rest allows for slowing. */
  private static final double QUEUEING_SHARE = 0.62;

  /** With a sharp limit, the peer whose figures are lowest would take all the room. */
  private static final double TAPER_SHARE = 0.03;

  /**
   * This admits about 225 questions with the usual deadline: 200 analysts, and the count's error.
   */
  private static final double BUILT_FOR_RATE = 0.018;

  /** This admits 130, which is seven a second though each waits until the last moment. */
  private static final double DESPITE_FEW_RATE = 0.0105;

  /** A queue that stays longer than this is not that of the analysts, but a flood. */
  private static final int CROWD = 215;

  private static final long FLOOD_MEMORY_MILLIS = 60_000;
  private static final double PEAK_HALF_LIFE_MILLIS = 60_000;
  private static final double LEAST_RATE = 0.0005;

  /** At this rate the 200 analysts are all answered just in time. */
  private static final double SUFFICIENT_RATE = 0.012;

  private static final double NEARLY_SUFFICIENT_RATE = 0.008;

  /** A lowered presumption doubles in this time, so that no member can hold it down. */
  private static final double DOUBLING_MILLIS = 300_000;

  /** A queue is long if it has this many queries, and takes {@link #LONG_MILLIS} to be served. */
  private static final int LONG_QUERIES = 8;

  static final long LONG_MILLIS = 6_000;
  private static final long LONG_MEMORY_MILLIS = 3_000;

  /** Misses say nothing of the pact unless there are more than this, beside those served. */
  private static final double TOLERATED_MISSES = 0.05;

  /** So many queries are taken to be all but served, since several are worked on at a time. */
  private static final int UNDER_WAY = 2;

  /**
   * A pact gathers speed. With all of a query's time left, it may yet gain this many times its
   * rate.
   */
  private static final double MOST_GAIN = 2;

  /** A cold pact has no rate at all for its first seconds, and is hoped to reach this. */
  private static final double COLD_RATE = 0.003;

  private static final long USUAL_STORING_MILLIS = 1_000;

  /** While the disks fall behind, a new copy will wait several times as long as the oldest has. */
  private static final int STORING_GROWTH = 4;

  private final Loop loop;
  private final PactLoad pact;
  private double presumedRate = BUILT_FOR_RATE;
  private double peakRate;
  private long reviewedAt;
  private long loweredUntil = Long.MIN_VALUE;
  private long fullSince = Long.MAX_VALUE;
  private long floodedUntil = Long.MIN_VALUE;
  private long longUntil = Long.MIN_VALUE;

  Window(Loop loop, PactLoad pact) {
    this.loop = loop;
    this.pact = pact;
    this.reviewedAt = loop.now();
  }

  /** Takes in the newest reports. */
  void review() {
    double rate = pact.rate();
    double least = Math.min(LONG_QUERIES, presumedRate * LONG_MILLIS);
    double open = pact.open();
    if (open > Math.max(least, rate * LONG_MILLIS)) {
      longUntil = loop.now() + LONG_MEMORY_MILLIS;
    }
    peakRate =
        Math.max(
            rate,
            peakRate * StrictMath.pow(0.5, (loop.now() - reviewedAt) / PEAK_HALF_LIFE_MILLIS));
    presumedRate =
        Math.min(
            BUILT_FOR_RATE,
            presumedRate * StrictMath.pow(2, (loop.now() - reviewedAt) / DOUBLING_MILLIS));
    reviewedAt = loop.now();
    fullSince = open + pact.outside() > CROWD ? Math.min(fullSince, loop.now()) : Long.MAX_VALUE;
    if (fullSince <= loop.now() - LONG_MEMORY_MILLIS) {
      floodedUntil = loop.now() + FLOOD_MEMORY_MILLIS;
    }
    double tolerated = 1 + TOLERATED_MISSES * pact.count(LoadReport::getServed);
    if (pact.count(LoadReport::getMissedByMany) > tolerated) {
      peakRate = rate;
      // The misses themselves leave a gap in the rate, which the presumption must not follow.
      if (loop.now() >= loweredUntil) {
        loweredUntil = loop.now() + OwnLoad.PERIOD_MILLIS;
        presumedRate = Math.max(rate, LEAST_RATE);
      }
    } else if (pact.count(LoadReport::getMissed) > tolerated || loop.now() < floodedUntil) {
      presumedRate =
          wasLongSince(loop.now()) ? Math.min(presumedRate, DESPITE_FEW_RATE) : DESPITE_FEW_RATE;
    } else if (rate >= SUFFICIENT_RATE || !wasLongSince(loop.now())) {
      presumedRate = BUILT_FOR_RATE;
    }
  }

  boolean wasLongSince(long moment) {
    return moment < longUntil;
  }

  /** Whether a new question fits in behind so many, with time to spare. */
  boolean admits(double ahead, long remainingMillis) {
    double share = loop.random().nextDouble(QUEUEING_SHARE, QUEUEING_SHARE + TAPER_SHARE);
    long storingMillis =
        STORING_GROWTH
            * Math.max(0, pact.median(LoadReport::getStoringMillis) - USUAL_STORING_MILLIS);
    // Quick answers show a pact that has warmed up, long before the mean of its rate does.
    double quickRate =
        Math.min(DESPITE_FEW_RATE, pact.count(LoadReport::getQuick) / OwnLoad.RECENT_MILLIS);
    // As many again are being stored, or have ended since they were reported.
    return fits(
        ahead - UNDER_WAY,
        Math.max(presumedRate, quickRate),
        share * remainingMillis - storingMillis);
  }

  /** Whether a query that is in the queue already could still fit, if all goes well. */
  boolean keeps(double ahead, long waitedMillis, long leftMillis, boolean areManyLate) {
    double recentRate = pact.count(LoadReport::getRecentEnds) / OwnLoad.RECENT_MILLIS;
    // The analysts can then miss only narrowly, and an answer that lacks a few sites beats a late
    // 429.
    if (pact.open() <= CROWD
        && (!areManyLate || Math.max(recentRate, peakRate) >= NEARLY_SUFFICIENT_RATE)) {
      return true;
    }
    double hope = (double) leftMillis / Math.max(1, waitedMillis + leftMillis);
    // What the pact has lately served was only what it was asked, so it can probably do more.
    double hopedRate =
        areManyLate
            ? Math.clamp(Math.min(presumedRate, 2 * peakRate), LEAST_RATE, DESPITE_FEW_RATE)
            : DESPITE_FEW_RATE;
    return fits(
        ahead,
        Doubles.max(recentRate, peakRate, hopedRate, hope * COLD_RATE),
        (1 + hope * MOST_GAIN) * leftMillis);
  }

  private boolean fits(double ahead, double leastRate, double millis) {
    return ahead - UNDER_WAY <= Math.max(pact.rate(), leastRate) * millis;
  }
}
