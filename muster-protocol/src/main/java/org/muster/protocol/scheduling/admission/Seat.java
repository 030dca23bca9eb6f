package org.muster.protocol.scheduling.admission;

import org.muster.core.query.Precedence;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.scheduling.Timetable;

/** What a keeper knows of a question that has a seat, or waits for one. Times are the keeper's. */
final class Seat {
  final SessionResponder<SeatRequest, SeatReport> asker;
  final long number;
  final long askedAt;
  final long allowedMillis;

  /** Its place in the order in which the sites serve questions. */
  final long place;

  SeatWindow.Start start = new SeatWindow.Start(0, 0);
  boolean awaitsFew;

  /** How many it has been told are waiting before it; negative if it has been told nothing. */
  int toldAhead = -1;

  long toldAt;

  Seat(
      SeatRequest request, SessionResponder<SeatRequest, SeatReport> asker, long number, long now) {
    this.asker = asker;
    this.number = number;
    this.askedAt = now - asker.ageMillis();
    this.allowedMillis = Math.clamp(request.getRemainingMillis(), 0, Timetable.LONGEST_MILLIS);
    this.place = Precedence.at(askedAt, allowedMillis);
  }

  long deadline() {
    return askedAt + allowedMillis;
  }

  boolean isHurried() {
    return Precedence.isHurried(allowedMillis);
  }
}
