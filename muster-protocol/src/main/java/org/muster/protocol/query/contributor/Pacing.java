package org.muster.protocol.query.contributor;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * Keeps a site from running far ahead of the pact's slowest on processors that others need.
 *
 * <p>A query ends only when its slowest site has contributed. A small site that races through a
 * long queue therefore gains nothing. It takes the processor from a slow site on the same machine,
 * and from look-ups, and its work is lost if the query is turned away. So a request waits, unread,
 * until its query's turn is near. See journal/pacing.md.
 */
final class Pacing {
  static final long GAP_MILLIS = 200;

  /** The scan of a patient query may need most of its time. */
  static final long LONGEST_MILLIS = 12_000;

  /** So many requests are taken up early in each gap in which the site has time to spare. */
  static final int EARLY_IN_A_GAP = 12;

  /**
   * So many are on a contended machine. With none, the pact could finish only one horizon of
   * queries in each query's wait, however little of that wait is work.
   */
  private static final int CONTENDED_IN_A_GAP = 3;

  /** Each of those needs this much of the machine to be idle. */
  private static final int IDLE_PERCENT_FOR_ONE = 6;

  /** Requests that wait are in no account of memory, so any beyond this much do not wait. */
  static final int MOST_BYTES = 4 << 20;

  private record Held(
      long precedence, long number, long since, long until, int bytes, Runnable takeUp) {}

  private final Loop loop;
  private final LongPredicate isTurnNear;
  private final IntSupplier earlyInAGap;
  private final NavigableSet<Held> held =
      new TreeSet<>(Comparator.comparingLong(Held::precedence).thenComparingLong(Held::number));
  private long arrivals;
  private int heldBytes;
  private boolean isReviewDue;

  /**
   * @param isTurnNear tests a precedence
   * @param earlyInAGap how many requests may now be taken up, even if their turns are not near
   */
  Pacing(Loop loop, LongPredicate isTurnNear, IntSupplier earlyInAGap) {
    this.loop = loop;
    this.isTurnNear = isTurnNear;
    this.earlyInAGap = earlyInAGap;
  }

  /** How many requests may be taken up early in a gap, if others want the processors too. */
  static int earlyIfContended(int idlePercent) {
    return Math.min(CONTENDED_IN_A_GAP, idlePercent / IDLE_PERCENT_FOR_ONE);
  }

  /** Takes a request up in its turn or after so long, which may be before this returns. */
  Cancellable inTurn(long precedence, long longestMillis, int bytes, Runnable takeUp) {
    if (longestMillis <= 0 || bytes > MOST_BYTES - heldBytes || isTurnNear.test(precedence)) {
      takeUp.run();
      return Cancellable.NOTHING;
    }
    Held request =
        new Held(precedence, arrivals++, loop.now(), loop.now() + longestMillis, bytes, takeUp);
    held.add(request);
    heldBytes += bytes;
    reviewLater();
    return () -> {
      var _ = remove(request);
    };
  }

  /** How long the next request has waited. */
  long backlogMillis() {
    return held.isEmpty() ? 0 : loop.now() - held.getFirst().since();
  }

  private void reviewLater() {
    if (!isReviewDue && !held.isEmpty()) {
      isReviewDue = true;
      loop.schedule(GAP_MILLIS, this::review);
    }
  }

  private void review() {
    isReviewDue = false;
    reviewLater();
    int early = earlyInAGap.getAsInt();
    boolean isNear = true;
    for (Held request : List.copyOf(held)) {
      isNear = isNear && isTurnNear.test(request.precedence());
      if ((isNear || early-- > 0 || request.until() <= loop.now()) && remove(request)) {
        request.takeUp().run();
      }
    }
  }

  private boolean remove(Held request) {
    boolean wasHeld = held.remove(request);
    heldBytes -= wasHeld ? request.bytes() : 0;
    return wasHeld;
  }
}
