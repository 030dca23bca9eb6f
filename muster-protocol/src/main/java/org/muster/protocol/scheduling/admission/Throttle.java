package org.muster.protocol.scheduling.admission;

import static org.muster.protocol.scheduling.admission.OwnLoad.RECENT_MILLIS;

import org.muster.core.runtime.Loop;

/**
 * Spreads out the admissions to a queue that far more questions want than it holds.
 *
 * <p>All peers see the same room, and in a large pact go on seeing it for seconds after it has been
 * taken. If each admitted what fits, the queue would overflow and drain by turns. So a question's
 * chance falls with the rate at which others are being turned away. See journal/pacing-a-crowd.md.
 */
final class Throttle {
  /** The room is filled over this time, in which a large pact hears of an admission. */
  private static final double FILLING_MILLIS = 3_000;

  private final Loop loop;
  private double turnedAway;
  private long countedAt;

  Throttle(Loop loop) {
    this.loop = loop;
    this.countedAt = loop.now();
  }

  /** The chance of admission, where there is room for so many. Rates are per millisecond. */
  static double chance(double room, double servedRate, double turnedAwayRate) {
    if (room < 0) {
      return 0;
    }
    double wantedRate = servedRate + room / FILLING_MILLIS;
    return turnedAwayRate <= wantedRate ? 1 : wantedRate / turnedAwayRate;
  }

  /** Draws a question's lot, and counts it if it loses. */
  boolean lets(double chance) {
    if (chance == 1 || (chance > 0 && loop.random().nextDouble() < chance)) {
      return true;
    }
    turnedAway = decayed() + 1;
    countedAt = loop.now();
    return false;
  }

  /** About how many this peer has turned away in {@link OwnLoad#RECENT_MILLIS}. */
  int recentlyTurnedAway() {
    return loop.now() - countedAt > RECENT_MILLIS ? 0 : (int) Math.round(decayed());
  }

  private double decayed() {
    return turnedAway * StrictMath.exp((double) (countedAt - loop.now()) / RECENT_MILLIS);
  }
}
