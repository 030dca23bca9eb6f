package org.muster.protocol.scheduling.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.core.query.Precedence;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.runtime.Loop;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.admission.SeatReport.Verdict;

/**
 * The pact's open questions, in the order in which the sites serve them, with a verdict on each.
 *
 * <ol>
 *   <li>Beyond {@link #MOST_OPEN} open questions, a new one is turned away.
 *   <li>Until the pact has been late, all others start at once.
 *   <li>After that a question starts only if it fits: if fewer are running than have just ended in
 *       as much time as it can spare.
 *   <li>One that is so far back that many sites are sure to be late is turned away, though it is
 *       running.
 * </ol>
 *
 * <p>journal/one-line.md has the reasons.
 */
final class Line {
  /** For the usual deadline. A longer one gives more places. */
  private static final int MOST_OPEN = 256;

  /** A quick pact may have more open: what it ends in this time, at its recent rate. */
  private static final long FULL_MILLIS = 10_000;

  private static final long RECENT_MILLIS = 4_000;

  /** So many questions always fit, and so few ends or misses say nothing of the pact. */
  private static final int FEW = 4;

  /** The share of its time in which a question must fit. The rest is for uneven work. */
  private static final double FITTING_SHARE = 5 / 6.0;

  /**
   * A burst's first answers lag, since the quick sites work ahead on all of it. So a pact that has
   * not been late is hoped to reach this many times its rate.
   */
  private static final double HOPE = 3;

  /** Rates that differ by less than this factor may really be the same. */
  private static final double ERROR = 1.1;

  /** In a shorter line, a question that is late is so for reasons of its own. */
  private static final int LONG = 16;

  /**
   * Questions a millisecond, for a pact that has ended none yet. Nor can a few sites hold a pact
   * below this rate, since a slow site looks like a hostile one. They are left out instead.
   */
  private static final double PRESUMED_RATE = 0.01;

  /**
   * A question that is still open this long after it was turned away has the other keeper's leave.
   */
  private static final long OVERRULED_MILLIS = 1_000;

  private final Loop loop;
  private final Set<Seat> seats = new LinkedHashSet<>();
  private final Events ends = new Events();

  /**
   * When all but a few sites had finished with a question. The last few are mostly late by chance.
   */
  private final Events collections = new Events();

  private final Events misses = new Events();
  private long fullUntil = Long.MIN_VALUE;

  Line(Loop loop) {
    this.loop = loop;
  }

  void join(Seat seat) {
    double mostOpen =
        Math.max(
            MOST_OPEN * Math.max(1, (double) seat.allowedMillis / Events.MEMORY_MILLIS),
            (double) FULL_MILLIS * ends.countInLast(RECENT_MILLIS, loop.now()) / RECENT_MILLIS);
    if (seats.size() >= mostOpen && new Order().countOpenFor(seat) >= mostOpen) {
      fullUntil = loop.now() + Events.MEMORY_MILLIS;
      turnAway(seat);
    } else if (!hasBeenLate()) {
      seat.verdict = Verdict.GO;
    }
    seats.add(seat);
  }

  void update(Seat seat, SeatRequest request) {
    seat.request = request;
    if ((seat.awaits(Awaited.FEW_SITES) || seat.awaits(Awaited.NO_SITES)) && !request.getLookUp()) {
      countCollected(seat);
    }
  }

  void leave(Seat seat) {
    if (!seats.remove(seat) || !counts(seat) || seat.request.getLookUp()) {
      return;
    }
    boolean isGivenUp =
        hasHadItsTrial(seat)
            && (!seat.isRunning() || (seat.verdict == Verdict.TURNED_AWAY && seat.isCollecting()));
    if (isGivenUp || seat.awaits(Awaited.LATE_SITES_NO_LONGER) || loop.now() >= seat.refusedAt) {
      if (seats.size() > LONG) {
        misses.add(loop.now());
      }
    } else if (seat.isRunning()) {
      ends.add(loop.now());
      countCollected(seat);
    }
  }

  /** Whether a new question may be held back or turned away. */
  boolean isLong() {
    return loop.now() < fullUntil || hasBeenLate();
  }

  /** Brings every seat's verdict up to date. */
  void review() {
    if (seats.stream().anyMatch(seat -> !seat.isRunning() || hasHadItsTrial(seat))) {
      Order order = new Order();
      order.turnAwayTheHopeless();
      order.startWhatFits();
    }
  }

  private void countCollected(Seat seat) {
    if (!seat.wasCollected) {
      seat.wasCollected = true;
      collections.add(loop.now());
    }
  }

  private boolean hasBeenLate() {
    return misses.countInLast(Events.MEMORY_MILLIS, loop.now()) > FEW;
  }

  private boolean hasHadItsTrial(Seat seat) {
    // Its peer gives up a waiting question at that age, by a clock that started a little sooner.
    return loop.now() - seat.askedAt >= Patience.forSeatMillis(seat.allowedMillis) * 0.9;
  }

  private boolean counts(Seat seat) {
    return seat.verdict != Verdict.TURNED_AWAY
        || loop.now() - seat.turnedAwayAt >= OVERRULED_MILLIS;
  }

  private void turnAway(Seat seat) {
    seat.verdict = Verdict.TURNED_AWAY;
    seat.turnedAwayAt = loop.now();
  }

  /** The line at one moment. */
  private final class Order {
    private final long now = loop.now();
    private final List<Seat> open = seats.stream().filter(Line.this::counts).toList();

    /** By place. Look-ups are left out, since they pass all others. */
    private final List<Seat> queue = new ArrayList<>(open);

    /** The member with far more open questions than any other, or an empty name. */
    private final String flooder = flooder();

    Order() {
      queue.removeIf(seat -> seat.request.getLookUp());
      queue.sort(Comparator.comparingLong(Seat::place));
    }

    long countOpenFor(Seat seat) {
      return open.stream().filter(other -> delays(other, seat)).count();
    }

    void turnAwayTheHopeless() {
      boolean hasBeenLate = hasBeenLate();
      for (int index = 0; index < queue.size(); index++) {
        Seat seat = queue.get(index);
        if (seat.verdict != Verdict.TURNED_AWAY && seat.isCollecting() && hasHadItsTrial(seat)) {
          seat.wasInLongLine |= queue.size() > LONG;
          double reach = reachOf(seat, hasBeenLate ? ERROR : HOPE);
          // Later, an answer that lacks a few sites is better than a 429.
          boolean isInTime =
              hasBeenLate || now < Patience.forBusySiteUntil(seat.askedAt, seat.lastAt);
          if (seat.wasInLongLine
              && isInTime
              && now < seat.dueAt
              && index > reach
              && countAhead(seat, index, other -> other.isCollecting() && now < other.dueAt)
                  > reach) {
            turnAway(seat);
            misses.add(now);
          }
        }
      }
    }

    void startWhatFits() {
      for (int index = 0; index < queue.size(); index++) {
        Seat seat = queue.get(index);
        seat.ahead = index;
        if (!seat.isRunning() && (!hasBeenLate() || fits(seat, index))) {
          seat.verdict = Verdict.GO;
        }
      }
    }

    /** How many the sites can finish before it is due, at so many times their rate in its time. */
    private double reachOf(Seat seat, double factor) {
      double rate = collections.rateInLast(now - seat.askedAt, now);
      double millis = factor * (seat.dueAt - now);
      // Sites that are seen to work are well into the next question.
      return rate == 0 ? PRESUMED_RATE * millis : 1 + rate * millis;
    }

    private boolean fits(Seat seat, int index) {
      long millis = seat.askedAt + (long) (FITTING_SHARE * (seat.lastAt - seat.askedAt)) - now;
      // It would delay those behind it, so they count too. But a client whose peer has died asks
      // another in the time that is left, and keeps its place.
      int end = Precedence.isHurried(seat.allowedMillis) ? index : queue.size();
      int running = countAhead(seat, end, Seat::isRunning);
      // So many ends of collections have one interval fewer between them.
      long collectable = collections.countInLast(millis, now) - 1;
      return running < Math.max(FEW, ends.countInLast(millis, now))
          || (running < PRESUMED_RATE * millis
              && countAhead(seat, end, Seat::isCollecting) < Math.max(FEW, collectable));
    }

    private int countAhead(Seat seat, int end, Predicate<Seat> isOfInterest) {
      int count = 0;
      for (Seat other : queue.subList(0, end)) {
        count += isOfInterest.test(other) && counts(other) && delays(other, seat) ? 1 : 0;
      }
      return count;
    }

    /**
     * The sites make a flood yield to other members' questions, and run a long scan behind short
     * ones.
     */
    private boolean delays(Seat earlier, Seat later) {
      return (!isFlood(earlier) || isFlood(later)) && now - earlier.askedAt <= later.allowedMillis;
    }

    private boolean isFlood(Seat seat) {
      return seat.asker.equals(flooder);
    }

    private String flooder() {
      Multiset<String> askers =
          open.stream().map(seat -> seat.asker).collect(ImmutableMultiset.toImmutableMultiset());
      List<Multiset.Entry<String>> most =
          Multisets.copyHighestCountFirst(askers).entrySet().asList();
      int second = most.size() > 1 ? most.get(1).getCount() : 0;
      return !most.isEmpty() && most.getFirst().getCount() > 2 * second + FEW
          ? requireNonNull(most.getFirst().getElement())
          : "";
    }
  }
}
