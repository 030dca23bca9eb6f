package org.muster.protocol.query.contributor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.FairShare;

/**
 * The one queue in which queries wait for this site's engine, earliest deadline first.
 *
 * <p>They are let through in <em>batches</em>. A query joins the present batch at once if that has
 * a seat for it, so nothing waits at a site that keeps up. A batch ends when the engine has begun
 * all of its scans. Those who waited then start the next one together, and share a waking of the
 * loop and a sync of the audit log. No timer is involved, and a long scan holds no seat.
 *
 * <p>An asker gets half of a batch's seats at most, and no more until the batch has ended. So a
 * flood of one member's questions delays another's by a batch, whatever deadlines it claims.
 *
 * <p>journal/one-queue.md has the measurements.
 */
final class SiteQueue {
  /** Enough to keep the engine busy if a sync takes a quarter of a second. */
  static final int SEATS = 16;

  /** For a query that is more urgent than one which has a seat, as a look-up is. */
  static final int SEATS_FOR_OVERTAKING = 2 * SEATS;

  /** The engine's order, which is the same at every site. */
  private static final Comparator<Turn> ORDER =
      Comparator.<Turn>comparingLong(turn -> turn.place.precedence())
          .thenComparingLong(turn -> turn.place.key())
          .thenComparingLong(turn -> turn.number);

  private final Loop loop;
  private final NavigableSet<Turn> waiting = new TreeSet<>(ORDER);
  private final List<Turn> batch = new ArrayList<>();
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
      waiting.add(this);
      isAnyWaiting = true;
      review();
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
      if (!waiting.remove(this) && !hasBegun && batch.remove(this) && !isReviewing) {
        reviewSoon();
      }
    }
  }

  private void reviewSoon() {
    if (isAnyWaiting) {
      loop.execute(this::review);
    }
  }

  private void review() {
    if (isReviewing) {
      return;
    }
    isReviewing = true;
    try {
      for (Turn next = next(); next != null; next = next()) {
        waiting.remove(next);
        batch.add(next);
        next.step.run();
      }
    } finally {
      isReviewing = false;
      isAnyWaiting = !waiting.isEmpty();
    }
  }

  /** The first in the queue for which there is a seat. */
  private @Nullable Turn next() {
    Turn last = lastNotBegun();
    if (last == null) {
      batch.clear();
    }
    for (Turn turn : waiting) {
      boolean overtakes = last != null && turn.place.precedence() < last.place.precedence();
      int seats = overtakes ? SEATS_FOR_OVERTAKING : SEATS;
      if (batch.size() >= seats) {
        return null;
      }
      if (FairShare.hasRoom(seats, batch.size(), () -> seatsOf(turn.place.asker()))) {
        return turn;
      }
    }
    return null;
  }

  private @Nullable Turn lastNotBegun() {
    Turn last = null;
    for (Turn turn : batch) {
      if (!turn.hasBegun && (last == null || ORDER.compare(turn, last) > 0)) {
        last = turn;
      }
    }
    return last;
  }

  private long seatsOf(String asker) {
    return batch.stream().filter(turn -> turn.place.asker().equals(asker)).count();
  }
}
