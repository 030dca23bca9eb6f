package org.muster.protocol.scheduling;

import com.google.common.primitives.Longs;
import org.muster.core.query.Query;

/** How long one role waits for another, as a share of the query's time. */
public final class Patience {
  private static final long LEAST_LOGGING_MILLIS = 1_500;

  /** Any work may be behind that of others, or stand still, for this long. */
  public static final long LEAST_LAG_MILLIS = 1_000;

  private static final long SHORTEST_ASKING_GAP_MILLIS = 200;
  private static final long LONGEST_ASKING_GAP_MILLIS = 1_000;

  private static final long LONGEST_SILENCE_MILLIS = 2_500;
  private static final long LEAST_GRACE_MILLIS = 1_500;

  /** A question that allows half as long again as the usual 20 s. */
  private static final long PATIENT_MILLIS = 30_000;

  private Patience() {}

  /**
   * How long the audit log has for a role's entry. To the root, a peer whose disk hangs looks like
   * one that waits for others, so it must resign.
   */
  public static long forLoggingMillis(Query query) {
    return Math.max(LEAST_LOGGING_MILLIS, query.getTerms().getDeadlineMillis() / 5);
  }

  /**
   * The last moment, in this span, to wait for a suspected site that may only be busy. The last
   * third is left for failovers.
   */
  public static long forBusySiteUntil(long from, long until) {
    return until - (until - from) / 3;
  }

  /**
   * How soon an aggregator asks its missing sites again. It asks more often as the time to seal
   * nears, when one more site may avert a refusal.
   */
  public static long beforeAskingAgainMillis(long collectingMillis) {
    return Math.clamp(collectingMillis / 10, SHORTEST_ASKING_GAP_MILLIS, LONGEST_ASKING_GAP_MILLIS);
  }

  /**
   * How long a group's last sites have, after the others took so long. It covers round trips, so a
   * short deadline does not shorten it.
   */
  public static long forLastSitesMillis(long othersMillis) {
    return Math.max(LEAST_GRACE_MILLIS, othersMillis / 2);
  }

  /**
   * How long a pass waits for a very few sites that work through a long queue. One that keeps up
   * with the window needs no longer, and passes that began apart then end apart.
   */
  public static long forQueuingSitesMillis(Query query) {
    return Timetable.longestWork(query) / 4;
  }

  /**
   * The last moment to wait for such sites, if they are few. The rest of the time is for the last
   * steps, which take seconds in a busy pact.
   */
  public static long forQueuingSitesUntil(Query query, long replyBy) {
    return replyBy - Timetable.longestWork(query) / 3;
  }

  /** Whether the asker would rather wait for slow sites than go on without them. */
  public static boolean isPatient(Query query) {
    return isPatient(query.getTerms().getDeadlineMillis());
  }

  public static boolean isPatient(long allowedMillis) {
    return allowedMillis >= PATIENT_MILLIS;
  }

  /**
   * How long a question waits for room before its trial. Until then a cold pact cannot be told from
   * a slow one.
   */
  public static long beforeTrialMillis(long allowedMillis) {
    return Math.max(0, allowedMillis * 2 / 5);
  }

  /** A question that started later would leave the sites too little time. */
  public static long beforeLastChanceMillis(long allowedMillis) {
    return Math.max(0, allowedMillis * 11 / 20);
  }

  /** After this, a question that has not started never will, and one that has is left to finish. */
  public static long forSeatMillis(long allowedMillis) {
    return Math.max(0, allowedMillis * 3 / 5);
  }

  /** How long a question waits for its keepers' first word. */
  public static long forKeepersMillis(long allowedMillis) {
    return Math.clamp(allowedMillis / 8, 0, LONGEST_SILENCE_MILLIS);
  }

  /** How long a root leads a query before it tells the asking peer whom it is waiting for. */
  public static long beforeNewsMillis(long allowedMillis) {
    return allowedMillis / 5;
  }

  /** The longest timeout that leaves the query time for a failover or two. */
  public static long forSignOfLifeMillis(Query query) {
    return query.getTerms().getDeadlineMillis() / 5;
  }

  /** A pass that has run for so long in a long queue is slow for the pact's load. */
  public static long ofASlowPassMillis(Query query) {
    return Math.max(2 * LEAST_LAG_MILLIS, query.getTerms().getDeadlineMillis() / 5);
  }

  /** A role may always be behind for this long. */
  public static long leastLagMillis(Query query) {
    return Math.max(LEAST_LAG_MILLIS, query.getTerms().getDeadlineMillis() / 10);
  }

  /**
   * How long work may stay behind before it gets a backup: for as long as the query had run when it
   * fell behind, or for a third of the time that was then left if that is less.
   */
  public static long forLagMillis(Query query, long ranMillis, long leftMillis) {
    return Math.min(Math.max(leastLagMillis(query), ranMillis), leftMillis / 3);
  }

  /**
   * The same, for a peer that says that it is working. It is then in a queue, which a backup would
   * only lengthen. But it may be lying, so a backup still gets over half of the time.
   */
  public static long forWorkingPeerMillis(Query query, long ranMillis, long leftMillis) {
    return Longs.max(
        forLagMillis(query, ranMillis, leftMillis),
        query.getTerms().getDeadlineMillis() / 5,
        (leftMillis - LEAST_LAG_MILLIS) / 2);
  }

  /**
   * How long a holder keeps its role while its process stands still. A successor must repeat what
   * it has done, so the older the role, the longer. Most such stalls are a crowded machine's.
   */
  public static long forStallMillis(long heldMillis, long leftMillis) {
    return Math.min(heldMillis / 2 - LEAST_LAG_MILLIS, leftMillis / 4);
  }

  /** The same where processors are full, so that collecting garbage stops a peer for seconds. */
  public static long forStallOnFullMachineMillis(long heldMillis, long leftMillis) {
    return Math.max(
        forStallMillis(heldMillis, leftMillis), Math.min(2 * LEAST_LAG_MILLIS, leftMillis / 4));
  }

  /** How long an engine may finish nothing. One large merge also finishes nothing for a while. */
  public static long forStandstillMillis(Query query, long leftMillis) {
    return Math.max(leastLagMillis(query), leftMillis / 3);
  }
}
