package org.muster.protocol.scheduling.admission;

import java.util.function.BooleanSupplier;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.runtime.Loop;

/**
 * How quickly the pact has lately got through its questions, and so how many it has room for.
 * Look-ups do not count, since they pass all others.
 */
final class Throughput {
  /**
   * Questions that sites have yet to finish.
   *
   * @param ofMost those that await more than a few sites
   * @param ofAll those that await any
   */
  record Work(int ofMost, int ofAll) {
    static final Work NONE = new Work(0, 0);
  }

  /** The window holds so many questions, and those that were finished in {@link #WINDOW_MILLIS}. */
  static final int LEAST_WINDOW = 16;

  static final long WINDOW_MILLIS = 4_000;

  /** 200 analysts need most of these starts in a second, and a few sites must not prevent them. */
  private static final int LEAST_STARTS = 16;

  /** That is about what they start in the time for which a pass waits for such sites. */
  private static final int MOST_ON_TRUST = 80;

  /** Of those, so many may await most sites. A pact of five a second can still finish them. */
  private static final int MOST_UNSERVED_ON_TRUST = 68;

  /**
   * Questions a millisecond, for a pact that has finished none yet. Nor can a few sites hold a pact
   * below this rate, since a slow site looks like a hostile one. They are left out instead.
   */
  private static final double PRESUMED_RATE = 0.01;

  private static final long RATE_MILLIS = 8_000;

  /** One question that hangs must not set the average. */
  private static final long LONGEST_LAST_STEPS_MILLIS = 6_000;

  private static final int AVERAGED_LAST_STEPS = 32;

  private final Loop loop;
  private final BooleanSupplier areProcessorsFull;
  private final Events starts = new Events();
  private final Events byMost = new Events();
  private final Events byAll = new Events();
  private double lastStepsMillis;
  private int averaged;

  Throughput(Loop loop, BooleanSupplier areProcessorsFull) {
    this.areProcessorsFull = areProcessorsFull;
    this.loop = loop;
  }

  void started() {
    starts.add(loop.now());
  }

  /** Takes note of a question's latest standing. */
  void advanced(Seat seat) {
    if (seat.awaits(Awaited.FEW_SITES) || seat.awaits(Awaited.NO_SITES)) {
      countFinished(seat, seat.awaits(Awaited.NO_SITES));
    }
  }

  /** The question has ended in its time. */
  void ended(Seat seat) {
    if (seat.isFinishedByAll && seat.awaits(Awaited.NO_SITES)) {
      long millis = Math.min(loop.now() - seat.finishedByAllAt, LONGEST_LAST_STEPS_MILLIS);
      averaged = Math.min(averaged + 1, AVERAGED_LAST_STEPS);
      lastStepsMillis += (millis - lastStepsMillis) / averaged;
    }
    countFinished(seat, true);
  }

  /** How many the sites have finished in the last {@link #WINDOW_MILLIS}. */
  int latelyFinished() {
    return byAll.countInLast(WINDOW_MILLIS, loop.now());
  }

  /**
   * Whether the window has room beside that work.
   *
   * @param isTrusted whether the pact is taken to manage {@link #LEAST_STARTS}, whatever it has
   *     shown
   */
  boolean hasRoomBeside(Work work, boolean isTrusted) {
    boolean doMostKeepUp =
        work.ofMost < LEAST_WINDOW + byMost.countInLast(WINDOW_MILLIS, loop.now());
    if (doMostKeepUp && work.ofAll < LEAST_WINDOW + latelyFinished()) {
      return true;
    }
    return (doMostKeepUp || (isTrusted && work.ofMost < MOST_UNSERVED_ON_TRUST))
        && mayOutrunAFew()
        && starts.countInLast(1_000, loop.now()) < LEAST_STARTS
        && work.ofAll < MOST_ON_TRUST;
  }

  /**
   * Whether a few sites that lag do so for reasons of their own. On full machines the small sites
   * still finish at once, and the whole backlog is at the largest ones.
   */
  boolean mayOutrunAFew() {
    return !areProcessorsFull.getAsBoolean();
  }

  /** How long the sites need for the work before that question. */
  double millisFor(Work work, Seat seat) {
    double rateOfAll = rateOf(byAll, seat);
    return Math.max(
        work.ofMost / rateOf(byMost, seat),
        work.ofAll / (mayOutrunAFew() ? Math.max(PRESUMED_RATE, rateOfAll) : rateOfAll));
  }

  /** When the sites must have finished it. A wide question's last steps take twice the mean. */
  long dueAt(Seat seat) {
    long reserve = Math.min((long) (2 * lastStepsMillis), seat.allowedMillis / 3);
    return Math.min(seat.dueAt, seat.refusedAt - reserve);
  }

  private double rateOf(Events finished, Seat seat) {
    double rate = finished.rateInLast(RATE_MILLIS, loop.now());
    // A hurried question has no time to find out that the pact is slower than presumed.
    return rate == 0
        ? PRESUMED_RATE * Math.clamp((double) seat.allowedMillis / Events.MEMORY_MILLIS, 0.1, 1)
        : rate;
  }

  private void countFinished(Seat seat, boolean isByAll) {
    if (seat.request.getLookUp()) {
      return;
    }
    if (!seat.isFinishedByMost) {
      seat.isFinishedByMost = true;
      byMost.add(loop.now());
    }
    if (isByAll && !seat.isFinishedByAll) {
      seat.isFinishedByAll = true;
      seat.finishedByAllAt = loop.now();
      byAll.add(loop.now());
    }
  }
}
