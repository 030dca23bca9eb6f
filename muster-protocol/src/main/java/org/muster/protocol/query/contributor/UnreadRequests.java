package org.muster.protocol.query.contributor;

import java.util.function.Consumer;
import org.muster.core.runtime.Scope;
import org.muster.protocol.query.wire.ContributeRequest;

/** The requests that wait for a train and then for a seat, before their queries are parsed. */
final class UnreadRequests {
  /**
   * They are in no account of memory. Any beyond this much are read at once, and wait in their
   * askers' accounts.
   */
  static final int MOST_BYTES = 4 << 20;

  private final SiteQueue queue;
  private final Trains trains;
  private int heldBytes;

  UnreadRequests(SiteQueue queue, Trains trains) {
    this.queue = queue;
    this.trains = trains;
  }

  /**
   * Has the request read in its turn, which may be before this returns.
   *
   * @param whenAbandoned is first given the task that withdraws the request
   */
  void add(ContributeRequest request, Consumer<Runnable> whenAbandoned, Runnable read) {
    int bytes = request.getSerializedSize();
    if (bytes > MOST_BYTES - heldBytes) {
      read.run();
      return;
    }
    SiteQueue.Turn turn = queue.turnAt(Place.claimedBy(request));
    Scope unread = new Scope();
    unread.add(turn);
    heldBytes += bytes;
    unread.add(() -> heldBytes -= bytes);
    whenAbandoned.accept(unread::cancel);
    Runnable seated =
        () -> {
          // If the request is sound, its run is first in the queue, and takes this seat again.
          unread.cancel();
          read.run();
        };
    unread.add(trains.takeUp(request.getPrecedence(), () -> turn.await(seated)));
  }
}
