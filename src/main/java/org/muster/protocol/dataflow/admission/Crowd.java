package org.muster.protocol.dataflow.admission;

import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;

/**
 * Says whether the {@link OpenQueries} are a flood, and if so, who still gets in.
 *
 * <p>A long queue alone is no flood. Analysts who ask again with each answer make one that stops
 * growing, and are best left to wait. In a flood the queue is kept short, since a long one would
 * serve no more of them, and any slowing would lose all that are in it.
 *
 * <p>Until it stops growing, the one looks just like the other. So a queue that is no longer than
 * the usual crowd's is called a flood only on much stronger evidence.
 */
final class Crowd {
  /** The 200 analysts that a pact is built for, and some whose ends were not heard. */
  private static final int USUAL_CROWD = 224;

  /** In a flood, the wait is held to this. */
  private static final double SHORT_SHARE_OF_DEADLINE = 0.35;

  /** But the usual crowd may wait this long, or its own retries would keep it a flood for good. */
  private static final double LONG_SHARE_OF_DEADLINE = 0.5;

  /** A wait like this is a flood even if it has crept up. */
  private static final double FULL_SHARE_OF_DEADLINE = 0.9;

  /** A pact whose waits have lately been this long has shown that it is slow, and not just cold. */
  private static final double STRAINED_SHARE_OF_DEADLINE = 0.7;

  private static final long STRAIN_MEMORY_MILLIS = 60_000;

  private static final double SLOW_GROWTH = 0.03;
  private static final double FAST_GROWTH = 0.125;

  /** Fewer may be slow by nature, and are needed to measure the rate. */
  private static final int LEAST_OPEN = 8;

  private static final long FLOOD_MEMORY_MILLIS = 10_000;

  private final Loop loop;
  private final OpenQueries open;
  private long floodedUntil = Long.MIN_VALUE;
  private long strainedUntil = Long.MIN_VALUE;

  Crowd(Loop loop) {
    this.loop = loop;
    this.open = new OpenQueries(loop);
  }

  /**
   * @param sitesAreBehind queries also pile up behind a cut, and there a refusal says more
   */
  void opened(Query query, boolean sitesAreBehind) {
    if (open.add(query) && (isFlooded() || sitesAreBehind) && open.size() >= LEAST_OPEN) {
      double deadline = open.meanDeadlineMillis();
      if ((isTooLongFor(deadline) && (isFlooded() || isSwelling())) || isFull(deadline)) {
        floodedUntil = loop.now() + FLOOD_MEMORY_MILLIS;
      }
    }
  }

  /** Says whether it was open. */
  boolean ended(long key, boolean answered) {
    open.forgetThePast();
    if (open.size() >= LEAST_OPEN
        && open.ageMillis(LEAST_OPEN) > STRAINED_SHARE_OF_DEADLINE * open.meanDeadlineMillis()) {
      strainedUntil = loop.now() + STRAIN_MEMORY_MILLIS;
    }
    return open.remove(key, answered);
  }

  boolean hasRoom(long remainingMillis) {
    open.forgetThePast();
    return !isFlooded() || open.size() < LEAST_OPEN || !isTooLongFor((double) remainingMillis);
  }

  boolean isOverUsual() {
    return open.size() > USUAL_CROWD;
  }

  private boolean isFlooded() {
    return loop.now() < floodedUntil;
  }

  private boolean isTooLongFor(double deadlineMillis) {
    double share = isOverUsual() ? SHORT_SHARE_OF_DEADLINE : LONG_SHARE_OF_DEADLINE;
    return open.expectedMillis() > share * deadlineMillis;
  }

  private boolean isSwelling() {
    if (isOverUsual()) {
      return open.keepsGrowing(SLOW_GROWTH);
    }
    boolean isSlow = loop.now() < strainedUntil || (open.isRateKnown() && !open.isSpeedingUp());
    return isSlow && open.keepsGrowing(FAST_GROWTH);
  }

  /** Not by the very oldest: that may be a query whose end this peer did not hear of. */
  private boolean isFull(double deadlineMillis) {
    return Math.min(open.expectedMillis(), (double) open.ageMillis(LEAST_OPEN))
        > FULL_SHARE_OF_DEADLINE * deadlineMillis;
  }
}
