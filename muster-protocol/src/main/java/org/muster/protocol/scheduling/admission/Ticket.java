package org.muster.protocol.scheduling.admission;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.query.Standing;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.dht.Key;
import org.muster.protocol.dht.Put;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.protocol.scheduling.Patience;

/**
 * One question's place in the line, at the asking peer. It lasts through all of the question's
 * passes, until it is cancelled.
 *
 * <p>It is put at two keepers, so that no one member can stop the pact. The word of either lets the
 * question start, and it takes both to turn it away.
 */
public final class Ticket implements Cancellable {
  static final Procedure<SeatRequest, SeatReport> SEAT =
      new Procedure<>("seat", SeatRequest.parser(), SeatReport.parser(), RenewalPolicy.RARE);

  /** Hears the keepers' verdicts. */
  public interface Listener {
    void waits(int ahead);

    /** Not called for a question that is under way already. */
    void mayStart();

    /** The ticket has been cancelled. The question may have been under way. */
    void turnedAway();
  }

  private final Loop loop;
  private final long deadline;
  private final Listener listener;
  private final Runnable onTurnedAway;
  private final List<Put<SeatRequest, SeatReport>> puts = new ArrayList<>();
  private final SeatRequest.Builder state =
      SeatRequest.newBuilder().setStanding(Standing.getDefaultInstance());
  private final Set<String> keepers = new HashSet<>();
  private final Set<String> turnedAwayBy = new HashSet<>();
  private final Scope whileHeld = new Scope();
  private final Scope whileWaiting = new Scope();
  private boolean hasBeenHeldBack;

  Ticket(Loop loop, long deadline, Listener listener, Runnable onTurnedAway) {
    this.loop = loop;
    this.deadline = deadline;
    this.listener = listener;
    this.onTurnedAway = onTurnedAway;
    whileHeld.add(whileWaiting);
  }

  void putAt(Dht dht, List<Key> keys) {
    long millis = deadline - loop.now();
    whileWaiting.add(loop.schedule(Patience.forKeepersMillis(millis), this::goUnlessHeldBack));
    whileWaiting.add(loop.schedule(Patience.forSeatMillis(millis), this::turnAway));
    for (Key key : keys) {
      Put<SeatRequest, SeatReport> put = dht.put(key, SEAT, 0, null, new KeeperListener());
      put.avoid(keepers::contains);
      puts.add(put);
      whileHeld.add(put);
      put.review();
    }
  }

  /** Says that the question starts, with or without a keeper's word. */
  public void underWay(boolean isLookUp) {
    whileWaiting.cancel();
    state.setUnderWay(true).setLookUp(isLookUp);
    puts.forEach(Put::update);
  }

  /** Passes on a root's word. */
  public void stands(Standing standing) {
    if (standing.getAwaited() == Awaited.ONLY_ABSENT_SITES) {
      cancel();
    } else {
      state.setStanding(standing);
      puts.forEach(Put::update);
    }
  }

  @Override
  public void cancel() {
    whileHeld.cancel();
  }

  private void go() {
    if (!whileWaiting.isCancelled()) {
      underWay(false);
      listener.mayStart();
    }
  }

  /** Silence turns no question away. */
  private void goUnlessHeldBack() {
    if (!hasBeenHeldBack) {
      go();
    }
  }

  private void turnAway() {
    if (!whileHeld.isCancelled()) {
      cancel();
      onTurnedAway.run();
      listener.turnedAway();
    }
  }

  private final class KeeperListener implements Put.Listener<SeatRequest, SeatReport> {
    @Override
    public SeatRequest itemFor(Holder keeper) {
      keepers.add(keeper.site());
      return state.setRemainingMillis(deadline - keeper.since()).build();
    }

    @Override
    public void reported(Holder keeper, SeatReport report) {
      turnedAwayBy.remove(keeper.site());
      switch (report.getVerdict()) {
        case GO -> go();
        case WAIT, UNRECOGNIZED -> {
          hasBeenHeldBack = true;
          if (!whileWaiting.isCancelled()) {
            listener.waits(Math.max(0, report.getAhead()));
          }
        }
        case TURNED_AWAY -> {
          hasBeenHeldBack = true;
          turnedAwayBy.add(keeper.site());
          if (turnedAwayBy.size() >= Math.min(puts.size(), keepers.size())) {
            turnAway();
          }
        }
      }
    }

    @Override
    public void replied(Holder keeper, SeatReport reply) {
      reported(keeper, reply);
    }

    @Override
    public void changed() {}
  }
}
