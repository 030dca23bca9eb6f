package org.muster.protocol.query.asking;

import java.util.function.LongSupplier;
import org.muster.core.query.Decline;
import org.muster.core.query.Outcome;
import org.muster.core.runtime.Loop;
import org.muster.protocol.query.wire.QueryResult;

/**
 * Dates this site's questions. Other sites take a question for a replay if it is dated before ones
 * that they served long ago.
 */
public final class IssueDates {
  private final Loop loop;
  private LongSupplier earliest = () -> Long.MIN_VALUE;
  private LongSupplier latest = () -> Long.MIN_VALUE;
  private boolean wasDeclined;

  public IssueDates(Loop loop) {
    this.loop = loop;
  }

  /** Whether these sites, or some of them, took the question for a replay. */
  public static boolean namesAReplay(Outcome.Refusal missing) {
    return missing.getMissingList().stream()
        .anyMatch(site -> site.getDecline().getRule() == Decline.Rule.REPLAY);
  }

  /**
   * Says what is known of the dates that others accept.
   *
   * @param earliestMillis no question is dated earlier, even if the clock has gone back
   * @param latestMillis the latest date that this site has given. Questions are dated after it only
   *     once one has been declined, since a question that is dated ahead can be replayed
   */
  public void bound(LongSupplier earliestMillis, LongSupplier latestMillis) {
    earliest = earliestMillis;
    latest = latestMillis;
  }

  long next() {
    long usual = Math.max(loop.wallClock(), earliest.getAsLong());
    wasDeclined &= latest.getAsLong() >= usual;
    return wasDeclined ? latest.getAsLong() + 1 : usual;
  }

  void learnFrom(QueryResult result) {
    wasDeclined |=
        switch (result) {
          case QueryResult.Answered answered -> namesAReplay(answered.reached());
          case QueryResult.Refused refused -> namesAReplay(refused.refusal());
          case QueryResult.Failed _, QueryResult.Overloaded _ -> false;
        };
  }
}
