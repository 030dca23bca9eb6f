package org.muster.protocol.scheduling;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import org.muster.core.query.Query;

/**
 * The latest moments, on this peer's clock, for each step of a query. They are ceilings: nothing
 * waits for one when it could go on.
 *
 * <p>Each leaves what the later steps need rather than a fixed share of the deadline. In a surge
 * nearly all of a query's time is queueing at the sites, and sealing earlier would only leave out
 * healthy ones.
 *
 * @param sealBy aggregators go on without sites that are still working
 * @param chooseBy the root goes on without cells that have not sealed
 * @param queuedUntil takes the place of {@code sealBy} in a long queue, where the last sites are
 *     sure to come, and the later steps go ahead of all that waits
 * @param coverBy the root stops hoping for enough sites
 * @param replyBy the root refuses, wherever it has got to
 */
public record Timetable(long sealBy, long chooseBy, long queuedUntil, long coverBy, long replyBy) {
  public static final long LONGEST_MILLIS = 3_600_000;

  private static final long LAST_SEAL_MILLIS = 750;

  /** What the last steps take longer if the root is not the only reducer. */
  private static final long SHUFFLE_MILLIS = 1_200;

  private static final long MILLIS_PER_DOUBLING_OF_REDUCERS = 300;

  /**
   * A pact of up to eight cells is small. A larger one leaves more time for the last steps, since
   * each merge is larger and there are more peers to wait for.
   */
  private static final int SMALL_PACT_BITS = 3;

  /**
   * How long work that a peer takes up now can still be of use. The peer stops it then by itself,
   * since a cancellation can be lost, and a lease lasts for as long as somebody renews it.
   */
  public static long longestWork(Query query) {
    return Math.clamp(query.getTerms().getDeadlineMillis(), 0, LONGEST_MILLIS);
  }

  public static Timetable of(long now, long remainingMillis, int cellBits) {
    int doublings = Math.max(0, cellBits - SMALL_PACT_BITS);
    long total = Math.clamp(remainingMillis, 0, LONGEST_MILLIS);
    long deadline = now + total;
    return new Timetable(
        deadline - Math.min(total * 40 / 100, 5_000 + 500L * doublings),
        deadline - Math.min(total * 25 / 100, 3_500 + 250L * doublings),
        deadline - Math.min(total * 32 / 100, 2_750 + 250L * doublings),
        deadline - Math.min(total * 10 / 100, 1_000),
        deadline);
  }

  /**
   * The timetable of a pass with so many reducers. Its last steps wait for the slowest of them, and
   * for their checkers, so it cannot wait as long for its last sites. See
   * journal/room-for-the-last-steps.md.
   */
  public Timetable withReducers(int reducers) {
    int doublings = IntMath.log2(reducers, RoundingMode.CEILING);
    long sooner = doublings == 0 ? 0 : SHUFFLE_MILLIS + MILLIS_PER_DOUBLING_OF_REDUCERS * doublings;
    return new Timetable(
        sealBy, chooseBy, Math.max(sealBy, queuedUntil - sooner), coverBy, replyBy);
  }

  /** Takes the place of {@code chooseBy} in a long queue, if it is later. */
  public long lastSealBy() {
    return queuedUntil + Math.min(LAST_SEAL_MILLIS, (coverBy - queuedUntil) * 2 / 3);
  }
}
