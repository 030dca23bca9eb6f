package org.muster.protocol.scheduling.admission;

import org.muster.core.query.Precedence;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.runtime.Loop;
import org.muster.protocol.scheduling.AskerTimetable;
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

  /** Its root stops hoping for enough sites. */
  final long lastAt;

  final long refusedAt;

  /** The asking peer's latest word. */
  SeatRequest request;

  Verdict verdict = Verdict.WAIT;
  long turnedAwayAt;
  boolean wasInLongLine;
  boolean wasCollected;

  /** How many questions go before it, as of the line's last review. */
  int ahead;

  Seat(String asker, Loop loop, long ageMillis, SeatRequest request, int cellBits) {
    this.asker = asker;
    this.askedAt = loop.now() - ageMillis;
    this.request = request;
    this.allowedMillis = Math.clamp(request.getRemainingMillis(), 0, Timetable.LONGEST_MILLIS);
    this.presumedPlace = Precedence.at(loop.wallClock() - ageMillis, allowedMillis);
    long rootsMillis = AskerTimetable.of(0, allowedMillis).rootsReplyBy();
    Timetable timetable = Timetable.of(askedAt, rootsMillis, cellBits);
    this.dueAt = timetable.queuedUntil();
    this.lastAt = timetable.coverBy();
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

  /** Whether more than a few sites still have work to do for it. */
  boolean isCollecting() {
    return isRunning() && awaits(Awaited.MANY_SITES);
  }

  boolean isRunning() {
    return verdict == Verdict.GO || request.getUnderWay();
  }
}
