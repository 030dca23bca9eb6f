package org.muster.protocol.scheduling;

/**
 * The moments, on the asking peer's clock, at which it stops waiting for one query.
 *
 * @param rootsReplyBy the deadline that roots are given
 * @param giveUpAt this peer refuses by itself
 */
public record AskerTimetable(long startedAt, long rootsReplyBy, long giveUpAt) {
  /**
   * How long this peer waits after the root's deadline before it refuses by itself. The root's
   * refusal is better, because it can name the missing sites.
   */
  private static final long GRACE_MILLIS = 400;

  /**
   * How far the grace period may run past the client's deadline. A reply may be a second late, and
   * the rest of that second is left for a machine that stalls.
   */
  private static final long MOST_OVERRUN_MILLIS = 100;

  private static final long BACKSTOP_MILLIS = 100;
  private static final long LEAST_ROOT_PATIENCE_MILLIS = 2_000;

  /** The share of the remaining time that a scout may take. The rest is for the later passes. */
  private static final double SCOUTS_SHARE = 0.6;

  /** The time left may be negative, if planning ran over. */
  public static AskerTimetable of(long now, long remainingMillis) {
    long rootsMillis = remainingMillis - Math.min(GRACE_MILLIS, remainingMillis / 5);
    return new AskerTimetable(
        now,
        now + rootsMillis,
        now + Math.min(rootsMillis + GRACE_MILLIS, remainingMillis + MOST_OVERRUN_MILLIS));
  }

  /**
   * The time that a question is taken to have left on arrival. If this process has just been
   * paused, the request may have waited unread for that long. It may also have arrived at the end
   * of the pause, so it keeps at least half of its time.
   */
  public static long millisAfterPause(long allowedMillis, long pauseMillis) {
    return allowedMillis - Math.min(pauseMillis, allowedMillis / 2);
  }

  /** How long a pass may wait for a planning thread, after which its question gets a 429. */
  public static long planningWaitMillis(long remainingMillis) {
    return remainingMillis / 2;
  }

  /** A scout's time. Its planning counts against its own share, and not that of later passes. */
  public static long scoutMillis(long remainingMillis, long planningMillis) {
    return (long) ((remainingMillis + planningMillis) * SCOUTS_SHARE) - planningMillis;
  }

  /** A root that was given the query at that moment, and has not taken it on, gets a backup. */
  public long backUpRootAt(long appointedAt) {
    return appointedAt + Math.max(LEAST_ROOT_PATIENCE_MILLIS, (rootsReplyBy - startedAt) / 6);
  }

  /** How long a root may be quiet without a backup. An honest one has news within a fifth. */
  public long quietRootMillis() {
    return Math.max(2 * LEAST_ROOT_PATIENCE_MILLIS, (rootsReplyBy - startedAt) / 3);
  }

  /** After this a second root would have less time than the first has had, so none is asked. */
  public long secondOpinionUntil() {
    return startedAt + Math.max(0, rootsReplyBy - startedAt) / 2;
  }

  /** This peer stops hoping for another root, and takes the answer that it computed itself. */
  public long ownAnswerAt() {
    return Patience.forBusySiteUntil(startedAt, rootsReplyBy);
  }

  /** The client is answered even if the loop is stuck. */
  public long backstopAt() {
    return giveUpAt + BACKSTOP_MILLIS;
  }
}
