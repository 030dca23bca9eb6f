package org.muster.protocol.dataflow;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Batch;
import org.muster.core.query.Contribution;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.wire.Release;
import org.muster.protocol.overlay.Responder;

/**
 * Keeps a surge's queue at the sites, where it is in order and costs nothing.
 *
 * <p>Only so many of a site's large contributions are out at a time. The next leaves when a
 * custodian says that one's query is over. Otherwise the queue would form at whichever custodians
 * and links are slowest, where some queries wait far longer than others. Small contributions keep
 * their place too: analysts whose small questions came back sooner would only ask more large ones.
 *
 * <p>All sites see the same queries in the same order, so they let the same ones through without a
 * word between them. It is only for speed, and every wait here has a limit.
 */
final class Window {
  private static final int SIZE = 40;
  private static final long LARGE_ROWS = 4_000;

  /** A release may be lost, and a query that waits for a missing site loads nobody. */
  private static final long LAPSE_MILLIS = 7_000;

  private static final double LONGEST_SHARE_OF_DEADLINE = 0.5;
  private static final long MOST_HELD_BYTES = 64 << 20;

  private record Place(long precedence, long key) {}

  private final Loop loop;
  private final NavigableMap<Place, Turn> turns =
      new TreeMap<>(Comparator.comparingLong(Place::precedence).thenComparingLong(Place::key));
  private long heldBytes;

  Window(Loop loop) {
    this.loop = loop;
  }

  /** Whether the site will expect a release for it. */
  static boolean isLarge(Contribution contribution) {
    List<Batch> batches = contribution.getRows().getBundle().getBatchesList();
    return batches.stream().mapToLong(Batch::getRows).sum() >= LARGE_ROWS;
  }

  static Release releaseOf(Query query) {
    return Release.newBuilder().setPrecedence(Precedence.of(query)).setKey(query.getKey()).build();
  }

  int size() {
    return turns.size();
  }

  /** Runs {@code send} when it is that contribution's turn, which is mostly at once. */
  Cancellable pass(Query query, long askedAt, Contribution contribution, Runnable send) {
    Place place = new Place(Precedence.of(query), query.getKey());
    int bytes = contribution.getSerializedSize();
    if (turns.containsKey(place) || !contribution.hasRows()) {
      send.run();
      return Cancellable.NOTHING;
    }
    Turn turn = new Turn(place, isLarge(contribution), bytes, send);
    turns.put(place, turn);
    heldBytes += bytes;
    advance();
    if (turn.send != null) {
      long longest = (long) (LONGEST_SHARE_OF_DEADLINE * query.getTerms().getDeadlineMillis());
      turn.timer = loop.schedule(askedAt + longest - loop.now(), turn::leave);
    }
    return turn;
  }

  void release(Release release, Responder<Empty> custodian) {
    custodian.reply(Empty.getDefaultInstance());
    Turn turn = turns.get(new Place(release.getPrecedence(), release.getKey()));
    if (turn != null && turn.send == null) {
      turn.cancel();
    }
  }

  private void advance() {
    List<Turn> due = new ArrayList<>();
    int ahead = 0;
    long excessBytes = heldBytes - MOST_HELD_BYTES;
    for (Turn turn : turns.values()) {
      if (ahead >= SIZE && excessBytes <= 0) {
        break;
      }
      if (turn.send != null) {
        due.add(turn);
        excessBytes -= turn.bytes;
      }
      ahead += turn.large ? 1 : 0;
    }
    due.forEach(Turn::leave);
  }

  private final class Turn implements Cancellable {
    private final Place place;
    private final boolean large;
    private final int bytes;

    /** Null once the contribution has left, or is no longer wanted. */
    private @Nullable Runnable send;

    private Cancellable timer = Cancellable.NOTHING;

    Turn(Place place, boolean large, int bytes, Runnable send) {
      this.place = place;
      this.large = large;
      this.bytes = bytes;
      this.send = send;
    }

    void leave() {
      Runnable held = stopHolding();
      if (held == null) {
        return;
      }
      if (large) {
        timer = loop.schedule(LAPSE_MILLIS, this::cancel);
      } else {
        turns.remove(place);
      }
      held.run();
    }

    @Override
    public void cancel() {
      stopHolding();
      timer.cancel();
      turns.remove(place, this);
      advance();
    }

    private @Nullable Runnable stopHolding() {
      Runnable held = send;
      if (held != null) {
        send = null;
        heldBytes -= bytes;
        timer.cancel();
      }
      return held;
    }
  }
}
