package org.muster.protocol.scheduling.admission;

import org.muster.core.query.Precedence;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.runtime.Loop;
import org.muster.protocol.scheduling.AskerTimetable;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.Timetable;
import org.muster.protocol.scheduling.admission.SeatReport.Verdict;

/** What a keeper knows of one open question. Moments are on the keeper's clock. */
final class Seat {
  final String asker;
  final long askedAt;
  final long allowedMillis;

  private final long presumedPlace;

  /** The sites that have not contributed by then are left out. */
  final long dueAt;

  final long trialAt;
  final long lastChanceAt;
  final long refusedAt;

  /** The asking peer's latest word. */
  SeatRequest request;

  Verdict verdict = Verdict.WAIT;
  long startedAt;
  long turnedAwayAt;
  boolean wasInLongLine;
  boolean isFinishedByMost;
  boolean isFinishedByAll;
  long finishedByAllAt;

  /** How many questions go before it, as of the line's last review. */
  int ahead;

  Seat(String asker, Loop loop, long ageMillis, SeatRequest request, int cellBits) {
    this.asker = asker;
    this.askedAt = loop.now() - ageMillis;
    this.startedAt = askedAt;
    this.request = request;
    this.allowedMillis = Math.clamp(request.getRemainingMillis(), 0, Timetable.LONGEST_MILLIS);
    this.presumedPlace = Precedence.at(loop.wallClock() - ageMillis, allowedMillis);
    long rootsMillis = AskerTimetable.of(0, allowedMillis).rootsReplyBy();
    Timetable timetable = Timetable.of(askedAt, rootsMillis, cellBits);
    this.dueAt = timetable.queuedUntil();
    this.trialAt = askedAt + Patience.beforeTrialMillis(allowedMillis);
    this.lastChanceAt = askedAt + Patience.beforeLastChanceMillis(allowedMillis);
    this.refusedAt = timetable.replyBy();
  }

  /** Its place in the order in which the sites serve questions. */
  long place() {
    long told = request.getStanding().getPrecedence();
    return told == 0 ? presumedPlace : told;
  }

  boolean awaits(Awaited whom) {
    return request.getStanding().getAwaited() == whom;
  }

  /** Whether sites have work to do for it. A look-up passes all others, and does not count. */
  boolean needsSites() {
    return !request.getLookUp() && (awaits(Awaited.MANY_SITES) || awaits(Awaited.FEW_SITES));
  }

  boolean needsManySites() {
    return needsSites() && awaits(Awaited.MANY_SITES);
  }

  /**
   * Whether it takes a place in the window. One that has much time and takes long may be a long
   * scan, which the sites run behind all others.
   */
  boolean isInWindow(long now) {
    return isRunning()
        && !(Patience.isPatient(allowedMillis) && now - startedAt > Throughput.WINDOW_MILLIS);
  }

  /** Whether many sites have had it for a fifth of its time, and have not finished it. */
  boolean lags(long now) {
    return verdict == Verdict.GO
        && isInWindow(now)
        && needsManySites()
        && now - startedAt > allowedMillis / 5;
  }

  boolean isOnTrial(long now) {
    return now >= trialAt && now - askedAt < Patience.forSeatMillis(allowedMillis);
  }

  boolean isWaiting() {
    return verdict == Verdict.WAIT && !request.getUnderWay();
  }

  boolean isRunning() {
    return verdict == Verdict.GO || request.getUnderWay();
  }
}
