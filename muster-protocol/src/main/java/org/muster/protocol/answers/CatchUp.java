package org.muster.protocol.answers;

import com.google.protobuf.Empty;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.roster.Member;
import org.muster.protocol.answers.wire.Offer;
import org.muster.protocol.overlay.Overlay;

/**
 * Fetches the answers that a peer should hold, after every start. The peer cannot tell whether its
 * disk has lost any, so it is not ready until this has finished.
 *
 * <p>It synchronizes with every other replica of its ranges that replies. Silence proves nothing,
 * so a read quorum of each range's replicas must have replied: enough of them that one also took
 * part in storing any answer whose ID was given out.
 *
 * <p>{@link ReadQuorum} says whose replies are enough. A peer that may have lost copies waits for
 * them until its operator accepts the loss. One that has lost nothing is ready after half a minute
 * without them, since a site must be able to start or join while others are gone. But a timeout
 * proves nothing, so a newcomer stays one, and goes on asking, until it has had its quorum.
 */
final class CatchUp {
  private static final long RETRY_GAP_MILLIS = 500;
  private static final long PATIENCE_MILLIS = 30_000;

  /** How long the slowest replicas are awaited once there is a quorum without them. */
  private static final long GRACE_MILLIS = 20_000;

  /** How often a peer asks again that is ready without having its share. */
  private static final long UNFILLED_GAP_MILLIS = 10_000;

  private static final long NOT_YET = Long.MAX_VALUE;

  private final Overlay overlay;
  private final Placement placement;
  private final RepairFetcher fetcher;
  private final ReadQuorum quorum;
  private final Set<String> tried = new HashSet<>();
  private final Set<String> inProgress = new HashSet<>();

  /**
   * The replicas that are being waited for. It excludes those that fell silent and are being asked
   * again.
   */
  private final Set<String> awaited = new HashSet<>();

  private List<Placement.Holders> ranges = List.of();
  private long startedAt;
  private long quorumAt = NOT_YET;
  private OwnShare share = OwnShare.UNKNOWN;
  private boolean isNew;

  /** During a second pass, the sites that had joined before it began. Otherwise empty. */
  private Map<String, Long> joinedEarlier = Map.of();

  private int pass;

  private boolean lossAccepted;
  private boolean done;

  CatchUp(Overlay overlay, Placement placement, RepairFetcher fetcher) {
    this.overlay = overlay;
    this.placement = placement;
    this.fetcher = fetcher;
    this.quorum = new ReadQuorum(overlay, placement, this::isNewcomer);
  }

  /**
   * Starts catching up. Call it once the roster has been learned, because the charter's roster
   * names only the founders.
   */
  void start(OwnShare ownShare) {
    share = ownShare;
    isNew = ownShare.isNew();
    begin();
  }

  boolean isDone() {
    return done;
  }

  /** Has the offer say whether this peer may have lost copies, or has never had its share. */
  Offer.Builder qualify(Offer.Builder offer) {
    return offer
        .setIncomplete(!done && mayLackCopies())
        .setNewcomer(isNewcomer())
        .setFilledAmong(share.sizeWhenFilled(overlay.roster()));
  }

  /** A founder has been a member for as long as there have been answers. */
  private boolean isNewcomer() {
    return isNew && !mayLackCopies() && !overlay.roster().isFounder(overlay.self());
  }

  /** It has no effect in the first half minute, when nobody can say that a replica is gone. */
  void acceptLoss() {
    lossAccepted |= isOutOfPatience();
    if (lossAccepted && !isNew && mayLackCopies()) {
      share.filled().accept(Map.of());
    }
  }

  private void begin() {
    done = false;
    startedAt = overlay.loop().now();
    quorumAt = NOT_YET;
    askAround();
  }

  /** A founder that caught up alone begins again if other members show that it had lost a disk. */
  private void awaitOtherMembers() {
    if (overlay.roster().members().size() > 1 && mayLackCopies()) {
      begin();
    } else {
      overlay.loop().schedule(RETRY_GAP_MILLIS, this::awaitOtherMembers);
    }
  }

  /**
   * A peer gets ready without its share if its disk is full, or holders are away. It stays new
   * until a quorum's offers have shown that it has that share.
   *
   * <p>Those offers also show how many sites have joined. After a second pass, the peer therefore
   * has all its answers from when the pact was smaller than that, and tells others so.
   */
  private void awaitShare() {
    if (!isNew && joinedEarlier.isEmpty()) {
      return;
    }
    if (quorum.heard().stream().anyMatch(this::hadNoRoomFor)) {
      // By the time that there is room, those holders may be gone, and the others may have lost
      // copies.
      quorum.forget();
    } else if (lossAccepted || hasQuorum()) {
      isNew = false;
      share.filled().accept(lossAccepted ? Map.of() : joinedEarlier);
      Map<String, Long> joined = quorum.knownToHaveJoined();
      if (lossAccepted
          || Placement.safeCopiesAmong(joined.size())
              <= Placement.safeCopiesAmong(joinedEarlier.size())) {
        joinedEarlier = Map.of();
        return;
      }
      joinedEarlier = joined;
      pass++;
      quorum.forget();
    }
    overlay
        .loop()
        .schedule(
            joinedEarlier.isEmpty() || isOutOfPatience() ? UNFILLED_GAP_MILLIS : RETRY_GAP_MILLIS,
            this::awaitShare);
    askUnsettled();
  }

  private boolean hadNoRoomFor(String holder) {
    return fetcher.couldNotStoreFrom(holder)
        && fetcher.isDeclining(holder)
        && overlay.roster().find(holder).isPresent();
  }

  private void askAround() {
    if (done) {
      awaitShare();
      if (tried.isEmpty()) {
        awaitOtherMembers();
      } else {
        share.refilled().run();
      }
      return;
    }
    overlay.loop().schedule(RETRY_GAP_MILLIS, this::askAround);
    askUnsettled();
    review();
  }

  private void askUnsettled() {
    ranges = placement.holdersBeside(overlay.self());
    // Most checks find that nothing is lost, and a starting pact should not dial whole electorates.
    boolean isChecking = share.isBeingChecked().getAsBoolean();
    Set<String> sites = new LinkedHashSet<>();
    ranges.forEach(holders -> sites.addAll(isChecking ? holders.replicas() : votersOf(holders)));
    if (isOutOfPatience() && !done) {
      overlay
          .nearest(Member.idOf(overlay.self()), Placement.ELECTORATE)
          .forEach(member -> sites.add(member.site()));
    }
    sites.removeIf(hasShareToFetch() ? quorum::isFilled : quorum::isVouching);
    if (hasShareToFetch() && !isChecking && ranges.stream().anyMatch(this::needsFormerReplicas)) {
      sites.addAll(quorum.nextFurtherOut());
    }
    sites.remove(overlay.self());
    for (String site : sites) {
      if (inProgress.add(site)) {
        ask(site);
      }
    }
  }

  private boolean needsFormerReplicas(Placement.Holders holders) {
    return Collections.disjoint(awaited, holders.replicas())
        && quorum.isCrowdedOut(holders.replicas());
  }

  private void ask(String site) {
    if (tried.add(site)) {
      awaited.add(site);
    }
    // An offer from an earlier pass may lack answers that were stored before the others joined.
    int askedIn = pass;
    new BackgroundCalls(overlay)
        .call(
            site,
            AnswerProcedures.ASK_FOR_OFFER,
            Empty.getDefaultInstance(),
            offer -> {
              if (offer.isEmpty()) {
                ended(site, false, Offer.getDefaultInstance());
              } else {
                if (!quorum.heard().contains(site)) {
                  awaited.add(site);
                }
                fetcher.pull(
                    site,
                    offer.get(),
                    complete -> ended(site, complete && askedIn == pass, offer.get()));
              }
            });
  }

  private void ended(String site, boolean complete, Offer offer) {
    inProgress.remove(site);
    awaited.remove(site);
    if (complete) {
      quorum.count(site, offer);
    }
    review();
  }

  private void review() {
    if (done) {
      return;
    }
    long now = overlay.loop().now();
    if (hasQuorum()) {
      quorumAt = Math.min(quorumAt, now);
      done |= (awaited.isEmpty() || now - quorumAt >= GRACE_MILLIS) && !isStillFilling();
    } else if (isOutOfPatience() && (lossAccepted || maySettleForOthers())) {
      // This peer's own disk counts as one of the quorum.
      done |=
          awaited.isEmpty()
              && !isStillFilling()
              && quorum.heard().size() + 1 >= placement.readQuorum(Placement.COPIES);
    }
  }

  /** In a large pact, some range may always have most of its replicas away. */
  private boolean maySettleForOthers() {
    return !mayLackCopies()
        && (!isNewcomer()
            || overlay.roster().members().size() > Placement.ELECTORATE
            || quorum.hasHeardHalfOfTheSeniors());
  }

  private boolean hasQuorum() {
    return ranges.stream()
        .allMatch(
            holders ->
                quorum.isReachedAmong(votersOf(holders))
                    && (!hasShareToFetch() || quorum.coversEarlierAnswers(holders.replicas())));
  }

  private boolean mayLackCopies() {
    return share.mayLackCopies().getAsBoolean();
  }

  private boolean hasShareToFetch() {
    return isNew || !joinedEarlier.isEmpty() || mayLackCopies();
  }

  /**
   * A peer that has its share to fetch does not give up on a holder that is sending it copies,
   * however slowly. The holder's own offer may have begun that pull.
   */
  private boolean isStillFilling() {
    return hasShareToFetch()
        && !lossAccepted
        && tried.stream()
            .anyMatch(site -> !quorum.heard().contains(site) && fetcher.isFetchingFrom(site));
  }

  /** Returns the members among which the range's read quorum must be found. */
  private Set<String> votersOf(Placement.Holders holders) {
    return mayLackCopies() ? holders.electorate() : holders.replicas();
  }

  private boolean isOutOfPatience() {
    return overlay.loop().now() - startedAt >= PATIENCE_MILLIS;
  }
}
