package org.muster.protocol.dataflow.admission;

import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;

/**
 * Says whether the {@link OpenQueries} are a flood, and if so, who still gets in.
 *
 * <p>A long queue alone is no flood. Analysts who ask again with each answer make one that stops
 * growing, and are best left to wait. In a flood the queue is kept short, since a long one would
 * serve no more of them, and any slowing would lose all that are in it.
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

  private static final long FLOOD_MEMORY_MILLIS = 10_000;

  private final Loop loop;
  private final OpenQueries open;
  private final Swelling swelling;
  private long floodedUntil = Long.MIN_VALUE;

  Crowd(Loop loop) {
    this.loop = loop;
    this.open = new OpenQueries(loop);
    this.swelling = new Swelling(loop, open);
  }

  /**
   * @param sitesAreBehind queries also pile up behind a cut, and there a refusal says more
   */
  void opened(Query query, boolean sitesAreBehind) {
    boolean isWatched = isFlooded() || sitesAreBehind;
    if (open.add(query) && isWatched && open.areEnoughToJudge() && looksLikeAFlood()) {
      floodedUntil = loop.now() + FLOOD_MEMORY_MILLIS;
    }
  }

  /** Says whether it was open. */
  boolean ended(long key, boolean answered) {
    open.forgetThePast();
    swelling.noteStrain();
    return open.remove(key, answered);
  }

  boolean hasRoom(long remainingMillis) {
    open.forgetThePast();
    return !isFlooded() || !open.areEnoughToJudge() || !isTooLongFor((double) remainingMillis);
  }

  boolean isOverUsual() {
    return open.size() > USUAL_CROWD;
  }

  private boolean isFlooded() {
    return loop.now() < floodedUntil;
  }

  /** It takes growth to begin a flood, but only a long wait to keep one going. */
  private boolean looksLikeAFlood() {
    double deadline = open.meanDeadlineMillis();
    double wait = Math.min(open.expectedMillis(), (double) open.longWaitMillis());
    if (wait > FULL_SHARE_OF_DEADLINE * deadline) {
      return true;
    }
    return isTooLongFor(deadline) && (isFlooded() || swelling.isSeen(isOverUsual()));
  }

  private boolean isTooLongFor(double deadlineMillis) {
    double share = isOverUsual() ? SHORT_SHARE_OF_DEADLINE : LONG_SHARE_OF_DEADLINE;
    return open.expectedMillis() > share * deadlineMillis;
  }
}
