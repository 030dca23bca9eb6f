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
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.muster.core.query.Precedence;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.runtime.Loop;
import org.muster.protocol.scheduling.admission.SeatReport.Verdict;
import org.muster.protocol.scheduling.admission.Throughput.Work;

/**
 * The pact's open questions, in the order in which the sites serve them, with a verdict on each.
 *
 * <ol>
 *   <li>Beyond {@link #MOST_OPEN} open questions, a new one is turned away.
 *   <li>A question starts when the <em>window</em> of those that the sites work on has room.
 *   <li>From two fifths of its time on it is <em>on trial</em>. It starts, room or not, once the
 *       sites can finish it at their rate, and is turned away once they clearly cannot.
 * </ol>
 *
 * <p>journal/one-line.md and journal/a-window-at-the-sites.md have the reasons.
 */
final class Line {
  /** For the usual deadline. A longer one gives more places. */
  private static final int MOST_OPEN = 256;

  /** A quick pact may have more open: what it finishes in this time, at its recent rate. */
  private static final long FULL_MILLIS = 10_000;

  /** So few questions say nothing of the pact. */
  private static final int FEW = 4;

  /** Rates that differ by less than this factor may really be the same. */
  private static final double ERROR = 1.05;

  /** A pact that is warming up may yet reach this many times its rate. */
  private static final double HOPE = 1.5;

  /** While some questions must miss anyway, the others may as well have time to spare. */
  private static final double RESERVE = 0.8;

  /** A question with less time could not wait for the window to turn over. */
  private static final long SHORT_MILLIS = 5_000;

  /** As long as a usual question may wait. */
  private static final long OVERLOAD_MILLIS = 12_000;

  /**
   * A question that is still open this long after it was turned away has the other keeper's leave.
   */
  private static final long OVERRULED_MILLIS = 1_000;

  private final Loop loop;
  private final Throughput throughput;
  private final Set<Seat> seats = new LinkedHashSet<>();
  private long overloadedUntil = Long.MIN_VALUE;

  Line(Loop loop, BooleanSupplier areProcessorsFull) {
    this.loop = loop;
    this.throughput = new Throughput(loop, areProcessorsFull);
  }

  void join(Seat seat) {
    int finished = throughput.latelyFinished();
    double mostOpen =
        Math.max(
            MOST_OPEN * Math.max(1, (double) seat.allowedMillis / Events.MEMORY_MILLIS),
            (double) FULL_MILLIS * finished / Throughput.WINDOW_MILLIS);
    if (seats.size() >= mostOpen && new Order().countOpenFor(seat) >= mostOpen) {
      overloadedUntil = Math.max(overloadedUntil, loop.now() + Throughput.WINDOW_MILLIS);
      turnAway(seat);
    } else if ((seat.allowedMillis < SHORT_MILLIS && !isOverloaded())
        || seats.stream().filter(other -> counts(other) && other.needsSites()).count()
            < Throughput.LEAST_WINDOW + finished) {
      start(seat);
    }
    seats.add(seat);
  }

  void update(Seat seat, SeatRequest request) {
    if (request.getUnderWay() && seat.isWaiting() && !request.getLookUp()) {
      start(seat);
    }
    seat.request = request;
    throughput.advanced(seat);
  }

  void leave(Seat seat) {
    boolean wasLate = seat.awaits(Awaited.LATE_SITES_NO_LONGER) || loop.now() >= seat.refusedAt;
    if (seats.remove(seat) && counts(seat) && seat.isRunning() && !wasLate) {
      throughput.ended(seat);
    }
  }

  /** Brings every seat's verdict up to date. */
  void review() {
    if (seats.stream().anyMatch(seat -> seat.isWaiting() || seat.isOnTrial(loop.now()))) {
      new Order().judgeAll();
    }
  }

  /** Whether questions have lately been turned away because more come than the pact can serve. */
  private boolean isOverloaded() {
    return loop.now() < overloadedUntil;
  }

  private boolean counts(Seat seat) {
    return seat.verdict != Verdict.TURNED_AWAY
        || loop.now() - seat.turnedAwayAt >= OVERRULED_MILLIS;
  }

  private void start(Seat seat) {
    seat.verdict = Verdict.GO;
    seat.startedAt = loop.now();
    throughput.started();
  }

  private void turnAway(Seat seat) {
    seat.verdict = Verdict.TURNED_AWAY;
    seat.turnedAwayAt = loop.now();
  }

  /** The line at one moment. */
  private final class Order {
    private final long now = loop.now();
    private final List<Seat> open = seats.stream().filter(Line.this::counts).toList();

    /** Those that the sites have yet to finish, by place. */
    private final List<Seat> queue = new ArrayList<>(open);

    /** The member with far more open questions than any other, or an empty name. */
    private final String flooder = flooder();

    private final boolean isOverloaded = isOverloaded();

    /** No question shows yet that the sites fall behind. */
    private final boolean isTrusted =
        !isOverloaded && open.stream().noneMatch(seat -> seat.lags(now));

    Order() {
      queue.removeIf(seat -> !seat.needsSites());
      queue.sort(Comparator.comparingLong(Seat::place));
    }

    long countOpenFor(Seat seat) {
      return open.stream().filter(other -> delays(other, seat)).count();
    }

    void judgeAll() {
      for (int index = 0; index < queue.size(); index++) {
        queue.get(index).ahead = index;
      }
      for (Seat seat : queue) {
        seat.wasInLongLine |= queue.size() > Throughput.LEAST_WINDOW;
        if (seat.isWaiting() && mayStart(seat)) {
          start(seat);
        } else if (seat.verdict != Verdict.TURNED_AWAY && isHopeless(seat)) {
          if (!hasTimeForAll()) {
            overloadedUntil = now + OVERLOAD_MILLIS;
          }
          turnAway(seat);
        }
      }
    }

    private boolean mayStart(Seat seat) {
      // It would delay those behind it, so they count too. But a client whose peer has died asks
      // another in the time that is left, and keeps its place.
      int end = Precedence.isHurried(seat.allowedMillis) ? seat.ahead : queue.size();
      if (now < seat.trialAt) {
        Work inWindow = workBefore(seat, end, other -> other.isInWindow(now));
        return throughput.hasRoomBeside(inWindow, isTrusted)
            && (!isOverloaded || fits(seat, workBefore(seat, end, Seat::isRunning), RESERVE));
      }
      if (isOverloaded) {
        return fits(seat, workBefore(seat, end, Seat::isRunning), RESERVE);
      }
      Work work = workBefore(seat, end, other -> other.isRunning() || other.ahead < seat.ahead);
      if (now < seat.lastChanceAt) {
        return fits(seat, work, ERROR);
      }
      // A few sites that lag cost no question its turn.
      return fits(seat, throughput.mayOutrunAFew() ? new Work(work.ofMost(), 0) : work, HOPE);
    }

    private boolean isHopeless(Seat seat) {
      if (seat.isWaiting()) {
        return now >= seat.trialAt
            && (isOverloaded
                || now >= seat.lastChanceAt
                || !fits(seat, workBefore(seat, seat.ahead, Seat::needsManySites), HOPE));
      }
      // Giving up a question that most sites have served would save nothing.
      return seat.isOnTrial(now)
          && seat.needsManySites()
          && seat.wasInLongLine
          && !fits(
              seat,
              workBefore(seat, seat.ahead, other -> other.isRunning() && other.needsManySites()),
              HOPE);
    }

    /** Whether the sites finish that work in time for it, at so many times their rate. */
    private boolean fits(Seat seat, Work work, double factor) {
      return work.equals(Work.NONE)
          || throughput.millisFor(work, seat) <= factor * (throughput.dueAt(seat) - now);
    }

    private boolean hasTimeForAll() {
      Seat last = queue.getLast();
      return throughput.millisFor(workBefore(last, last.ahead, _ -> true), last)
          <= ERROR * ERROR * (throughput.dueAt(last) - last.askedAt);
    }

    private Work workBefore(Seat seat, int end, Predicate<Seat> isOfInterest) {
      int ofMost = 0;
      int ofAll = 0;
      for (Seat other : queue.subList(0, end)) {
        if (isOfInterest.test(other) && counts(other) && delays(other, seat)) {
          ofAll++;
          ofMost += other.needsManySites() ? 1 : 0;
        }
      }
      return new Work(ofMost, ofAll);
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
