package org.muster.protocol.scheduling;

import org.muster.core.query.Query;

/** How long one role waits for another, as a share of the query's time. */
public final class Patience {
  private static final long LEAST_LOGGING_MILLIS = 1_500;

  /** Any work may be behind that of others, or stand still, for this long. */
  public static final long LEAST_LAG_MILLIS = 1_000;

  private static final long SHORTEST_ASKING_GAP_MILLIS = 200;
  private static final long LONGEST_ASKING_GAP_MILLIS = 1_000;
  private static final long LONGEST_FOR_KEEPER_MILLIS = 1_000;

  /** A cold pact looks too slow at first, so no question is turned away before this share. */
  private static final double HOPEFUL_SHARE = 0.4;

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

  /** Whether a reply took under a third of the time allowed, so that load delayed no other. */
  public static boolean isPrompt(long tookMillis, long allowedMillis) {
    return 3 * tookMillis < allowedMillis;
  }

  /** How long a question waits for its keeper's first word, before it starts without a seat. */
  public static long forKeeperMillis(long allowedMillis) {
    return Math.clamp(allowedMillis / 10, 0, LONGEST_FOR_KEEPER_MILLIS);
  }

  /**
   * How long a question waits before it may be told that it has no chance of a seat in time.
   *
   * @param overload from 0 to 1: how sure it is that the pact is asked more than it can answer
   */
  public static long beforeTurningAwayMillis(long allowedMillis, double overload) {
    return (long) (allowedMillis * HOPEFUL_SHARE / (1 + overload));
  }

  /** After this long a question is held back only if something confirms its keeper's word. */
  public static long beforeDoubtingKeeperMillis(long allowedMillis) {
    return Math.max(0, allowedMillis / 4);
  }

  /** How long a question waits for a seat at most, whatever its keeper says. */
  public static long forSeatMillis(long allowedMillis) {
    return Math.max(0, allowedMillis - Math.min(allowedMillis / 5, 4_000));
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

  /** A checker gets longer in a busy pact, since more checkers would add to the queues. */
  public static long forBusyCheckerMillis(Query query, long leftMillis) {
    return Math.max(2 * leastLagMillis(query), leftMillis / 2);
  }

  /** How long an engine may finish nothing. One large merge also finishes nothing for a while. */
  public static long forStandstillMillis(Query query, long leftMillis) {
    return Math.max(leastLagMillis(query), leftMillis / 3);
  }
}
