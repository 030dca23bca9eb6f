package org.muster.protocol.query.contributor;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * The one queue in which queries wait for this site's engine, earliest deadline first.
 *
 * <p>A query has a <em>seat</em> from when it is let through until the engine begins its scan. It
 * gets one at once if only a few are ahead of it, so nothing waits at a site that keeps up, and a
 * look-up passes a long queue. The others wait until the engine has nearly run out. They then get
 * their seats together, and share a waking of the loop and a sync of the audit log. No timer is
 * involved, and a long scan holds no seat.
 *
 * <p>An asker that has had most of the recent seats yields to all others. So a flood of one
 * member's questions takes about half of the scans at most, whatever deadlines it claims.
 *
 * <p>journal/one-queue.md has the measurements.
 */
final class SiteQueue {
  /** Enough to keep the engine busy if a sync takes a quarter of a second. */
  static final int SEATS = 24;

  /**
   * The engine works on so many while the next ones are read and logged, which may take two ticks.
   */
  static final int LOW_WATER = 8;

  /** The engine's order, which is the same at every site. */
  private static final Comparator<Turn> ORDER =
      Comparator.<Turn>comparingLong(turn -> turn.place.precedence())
          .thenComparingLong(turn -> turn.place.key())
          .thenComparingLong(turn -> turn.number);

  private final Loop loop;
  private final NavigableSet<Turn> waiting = new TreeSet<>(ORDER);
  private final NavigableSet<Turn> seated = new TreeSet<>(ORDER);

  /** Those that got the last seats, since the site last had nothing to do. */
  private final Deque<Turn> recent = new ArrayDeque<>();

  private long turns;
  private boolean isReviewing;

  /** The engine's threads read this, and wake the loop only if somebody waits. */
  private volatile boolean isAnyWaiting;

  SiteQueue(Loop loop) {
    this.loop = loop;
  }

  Turn turnAt(Place place) {
    return new Turn(place);
  }

  /** How many have no seat yet. */
  int waiting() {
    return waiting.size();
  }

  /** How long the first of those has waited. */
  long backlogMillis() {
    return waiting.isEmpty() ? 0 : loop.now() - waiting.getFirst().since;
  }

  /** One query's place in the queue, and then its seat. */
  final class Turn implements Cancellable {
    private final Place place;
    private final long number = turns++;
    private final long since = loop.now();
    private Runnable step = () -> {};
    private volatile boolean hasBegun;

    private Turn(Place place) {
      this.place = place;
    }

    /** Runs the step once there is a seat, which may be before this returns. */
    void await(Runnable step) {
      this.step = step;
      seated.removeIf(turn -> turn.hasBegun);
      if (seated.isEmpty() && waiting.isEmpty() && !isReviewing) {
        recent.clear();
      }
      waiting.add(this);
      isAnyWaiting = true;
      review(this);
    }

    /** Says that the engine has begun the scan. May be called from any thread. */
    void begin() {
      hasBegun = true;
      reviewSoon();
    }

    /** Leaves the queue, or gives back a seat that has not been used. */
    @Override
    public void cancel() {
      step = () -> {};
      if (!hasBegun && (waiting.remove(this) || seated.remove(this))) {
        recent.remove(this);
        if (!isReviewing) {
          reviewSoon();
        }
      }
    }
  }

  private void reviewSoon() {
    if (isAnyWaiting) {
      loop.execute(() -> review(null));
    }
  }

  /** Fills the seats if the engine is running out, or if a newcomer has come to the front. */
  private void review(@Nullable Turn newcomer) {
    if (isReviewing) {
      return;
    }
    isReviewing = true;
    try {
      Turn next = next();
      if (next == null || (next != newcomer && seatedAheadOf(next) > LOW_WATER)) {
        return;
      }
      for (; next != null && seatedAheadOf(next) < SEATS; next = next()) {
        waiting.remove(next);
        seated.add(next);
        recent.add(next);
        next.step.run();
      }
    } finally {
      isReviewing = false;
      isAnyWaiting = !waiting.isEmpty();
    }
  }

  private int seatedAheadOf(Turn turn) {
    return seated.headSet(turn, false).size();
  }

  /** The first in the queue, but for those that must yield. */
  private @Nullable Turn next() {
    if (waiting.isEmpty()) {
      return null;
    }
    seated.removeIf(turn -> turn.hasBegun);
    Turn first = waiting.getFirst();
    String asker = first.place.asker();
    if (!hadMostRecentSeats(asker)) {
      return first;
    }
    Turn other = firstNotOf(asker, waiting);
    // The engine goes by deadline alone, so the flood must also wait for those that have seats.
    return other == null && firstNotOf(asker, seated) == null ? first : other;
  }

  private boolean hadMostRecentSeats(String asker) {
    while (recent.size() > SEATS) {
      recent.removeFirst();
    }
    int own = 0;
    for (Turn turn : recent) {
      own += turn.place.asker().equals(asker) ? 1 : 0;
    }
    return own > SEATS / 2;
  }

  private static @Nullable Turn firstNotOf(String asker, NavigableSet<Turn> turns) {
    for (Turn turn : turns) {
      if (!turn.place.asker().equals(asker)) {
        return turn;
      }
    }
    return null;
  }
}
