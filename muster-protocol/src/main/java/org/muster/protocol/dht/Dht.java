package org.muster.protocol.dht;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Audience;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.FailureDetector;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.ReplyListener;
import org.muster.protocol.overlay.Session;
import org.muster.protocol.overlay.SessionResponder;

/** One peer's access to the distributed hash table. Use it only on the peer's loop. */
public final class Dht {
  /**
   * What a peer has learned about others that makes them worse owners than their rank says.
   *
   * @param isMute whether a site answers probes, but not requests
   * @param hasSteppedDown whether a site has asked to be spared roles, as its own logs keep it busy
   * @param isBehind whether a site has much more work waiting than its neighbours
   */
  public record Reputation(
      Predicate<String> isMute, Predicate<String> hasSteppedDown, Predicate<String> isBehind) {}

  /** A peer that has just started is busy with handshakes, and runs cold code. */
  private static final long WARMING_UP_MILLIS = 15_000;

  /** How many of the best-ranked available owners are compared. */
  private static final int COMPARED = 6;

  /** In a smaller cell, one member's roles are too many for its partner to take on as well. */
  private static final int LARGE_CELL = 16;

  /**
   * With more cells, nearly every query meets one in which both holders have stepped down, and
   * would wait for the dials of a stand-in. See journal/an-idle-pass.md.
   */
  private static final int FEW_CELLS = 8;

  private final Overlay overlay;
  private final Reputation reputation;
  private final Audience audience;
  private final int compared;

  public Dht(Overlay overlay, Reputation reputation) {
    this(overlay, reputation, Audience.ALL, COMPARED);
  }

  private Dht(Overlay overlay, Reputation reputation, Audience audience, int compared) {
    this.compared = compared;
    this.audience = audience;
    this.overlay = overlay;
    this.reputation = reputation;
  }

  /** For users whose choice of owners does not depend on their load. */
  public static Dht of(Overlay overlay) {
    return new Dht(overlay, new Reputation(_ -> false, _ -> false, _ -> false));
  }

  /** For keys whose users must all choose the same owner: the first that is not suspected. */
  public static Dht byRankAlone(Overlay overlay) {
    return new Dht(overlay, of(overlay).reputation, Audience.ALL, 1);
  }

  /** The table as one query uses it: only the members that it addresses own keys. */
  public Dht confinedTo(Query query) {
    return query.getTerms().hasSites()
        ? new Dht(overlay, reputation, Audience.of(query), compared)
        : this;
  }

  /** The first owners of a point among the members' IDs: those that are nearest to it. */
  public List<String> owners(long point, int count) {
    return Lists.transform(overlay.nearest(point, count), Member::site);
  }

  /** The best of the key's first owners that are wanted, and are not suspected. */
  public Optional<String> choose(Key key, Predicate<String> isWanted) {
    String best = null;
    int least = Integer.MAX_VALUE;
    // Ranking the rest of a cell is most of the work, and the first owner seldom has a drawback.
    Iterator<String> candidates =
        FluentIterable.from(owners(key))
            .filter(site -> isWanted.test(site) && !overlay.detector().suspects(site))
            .limit(compared)
            .iterator();
    while (least > 0 && candidates.hasNext()) {
      String site = candidates.next();
      int penalty = penalty(key, site);
      if (penalty < least) {
        best = site;
        least = penalty;
      }
    }
    return Optional.ofNullable(best);
  }

  /**
   * The key's owners in rank order, whether they are alive or not. The first are the holders of its
   * slot, which are linked to the slot's holders in all other cells.
   */
  Iterable<String> owners(Key key) {
    Cells cells = new Cells(overlay.roster(), key.cellBits());
    int slot = cells.slotOf(key.slot());
    FluentIterable<Integer> inTurn =
        FluentIterable.from(ContiguousSet.closedOpen(0, key.mayLeaveCell() ? cells.count() : 1))
            .transform(step -> (key.cell() + step) % cells.count())
            .filter(
                cell -> audience.isAll() || Iterables.any(cells.members(cell), audience::includes));
    return inTurn
        .transformAndConcat(cell -> cells.holders(slot, cell))
        .append(
            inTurn.transformAndConcat(
                cell -> Iterables.skip(cells.ranked(slot, cell), cells.holders(slot, cell).size())))
        .filter(audience::includes)
        .transform(Member::site);
  }

  /**
   * Keeps an item at a live owner of the key, and renews it there until the result is cancelled.
   * Nothing is sent before {@link Put#review} is first called.
   *
   * @param order the place of large messages in the send queues: lower goes first
   * @param lastResort a site that is chosen only if no other owner can be
   */
  public <Q extends MessageLite, R extends MessageLite> Put<Q, R> put(
      Key key,
      Procedure<Q, R> namespace,
      long order,
      @Nullable String lastResort,
      Put.Listener<Q, R> listener) {
    return new Put<>(this, key, namespace, order, lastResort, listener);
  }

  /** Puts an item at one member. A member's name is a key that no other member can own. */
  public <Q extends MessageLite, R extends MessageLite> Session<Q> put(
      String member, Procedure<Q, R> namespace, Q item, long order, Session.Listener<R> listener) {
    return overlay.calls().open(member, namespace, item, order, listener);
  }

  /**
   * Sends one member a request, again if need be, until it replies or this is cancelled. A get is
   * such a request, and so is a put that needs no renewal once it has been acknowledged.
   */
  public <Q extends MessageLite, R extends MessageLite> Cancellable call(
      String member, Procedure<Q, R> namespace, Q request, long order, ReplyListener<R> listener) {
    return overlay.calls().call(member, namespace, request, order, listener);
  }

  /** Puts an item at one member, with no acknowledgement: see {@link Calls#post}. */
  public <Q extends MessageLite> Cancellable post(
      String member, Procedure<Q, Empty> namespace, Q item, long order, Runnable delivered) {
    return overlay.calls().post(member, namespace, item, order, delivered);
  }

  /** Has the handler told of each item that is put at this peer, and of each request. */
  public <Q extends MessageLite, R extends MessageLite> void subscribe(
      Procedure<Q, R> namespace, BiConsumer<Q, ? super SessionResponder<Q, R>> handler) {
    overlay.calls().serve(namespace, handler);
  }

  /** The same for requests that need this peer's disk. They are put off while it is stalled. */
  public <Q extends MessageLite, R extends MessageLite> void subscribeOnDisk(
      Procedure<Q, R> namespace, BiConsumer<Q, ? super SessionResponder<Q, R>> handler) {
    subscribe(
        namespace,
        (Q request, SessionResponder<Q, R> responder) -> {
          if (overlay.diskStalls().isStalledHere()) {
            responder.putOff();
          } else {
            handler.accept(request, responder);
          }
        });
  }

  /**
   * The one rule by which an owner is chosen: the lowest penalty wins, and rank breaks ties. Each
   * drawback outweighs all the later ones together.
   */
  private int penalty(Key key, String site) {
    FailureDetector detector = overlay.detector();
    Cells cells = new Cells(overlay.roster(), key.cellBits());
    Optional<Member> member = overlay.roster().find(site);
    List<Member> holders = cells.holders(cells.slotOf(key.slot()), cells.cellOf(site));
    boolean hasSteppedDown = reputation.hasSteppedDown().test(site);
    boolean isBehind = reputation.isBehind().test(site);
    boolean isSpared = hasSteppedDown && cells.members(cells.cellOf(site)).size() >= LARGE_CELL;
    boolean[] drawbacks = {
      reputation.isMute().test(site) || overlay.diskStalls().isStalled(site),
      member.filter(Member::outboundOnly).isPresent(),
      member.filter(Cells::isFast).isEmpty(),
      overlay.links().isStarved(site),
      isSpared && (isBehind || cells.count() <= FEW_CELLS),
      // It would have to dial every other cell.
      member.filter(holders::contains).isEmpty(),
      isSpared,
      !site.equals(overlay.self()) && !detector.isLinked(site),
      hasSteppedDown || isBehind || detector.hasJustArrived(site, WARMING_UP_MILLIS)
    };
    int penalty = 0;
    for (boolean applies : drawbacks) {
      penalty = 2 * penalty + (applies ? 1 : 0);
    }
    return penalty;
  }

  Overlay overlay() {
    return overlay;
  }
}
