package org.muster.protocol.scheduling.admission;

import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.dht.Key;
import org.muster.protocol.overlay.Overlay;

/** One peer's part in deciding when questions start: as an asker, a site and perhaps a keeper. */
public final class Admission {
  /** A peer runs so many questions against its keeper's word, if no other line has a queue. */
  private static final int OWN_DESPITE_KEEPER = 4;

  private static final int LONG_LINE = 32;

  private static final long SILENCE_MEMORY_MILLIS = 300_000;

  /** A flood shows in a peer's own open look-ups long before it does in their share. */
  private static final int MOST_PASSING = 16;

  private final Overlay overlay;
  private final Loop loop;
  private final Dht dht;
  private final PeerLoads loads;
  private final PactQueue queue;
  private final Keeper keeper;
  private @Nullable String silentKeeper;
  private long silentUntil;
  private int ownOpen;
  private int ownPassing;
  private int ownUnderWay;

  public Admission(Overlay overlay, PeerLoads loads) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    // All members of a line must choose the same keeper, whatever each has heard of its load.
    this.dht = Dht.of(overlay);
    this.loads = loads;
    this.queue = new PactQueue(overlay.self(), loop, this::lines);
    this.keeper = new Keeper(overlay.self(), loop, this::lines, queue);
    dht.subscribe(Ticket.SEAT, keeper::take);
  }

  public PeerLoads loads() {
    return loads;
  }

  /** How many tickets this peer holds as a keeper. */
  public int ticketsHeld() {
    return keeper.size();
  }

  /** Takes note of a query that this site is asked to contribute to. */
  public void saw(Query query, boolean isLookUp) {
    queue.sawQuery(isLookUp);
    if (query.hasLine()) {
      queue.sawLine(query.getAskingSite(), query.getLine());
    }
  }

  /** Counts a question of this peer as open, until the result is cancelled. */
  public Cancellable countOpen() {
    ownOpen++;
    return once(() -> ownOpen--);
  }

  /**
   * Whether a new question with this much time must be turned away at once. One that is short of
   * time goes ahead of most that are open, so it is left to the keeper.
   */
  public boolean isFull(long remainingMillis) {
    return ownOpen >= PactQueue.mostOpen(remainingMillis)
        || (queue.isFull(remainingMillis) && !Precedence.isHurried(remainingMillis));
  }

  /** Whether a look-up may start without a ticket, and even if the pact is full. */
  public boolean letsLookUpsPass() {
    return ownPassing < MOST_PASSING && !queue.isFloodedWithLookUps();
  }

  /** Counts a look-up of this peer that has passed the line, until the result is cancelled. */
  public Cancellable countPassing() {
    ownPassing++;
    return once(() -> ownPassing--);
  }

  /** Puts a question in this peer's line. The listener is never called before this returns. */
  public Ticket queueUp(Terms terms, long deadline, Ticket.Listener listener) {
    Dht addressed = dht.confinedTo(Query.newBuilder().setTerms(terms).build());
    Key key = lines().keeperOf(overlay.self());
    // A line with two keepers has two windows, so an unlinked first owner is dialled.
    Optional<Member> first = lines().cells().owner(key.slot(), key.cell(), _ -> true);
    Optional<String> wanted = first.map(Member::site).filter(site -> !isUnfit(site));
    Predicate<String> isAvoided =
        site -> wanted.map(one -> !one.equals(site)).orElse(isUnfit(site));
    Ticket ticket = new Ticket(this, loop, addressed, key, isAvoided, deadline, listener);
    ticket.start();
    return ticket;
  }

  /** Whether the query has been in a long queue since that moment. */
  public boolean wasQueueLongSince(long moment, Query query) {
    return queue.wasLongSince(moment)
        || queue.wasBurstSince(moment)
        || query.getLine().getWaiting() > 0
        || query.getLine().getOpen() >= LONG_LINE;
  }

  /**
   * Whether the pact has a long queue, or many peers are behind. A role that is slow is then most
   * likely waiting its turn, and a backup would only lengthen the queues.
   */
  public boolean isBusy() {
    return queue.wasLongSince(loop.now()) || loads.areManyBehind();
  }

  /** A keeper that answers probes but not tickets would otherwise delay every question. */
  void noteSilentKeeper(String site) {
    if (loop.now() >= silentUntil || silentKeeper == null) {
      silentKeeper = site;
      silentUntil = loop.now() + SILENCE_MEMORY_MILLIS;
    }
  }

  boolean hasFewUnderWay() {
    return ownUnderWay < OWN_DESPITE_KEEPER;
  }

  Cancellable countUnderWay() {
    ownUnderWay++;
    return once(() -> ownUnderWay--);
  }

  /** Whether anything but its own keeper's word tells this peer that a question must wait. */
  boolean hasOwnEvidenceOfAQueue() {
    return !hasFewUnderWay() || queue.haveOthersWaited();
  }

  private boolean isUnfit(String keeper) {
    return overlay.links().isStarved(keeper)
        || (keeper.equals(silentKeeper) && loop.now() < silentUntil);
  }

  private Lines lines() {
    return Lines.of(overlay.roster());
  }

  private static Cancellable once(Cancellable action) {
    Scope scope = new Scope();
    scope.add(action);
    return scope;
  }
}
