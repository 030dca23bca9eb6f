package org.muster.protocol.scheduling.admission;

import static org.muster.protocol.scheduling.admission.SeatWindow.USUAL_MILLIS;

import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.muster.protocol.scheduling.Patience;

/** A line's seats as they are taken at one moment, and what that means for a waiting question. */
final class Seating {
  /** Sites that contribute within this time do not hold the pact up. */
  private static final long PROMPT_MILLIS = 3_000;

  private static final double NEARLY_ALL = 7 / 8.0;

  /** With more than this, some questions will have to be turned away. */
  private static final long TIGHT_BACKLOG_MILLIS = 18_000;

  /** Below this, a line is hardly overloaded at all. */
  static final double HARDLY = 0.1;

  private final long now;
  private final SeatWindow window;
  private final Multiset<String> seatsByAsker;
  private final int lines;
  private final double overload;

  /** One line may be long by chance, while the pact has time for all that is open. */
  private final boolean hasPactTime;

  private final double rate;
  private final long[] places;
  private final double seats;
  private final int mostOfOneAsker;
  private final boolean isHeldUpByFew;

  /** Hurried questions end too soon for that test, so a few that await only few sites will do. */
  private final boolean mayHurry;

  /**
   * @param seated in the order in which they got their seats
   * @param rateDespiteFew how many questions may start in a millisecond, if only a few sites are
   *     slow
   * @param rate how many of this line's questions end in a millisecond
   * @param backlogMillis see {@link PactQueue#backlogMillis}
   */
  Seating(
      long now,
      SeatWindow window,
      Collection<Seat> seated,
      Multiset<String> seatsByAsker,
      int lines,
      double rateDespiteFew,
      double rate,
      double backlogMillis) {
    this.now = now;
    this.window = window;
    this.seatsByAsker = seatsByAsker;
    this.lines = lines;
    double beyond = (backlogMillis - TIGHT_BACKLOG_MILLIS) / (USUAL_MILLIS - TIGHT_BACKLOG_MILLIS);
    this.overload = Math.max(window.overload(now), rate == 0 ? 0 : Math.clamp(beyond, 0, 1));
    this.hasPactTime = backlogMillis < TIGHT_BACKLOG_MILLIS && window.overload(now) < HARDLY;
    this.places = seated.stream().mapToLong(seat -> seat.place).sorted().toArray();
    this.seats = SeatWindow.seats(rate, window.overload(now), lines);
    this.rate = rate;
    this.mostOfOneAsker =
        seatsByAsker.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0);
    long awaitingFew = seated.stream().filter(seat -> seat.awaitsFew).count();
    this.mayHurry = 4 * awaitingFew >= seated.size() && seated.size() < 2 * seats;
    this.isHeldUpByFew = isHeldUpByFew(seated, rateDespiteFew);
  }

  boolean hasRoomFor(Seat seat) {
    // A question that is short of time from the start goes ahead of others at the sites too.
    boolean isFree = seat.isHurried() || places.length - excessBefore(seat) < seats;
    return (isFree && hasTimeFor(seat))
        || (hasPactTime && isOverdue(seat) && !seat.isHurried())
        || isHeldUpByFew
        || (seat.isHurried() && mayHurry && !isOverdue(seat));
  }

  /** Whether it need not wait behind another member's flood. */
  boolean mayOvertake(Seat seat) {
    return excessBefore(seat) > 0;
  }

  /** Whether it has waited for long, and would be late even if it got the next seat. */
  boolean isOutOfTime(Seat seat) {
    return isOverdue(seat) && !hasTimeFor(seat);
  }

  /** Whether it has waited for long, and would be late even if the pact were twice as fast. */
  boolean isFarOutOfTime(Seat seat, int waitingAhead) {
    return isOverdue(seat)
        && seatedAheadOf(seat) - excessBefore(seat) + waitingAhead
            >= 2 * finishedInTimeFor(seat, 0);
  }

  private boolean isOverdue(Seat seat) {
    return now - seat.askedAt
        >= Patience.beforeTurningAwayMillis(seat.allowedMillis, window.overload(now));
  }

  private boolean hasTimeFor(Seat seat) {
    return seatedAheadOf(seat) - excessBefore(seat) < finishedInTimeFor(seat, overload);
  }

  /** In an overload every question starts at the last moment, so its reserve is up to doubled. */
  private double finishedInTimeFor(Seat seat, double extraReserve) {
    double reserve = (1 + extraReserve) * SeatWindow.reserveMillis(seat.allowedMillis);
    return window.finishedIn(now, rate, seat.deadline() - now - reserve, seat.allowedMillis, lines);
  }

  /** One member's flood keeps the others from only half of the seats. */
  private double excessBefore(Seat seat) {
    return 2 * seatsByAsker.count(seat.asker.caller()) < mostOfOneAsker
        ? Math.max(0, mostOfOneAsker - Math.max(seats, places.length) / 2)
        : 0;
  }

  private int seatedAheadOf(Seat seat) {
    int found = Arrays.binarySearch(places, seat.place);
    int ahead = found < 0 ? -found - 1 : found;
    while (ahead < places.length && places[ahead] <= seat.place) {
      ahead++;
    }
    return ahead;
  }

  /** Whether nearly all sites are prompt, and the rest keep the pact below its least rate. */
  private boolean isHeldUpByFew(Collection<Seat> seated, double rateDespiteFew) {
    List<Seat> old =
        seated.stream().filter(seat -> now - seat.start.at() >= PROMPT_MILLIS).toList();
    long awaitingFew = old.stream().filter(seat -> seat.awaitsFew).count();
    return awaitingFew >= Math.max(2, NEARLY_ALL * old.size())
        && seated.stream().filter(seat -> !seat.awaitsFew).count() < 3 * seats
        && seated.size() < rateDespiteFew * (now - old.getFirst().start.at());
  }
}
