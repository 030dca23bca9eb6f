package org.muster.protocol.scheduling.admission;

import com.google.common.collect.EvictingQueue;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.dht.Key;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;

/**
 * One peer's part in deciding when questions start: as an asker, as a site and perhaps as a keeper.
 */
public final class Admission {
  /** For this long after a 429, no question is planned before it has a place in the line. */
  private static final long FULL_MILLIS = 5_000;

  /** A query was in a long queue if the site has been asked for so many in its time, or before. */
  private static final int LONG_QUEUE = 16;

  /** A flood must not use up the processor on plans that will never run. */
  private static final int MOST_PLANNED_AHEAD = 16;

  private final Overlay overlay;
  private final Loop loop;
  private final Dht dht;
  private final Keeper keeper;
  private final Queue<Long> arrivals = EvictingQueue.create(LONG_QUEUE);
  private long fullUntil = Long.MIN_VALUE;
  private int plannedAhead;

  public Admission(Overlay overlay, BooleanSupplier areProcessorsFull) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.dht = Dht.byRankAlone(overlay);
    this.keeper = new Keeper(loop, () -> Cells.of(overlay.roster()).bits(), areProcessorsFull);
    dht.subscribe(Ticket.SEAT, keeper::take);
  }

  /** How many tickets this peer holds as a keeper. */
  public int ticketsHeld() {
    return keeper.size();
  }

  /** Takes note of a query that this site is asked to contribute to. */
  public void sawQuery() {
    arrivals.add(loop.now());
  }

  /** Whether a new question may well be turned away at once. */
  public boolean mayBeFull() {
    return loop.now() < fullUntil;
  }

  /** Whether a query that began at that moment has been in a long queue at the sites. */
  public boolean wasQueueLongSince(long moment) {
    return arrivals.size() == LONG_QUEUE && arrivals.element() >= moment - Events.MEMORY_MILLIS;
  }

  /** Puts a question in the line. The listener is never called before this returns. */
  public Ticket queueUp(Terms terms, long deadline, Ticket.Listener listener) {
    Ticket ticket =
        new Ticket(loop, deadline, listener, () -> fullUntil = loop.now() + FULL_MILLIS);
    Cells cells = Cells.of(overlay.roster());
    ticket.putAt(
        dht.confinedTo(Query.newBuilder().setTerms(terms).build()),
        List.of(
            Key.near(cells.bits(), 0, 0),
            Key.near(cells.bits(), cells.count() / 2, cells.slots() / 2)));
    return ticket;
  }

  /** Leave to plan a question that has no keeper's word yet. It lasts until it is cancelled. */
  public Optional<Cancellable> leaveToPlanAhead() {
    if (plannedAhead >= MOST_PLANNED_AHEAD) {
      return Optional.empty();
    }
    plannedAhead++;
    Scope leave = new Scope();
    leave.add(() -> plannedAhead--);
    return Optional.of(leave);
  }
}
