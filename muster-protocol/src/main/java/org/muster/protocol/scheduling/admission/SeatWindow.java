package org.muster.protocol.scheduling.admission;

import org.muster.core.query.Precedence;

/**
 * What one line has lately got done, and so how many of its questions may be under way.
 *
 * <p>Each question that ends shows a rate: the number that ended while it was under way, in the
 * time that it took. The window is what that rate serves in {@link #TARGET_MILLIS}. So it grows
 * severalfold with each round of quick answers, and shrinks as soon as they take too long. See
 * journal/a-window-for-each-line.md.
 */
final class SeatWindow {
  /** The deadline for which the constants are chosen. Nobody keeps a seat for longer. */
  static final long USUAL_MILLIS = 20_000;

  /** It must be well above the time of a question in an idle pact, or the window could not grow. */
  private static final long TARGET_MILLIS = 12_000;

  /** A question that ends with less than this part of its time left has lost its last sites. */
  private static final double RESERVE = 0.135;

  /** So many seats are shared by all lines before anything has been measured. */
  private static final int FIRST_SEATS = 16;

  private static final int LEAST_FIRST_SEATS = 3;

  /** However fast a pact is, more questions under way would only take its peers' memory. */
  private static final int MOST_SEATS = 256;

  private static final int LEAST_MOST_SEATS = 32;
  private static final int AVERAGED_ENDS = 4;
  private static final int AVERAGED_OUTCOMES = 16;

  /** A line that misses this share of its questions is surely overloaded. */
  private static final double OVERLOADED_SHARE = 0.5;

  /** When a question got its seat, and how many had ended in time by then. */
  record Start(long at, long ends) {}

  /** Means over the last few ends: the questions that were served, and the time that it took. */
  private double served;

  private double tookMillis;
  private double missedShare;
  private long ends;
  private long endedAt = Long.MIN_VALUE / 2;

  static double reserveMillis(long allowedMillis) {
    return RESERVE * Math.min(allowedMillis, USUAL_MILLIS);
  }

  Start started(long now) {
    return new Start(now, ends);
  }

  /** A question has left its seat. */
  void ended(long now, Start start, long leftMillis, long allowedMillis) {
    // With a short deadline, one stalled peer is enough to use up the reserve.
    boolean wasLate =
        !Precedence.isHurried(allowedMillis) && leftMillis < reserveMillis(allowedMillis);
    if (!isMeasured(now)) {
      missedShare = 0;
    }
    ends += wasLate ? 0 : 1;
    double weight = isMeasured(now) ? 1.0 / AVERAGED_ENDS : 1;
    served += weight * (ends - start.ends() - served);
    tookMillis += weight * (Math.max(1, now - start.at()) - tookMillis);
    endedAt = now;
    count(wasLate);
  }

  void turnedAway() {
    count(true);
  }

  /** From 0, if all questions have lately been answered in time, to 1. */
  double overload(long now) {
    return isMeasured(now) ? Math.min(1, missedShare / OVERLOADED_SHARE) : 0;
  }

  /** An error in the rate matters less in a small window, so an overload takes a third off. */
  static double seats(double rate, double overload, int lines) {
    double most = Math.max(LEAST_MOST_SEATS, MOST_SEATS / lines);
    return Math.clamp(rate * TARGET_MILLIS * (1 - overload / 3), firstSeats(lines), most);
  }

  /** How many questions would be finished in so much of the time that one of them was allowed. */
  double finishedIn(long now, double rate, double millis, long allowedMillis, int lines) {
    double hoped =
        (1 - overload(now)) * firstSeats(lines) / Math.clamp(allowedMillis, 1, USUAL_MILLIS);
    return millis <= 0 ? 0 : Math.max(1, Math.max(hoped, rate) * millis);
  }

  /** Ends per millisecond. */
  double rate(long now) {
    return isMeasured(now) ? served / tookMillis : 0;
  }

  private void count(boolean isMiss) {
    missedShare += ((isMiss ? 1 : 0) - missedShare) / AVERAGED_OUTCOMES;
  }

  private boolean isMeasured(long now) {
    return now - endedAt < USUAL_MILLIS;
  }

  private static double firstSeats(int lines) {
    return Math.max(LEAST_FIRST_SEATS, FIRST_SEATS / lines);
  }
}
