package org.muster.protocol.scheduling.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.scheduling.admission.SeatReport.Verdict;

/**
 * Keeps the {@link Line}, and tells the asking peers its verdicts. All that it knows comes from
 * their tickets, so a successor needs nothing from it.
 */
final class Keeper {
  private static final int MOST_TICKETS = 2_048;
  private static final long REVIEW_GAP_MILLIS = 100;

  /** A waiting question hears its place this often. */
  private static final long PLACE_GAP_MILLIS = 2_000;

  private final Loop loop;
  private final IntSupplier cellBits;
  private final Line line;
  private final Map<Seat, Asker> askers = new LinkedHashMap<>();
  private final Multiset<String> ticketsByMember = HashMultiset.create();
  private boolean isReviewDue;

  Keeper(Loop loop, IntSupplier cellBits, BooleanSupplier areProcessorsFull) {
    this.loop = loop;
    this.cellBits = cellBits;
    this.line = new Line(loop, areProcessorsFull);
  }

  int size() {
    return askers.size();
  }

  void take(SeatRequest request, SessionResponder<SeatRequest, SeatReport> session) {
    String member = session.caller();
    if (!FairShare.hasRoom(MOST_TICKETS, size(), () -> ticketsByMember.count(member))) {
      session.reply(SeatReport.newBuilder().setVerdict(Verdict.TURNED_AWAY).build());
      return;
    }
    Seat seat = new Seat(member, loop, session.ageMillis(), request, cellBits.getAsInt());
    Asker asker = new Asker(seat, session);
    askers.put(seat, asker);
    ticketsByMember.add(member);
    session.onUpdate(newer -> line.update(seat, newer));
    session.onAbandoned(() -> forget(seat));
    line.join(seat);
    if (seat.verdict != Verdict.WAIT) {
      asker.tell();
    }
    reviewSoon();
  }

  private void forget(Seat seat) {
    line.leave(seat);
    askers.remove(seat);
    ticketsByMember.remove(seat.asker);
  }

  private void reviewSoon() {
    if (!isReviewDue && !askers.isEmpty()) {
      isReviewDue = true;
      var _ = loop.schedule(REVIEW_GAP_MILLIS, this::review);
    }
  }

  private void review() {
    isReviewDue = false;
    line.review();
    List.copyOf(askers.values()).forEach(Asker::tell);
    reviewSoon();
  }

  private final class Asker {
    private final Seat seat;
    private final SessionResponder<SeatRequest, SeatReport> session;
    private Verdict told = Verdict.UNRECOGNIZED;
    private long toldAt;

    Asker(Seat seat, SessionResponder<SeatRequest, SeatReport> session) {
      this.seat = seat;
      this.session = session;
    }

    void tell() {
      boolean isWaiting = seat.isWaiting();
      if (seat.verdict != told || (isWaiting && loop.now() - toldAt >= PLACE_GAP_MILLIS)) {
        told = seat.verdict;
        toldAt = loop.now();
        session.report(
            SeatReport.newBuilder().setVerdict(told).setAhead(isWaiting ? seat.ahead : 0).build());
      }
    }
  }
}
