package org.muster.protocol.dataflow.admission;

import org.muster.core.runtime.Loop;

/**
 * Says whether the {@link OpenQueries} grow as a flood's do.
 *
 * <p>Until it stops growing, the queue of analysts who arrive one by one looks just the same. So
 * one that is no longer than the usual crowd's needs much stronger evidence: it must grow fast, in
 * a pact that is known to be slow.
 */
final class Swelling {
  /** A pact whose waits have lately been this long has shown that it is slow, and not just cold. */
  private static final double STRAINED_SHARE_OF_DEADLINE = 0.7;

  private static final long STRAIN_MEMORY_MILLIS = 60_000;

  private static final double SLOW_GROWTH = 0.03;
  private static final double FAST_GROWTH = 0.125;

  private final Loop loop;
  private final OpenQueries open;
  private long strainedUntil = Long.MIN_VALUE;

  Swelling(Loop loop, OpenQueries open) {
    this.loop = loop;
    this.open = open;
  }

  /** To be called just before a query ends. */
  void noteStrain() {
    if (open.areEnoughToJudge()
        && open.longWaitMillis() > STRAINED_SHARE_OF_DEADLINE * open.meanDeadlineMillis()) {
      strainedUntil = loop.now() + STRAIN_MEMORY_MILLIS;
    }
  }

  boolean isSeen(boolean overUsualCrowd) {
    return overUsualCrowd
        ? open.keepsGrowing(SLOW_GROWTH)
        : isSlow() && open.keepsGrowing(FAST_GROWTH);
  }

  private boolean isSlow() {
    return loop.now() < strainedUntil || (open.isRateKnown() && !open.isSpeedingUp());
  }
}
