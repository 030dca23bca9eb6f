package org.muster.peer.standing;

import java.time.Duration;
import java.util.List;

/**
 * Limits how often a site's standing questions are asked, so that they leave room for its people.
 *
 * <p>A tick's <em>cost</em> is a length of time: the shortest interval at which it could be
 * repeated if it were the site's only standing question. A question's load is its cost divided by
 * its interval, and the loads may add up to 1. Beyond that they get max-min fair shares, so the
 * costly questions are slowed and the cheap ones are not.
 */
final class Pacing {
  /** Standing questions may take this share of each of the asking site's hourly budgets. */
  private static final double SHARE_OF_BUDGETS = 0.5;

  /**
   * Every tick is work for every member, and a larger pact has more sites that ask. This allows a
   * site of 3,000 one tick a minute, so 200 such sites ask 3.3 questions a second.
   */
  private static final long MILLIS_PER_MEMBER = 20;

  /** So many past ticks may be asked again for each present one, in the long run. */
  static final int MOST_REVISITS = 2;

  /** So many more may be asked at once. Later intervals pay for them. */
  static final int MOST_DEBT = 30;

  /** Fewer may, if paying for them would take longer than this. */
  private static final long LONGEST_DEBT_MILLIS = Duration.ofMinutes(30).toMillis();

  /**
   * What one standing question would like.
   *
   * @param debt the past ticks that it has asked again, and that no interval has had room for yet
   * @param debtMillis what those cost
   */
  record Demand(long everyMillis, long costMillis, double debt, double debtMillis) {
    double load() {
      return (costMillis + MOST_REVISITS * revisitMillis()) / everyMillis;
    }

    /** The mean cost of the ticks in the debt. */
    double revisitMillis() {
      return debt > 0 ? debtMillis / debt : 0;
    }

    boolean mayOweMore(double mostLoad) {
      return debt < MOST_DEBT && debtMillis < LONGEST_DEBT_MILLIS * mostLoad;
    }

    /** The interval at which it is asked, if no question may have more than this load. */
    long intervalWithin(double mostLoad) {
      return Math.max(
          everyMillis, Math.round((mayOweMore(mostLoad) ? 1 : 2) * costMillis / mostLoad));
    }

    /**
     * Past ticks are as far apart as present ones are once the debt is full, if it is nearly so.
     */
    long pastIntervalWithin(double mostLoad) {
      return new Demand(everyMillis, costMillis, 2 * debt, 2 * debtMillis).intervalWithin(mostLoad);
    }

    /** What is left of the debt after one such interval. */
    double debtAfterInterval(double mostLoad) {
      double room =
          (intervalWithin(mostLoad) * mostLoad - costMillis) / Math.max(1, revisitMillis());
      return Math.max(0, debt - Math.clamp(room, 0, MOST_REVISITS));
    }
  }

  private Pacing() {}

  static long costMillis(Pact.Result tick) {
    return Math.max(
        MILLIS_PER_MEMBER * tick.members(),
        Math.round(Duration.ofHours(1).toMillis() * tick.budgetShare() / SHARE_OF_BUDGETS));
  }

  /** The most load that any one of these questions may have. */
  static double mostLoad(List<Demand> demands) {
    double left = 1;
    int sharing = demands.size();
    for (double load : demands.stream().map(Demand::load).sorted().toList()) {
      if (load > left / sharing) {
        return left / sharing;
      }
      left -= load;
      sharing--;
    }
    return 1;
  }
}
