package org.muster.core.query;

import org.muster.core.plan.Plan;

/**
 * A query's place in every queue of the pact: the earliest deadline goes first, and a look-up
 * counts as having a short one.
 *
 * <p>The root sets it, from its own clock and the time after which it will really give the query
 * up. It tells a look-up by the plan ({@link LookUps}). So an asker can get an earlier place only
 * by accepting an equally early refusal, or by asking for few rows.
 *
 * <p>A client whose peer has died asks another in the time that is left, and so gets its old place
 * back. By the time of asking it would start again at the end, and in a surge be too late.
 */
public final class Precedence {
  /** A patient query must not wait for as long as a surge lasts. */
  private static final long LONGEST_DEADLINE_MILLIS = 20_000;

  /** A look-up goes ahead of all queries but those that have less than this left. */
  public static final long LOOK_UP_MILLIS = 3_000;

  private Precedence() {}

  /**
   * Lower goes first. It is the same at every peer, whatever their clocks say. A query that no root
   * has placed is this peer's own, so its own times are believed.
   */
  public static long of(Query query) {
    return query.hasPrecedence()
        ? query.getPrecedence()
        : at(query.getIssuedAtMillis(), query.getTerms().getDeadlineMillis(), query.getPlan());
  }

  /** The place of a query that has so much time left at this time of day. */
  public static long at(long wallClockMillis, long remainingMillis, Plan plan) {
    return at(
        wallClockMillis,
        LookUps.isLookUp(plan) ? Math.min(remainingMillis, LOOK_UP_MILLIS) : remainingMillis);
  }

  /** The same for a question that has no plan yet. */
  public static long at(long nowMillis, long remainingMillis) {
    return nowMillis + Math.clamp(remainingMillis, 0, LONGEST_DEADLINE_MILLIS);
  }

  /** Whether a question with this much time left goes well ahead of the usual ones. */
  public static boolean isHurried(long remainingMillis) {
    return remainingMillis < LONGEST_DEADLINE_MILLIS - LOOK_UP_MILLIS;
  }

  /**
   * Whether that is the place of a look-up, or of a query near its deadline. Half of the margin
   * allows for clocks that differ.
   */
  public static boolean isDueSoon(long precedence, long wallClockMillis) {
    return precedence < wallClockMillis + 2 * LOOK_UP_MILLIS;
  }

  public static Query assign(Query query, long precedence) {
    return query.toBuilder().setPrecedence(precedence).build();
  }
}
