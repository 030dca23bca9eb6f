package org.muster.protocol.scheduling.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.muster.core.query.Query.Line;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.scheduling.admission.SeatReport.Verdict;

/**
 * Keeps one line. It gives seats to the waiting questions, earliest deadline first, and turns away
 * those that can no longer be finished. All that it knows comes from the asking peers' tickets, so
 * a successor needs nothing from it.
 */
final class Keeper {
  private static final int MOST_TICKETS = 2_048;
  private static final long REVIEW_GAP_MILLIS = 200;

  /** A waiting question hears its place this often, if that has changed. */
  private static final long PLACE_GAP_MILLIS = 1_000;

  /** Within this time, the other lines' queries tell of a burst. */
  private static final long HEARING_MILLIS = 2_000;

  /** A line always gets this part of what its share of the members would entitle it to. */
  private static final double LEAST_FAIRNESS = 0.75;

  /**
   * Questions a millisecond for the whole pact, with look-ups. One slow site looks like a hostile
   * one, so a few sites cannot hold the pact below this rate. They are left out instead.
   */
  private static final double LEAST_RATE = 0.008;

  private static final SeatReport TURNED_AWAY =
      SeatReport.newBuilder().setVerdict(Verdict.TURNED_AWAY).build();

  private final String self;
  private final Loop loop;
  private final Supplier<Lines> lines;
  private final PactQueue pact;
  private final SeatWindow window = new SeatWindow();
  private final NavigableSet<Seat> waiting =
      new TreeSet<>(
          Comparator.<Seat>comparingLong(seat -> seat.place)
              .thenComparingLong(seat -> seat.number));

  /** In the order in which they got their seats. */
  private final SequencedSet<Seat> seated = new LinkedHashSet<>();

  private final Multiset<String> openByAsker = HashMultiset.create();
  private final Multiset<String> seatsByAsker = HashMultiset.create();
  private Cancellable nextReview = Cancellable.NOTHING;
  private boolean isReviewDue;
  private long arrivals;
  private long waitingSince;

  Keeper(String self, Loop loop, Supplier<Lines> lines, PactQueue pact) {
    this.self = self;
    this.loop = loop;
    this.lines = lines;
    this.pact = pact;
  }

  int size() {
    return openByAsker.size();
  }

  void take(SeatRequest request, SessionResponder<SeatRequest, SeatReport> asker) {
    Seat seat = new Seat(request, asker, arrivals++, loop.now());
    boolean mayPass = request.getUnderWay() || seat.isHurried();
    if ((!mayPass && pact.isFullWith(line(), seat.allowedMillis))
        || !FairShare.hasRoom(MOST_TICKETS, size(), () -> openByAsker.count(asker.caller()))) {
      asker.reply(TURNED_AWAY);
      return;
    }
    if (waiting.isEmpty()) {
      waitingSince = loop.now();
    }
    waiting.add(seat);
    openByAsker.add(asker.caller());
    asker.onUpdate(newer -> updated(seat, newer));
    asker.onAbandoned(
        () -> {
          leave(seat);
          reviewSoon();
        });
    updated(seat, request);
  }

  private void updated(Seat seat, SeatRequest request) {
    seat.awaitsFew = request.getAwaitsFew();
    if (request.getUnderWay() && waiting.contains(seat)) {
      letIn(seat);
    }
    reviewSoon();
  }

  private void reviewSoon() {
    if (!isReviewDue) {
      isReviewDue = true;
      loop.execute(this::review);
    }
  }

  private void review() {
    isReviewDue = false;
    nextReview.cancel();
    // The scan of a patient question may take minutes, and the sites run it behind all others.
    while (!seated.isEmpty()
        && loop.now() - seated.getFirst().start.at() > SeatWindow.USUAL_MILLIS) {
      leave(seated.getFirst());
    }
    if (!waiting.isEmpty()) {
      goDownTheLine();
      nextReview = loop.schedule(REVIEW_GAP_MILLIS, this::reviewSoon);
    }
  }

  /**
   * A question that must wait holds up those behind it, unless it is out of time. The rate may be
   * wrong, so even then it keeps its chance until another question can use the seat.
   */
  private void goDownTheLine() {
    Seating seating = seating();
    List<Seat> outOfTime = new ArrayList<>();
    boolean isHeldUp = false;
    int all = 0;
    int overtaking = 0;
    Line line = line();
    for (Seat seat : List.copyOf(waiting)) {
      boolean overtakes = seating.mayOvertake(seat);
      int ahead = overtakes ? overtaking : all;
      if ((!isHeldUp || overtakes) && seating.hasRoomFor(seat)) {
        if (!isHeldUp) {
          outOfTime.forEach(this::turnAway);
          outOfTime.clear();
        }
        letIn(seat);
        seating = seating();
      } else if (seating.isFarOutOfTime(seat, ahead)) {
        turnAway(seat);
      } else {
        if (seating.isOutOfTime(seat)) {
          outOfTime.add(seat);
        } else {
          isHeldUp |= !seat.isHurried();
        }
        tellPlace(seat, ahead, line);
        all++;
        overtaking += overtakes ? 1 : 0;
      }
    }
  }

  private Seating seating() {
    Lines all = lines.get();
    Line line = line();
    double pactRate = pact.rateWith(line);
    double backlogMillis = pact.backlogMillis(line, size());
    double rate = window.rate(loop.now());
    // By its own rate alone, a line that once has few seats would keep few. But until the other
    // lines have told of a burst, its share of the pact's open questions would seem far too large.
    if (loop.now() - waitingSince >= HEARING_MILLIS) {
      double byShare = size() / backlogMillis;
      // In an overload, any error that is too hopeful makes questions late.
      rate =
          window.overload(loop.now()) < Seating.HARDLY
              ? (rate + byShare) / 2
              : Math.min(rate, byShare);
      rate = Math.max(rate, LEAST_FAIRNESS * all.shareOf(self) * pactRate);
    }
    // A site that finishes nothing at all sets no pace that is worth keeping to.
    double leastRate = (pactRate == 0 ? 2 : 1) * LEAST_RATE - pact.lookUpRate();
    double rateDespiteFew = pactRate < leastRate ? leastRate * all.shareOf(self) : 0;
    return new Seating(
        loop.now(), window, seated, seatsByAsker, all.count(), rateDespiteFew, rate, backlogMillis);
  }

  private void letIn(Seat seat) {
    waiting.remove(seat);
    seated.add(seat);
    seatsByAsker.add(seat.asker.caller());
    seat.start = window.started(loop.now());
    seat.asker.report(SeatReport.newBuilder().setVerdict(Verdict.GO).setLine(line()).build());
  }

  private void turnAway(Seat seat) {
    leave(seat);
    window.turnedAway();
    seat.asker.reply(TURNED_AWAY);
  }

  private void leave(Seat seat) {
    if (waiting.remove(seat)) {
      openByAsker.remove(seat.asker.caller());
    } else if (seated.remove(seat)) {
      openByAsker.remove(seat.asker.caller());
      seatsByAsker.remove(seat.asker.caller());
      window.ended(loop.now(), seat.start, seat.deadline() - loop.now(), seat.allowedMillis);
    }
  }

  private void tellPlace(Seat seat, int ahead, Line line) {
    if (seat.toldAhead < 0
        || (ahead != seat.toldAhead && loop.now() - seat.toldAt >= PLACE_GAP_MILLIS)) {
      seat.toldAhead = ahead;
      seat.toldAt = loop.now();
      seat.asker.report(
          SeatReport.newBuilder().setVerdict(Verdict.WAIT).setAhead(ahead).setLine(line).build());
    }
  }

  private Line line() {
    int open =
        PactQueue.cautiousSum(openByAsker.entrySet().stream().mapToInt(Multiset.Entry::getCount));
    return Line.newBuilder()
        .setOpen(open)
        .setWaiting(waiting.size())
        .setEndsPerMinute((int) Math.round(60_000 * window.rate(loop.now())))
        .build();
  }
}
