package org.muster.protocol.answers;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.protobuf.Empty;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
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
 * <p>Replicas that were full or cut off never took the answer, and substitutes did. So a peer that
 * may have lost copies needs its quorum among the replicas and their substitutes together. If most
 * of those could not take it either, any member may have. So in a small pact it counts them all.
 *
 * <p>A replica that has lost its own disk proves nothing either, and counts only once it has caught
 * up. But if all of them have replied, there is nobody left to wait for.
 *
 * <p>Sites that join together can be a quorum that holds nothing. So a peer that has its share to
 * fetch also needs a quorum of the replicas as they would be without the <em>newcomers</em>, which
 * have joined and never held their share.
 *
 * <p>Most of a range's replicas may be gone for good. After half a minute the peer therefore also
 * asks the members next in rank, which have taken over from them. Their replies are enough for a
 * peer that has lost nothing, or whose operator has accepted the loss. Silent members may be
 * newcomers too, so they are also enough for a newcomer. In a small pact, one of them must then be
 * from an established member.
 */
final class CatchUp {
  private static final long RETRY_GAP_MILLIS = 500;
  private static final long PATIENCE_MILLIS = 30_000;

  /** How long the slowest replicas are awaited once there is a quorum without them. */
  private static final long GRACE_MILLIS = 20_000;

  private static final int ASKED_AFTER_PATIENCE = 4 * Placement.COPIES;

  /** In a larger pact, too many members are away at any time to wait for nearly all of them. */
  private static final int MOST_ASKED_WHOLLY = 4 * Placement.COPIES;

  private static final long NOT_YET = Long.MAX_VALUE;

  private final Overlay overlay;
  private final Placement placement;
  private final RepairFetcher fetcher;
  private final Set<String> synced = new HashSet<>();

  /** Those in {@link #synced} that have lost no copy. */
  private final Set<String> vouching = new HashSet<>();

  /** Those in {@link #synced} whose last offer was that of a newcomer. */
  private final Set<String> newcomers = new HashSet<>();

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
  private BooleanSupplier mayLackCopies = () -> true;
  private Runnable refilled = () -> {};
  private Runnable filled = () -> {};
  private boolean isNew;
  private boolean lossAccepted;
  private boolean done;

  CatchUp(Overlay overlay, Placement placement, RepairFetcher fetcher) {
    this.overlay = overlay;
    this.placement = placement;
    this.fetcher = fetcher;
  }

  /**
   * Starts catching up. Call it once the roster has been learned, because the charter's roster
   * names only the founders.
   */
  void start(boolean isNew, Runnable filled, BooleanSupplier mayLackCopies, Runnable refilled) {
    this.filled = filled;
    this.isNew = isNew;
    this.mayLackCopies = mayLackCopies;
    this.refilled = refilled;
    begin();
  }

  boolean isDone() {
    return done;
  }

  /** Has the offer say whether this peer may have lost copies, or has never had its share. */
  Offer.Builder qualify(Offer.Builder offer) {
    return offer.setIncomplete(!done && mayLackCopies.getAsBoolean()).setNewcomer(isNewcomer());
  }

  /** A founder has been a member for as long as there have been answers. */
  private boolean isNewcomer() {
    return isNew && !mayLackCopies.getAsBoolean() && !overlay.roster().isFounder(overlay.self());
  }

  /** It has no effect in the first half minute, when nobody can say that a replica is gone. */
  void acceptLoss() {
    lossAccepted |= isOutOfPatience();
  }

  private void begin() {
    done = false;
    startedAt = overlay.loop().now();
    quorumAt = NOT_YET;
    askAround();
  }

  /** A founder that caught up alone begins again if other members show that it had lost a disk. */
  private void awaitOtherMembers() {
    if (overlay.roster().members().size() > 1 && mayLackCopies.getAsBoolean()) {
      begin();
    } else {
      overlay.loop().schedule(RETRY_GAP_MILLIS, this::awaitOtherMembers);
    }
  }

  /** A peer whose disk is full gets ready without its share, and stays new until it has that. */
  private void awaitRoom() {
    if (isNew && synced.stream().anyMatch(this::hadNoRoomFor)) {
      overlay.loop().schedule(RETRY_GAP_MILLIS, this::awaitRoom);
    } else if (isNew) {
      isNew = false;
      filled.run();
    }
  }

  private boolean hadNoRoomFor(String holder) {
    return fetcher.couldNotStoreFrom(holder)
        && fetcher.isDeclining(holder)
        && overlay.roster().find(holder).isPresent();
  }

  private void askAround() {
    if (done) {
      awaitRoom();
      if (tried.isEmpty()) {
        awaitOtherMembers();
      } else {
        refilled.run();
      }
      return;
    }
    overlay.loop().schedule(RETRY_GAP_MILLIS, this::askAround);
    ranges = placement.holdersBeside(overlay.self());
    Set<String> sites = new LinkedHashSet<>();
    ranges.stream().map(this::electorate).forEach(sites::addAll);
    if (hasShareToFetch()) {
      ranges.stream().map(this::earlierReplicas).forEach(sites::addAll);
    }
    if (isOutOfPatience()) {
      overlay
          .nearest(Member.idOf(overlay.self()), ASKED_AFTER_PATIENCE)
          .forEach(member -> sites.add(member.site()));
    }
    sites.remove(overlay.self());
    for (String site : sites) {
      if (!isSettledWith(site) && inProgress.add(site)) {
        ask(site);
      }
    }
    review();
  }

  private boolean isSettledWith(String site) {
    return hasShareToFetch() ? isEstablished(site) : vouching.contains(site);
  }

  private void ask(String site) {
    if (tried.add(site)) {
      awaited.add(site);
    }
    new BackgroundCalls(overlay)
        .call(
            site,
            AnswerProcedures.ASK_FOR_OFFER,
            Empty.getDefaultInstance(),
            offer -> {
              if (offer.isEmpty()) {
                ended(site, false, Offer.getDefaultInstance());
              } else {
                if (!synced.contains(site)) {
                  awaited.add(site);
                }
                fetcher.pull(site, offer.get(), complete -> ended(site, complete, offer.get()));
              }
            });
  }

  private void ended(String site, boolean complete, Offer offer) {
    inProgress.remove(site);
    awaited.remove(site);
    if (complete) {
      synced.add(site);
      if (!offer.getIncomplete()) {
        vouching.add(site);
      } else {
        vouching.remove(site);
      }
      if (offer.getNewcomer()) {
        newcomers.add(site);
      } else {
        newcomers.remove(site);
      }
    }
    review();
  }

  private void review() {
    long now = overlay.loop().now();
    if (ranges.stream().map(this::electorate).allMatch(this::hasQuorum)
        && (!hasShareToFetch() || ranges.stream().allMatch(this::hasEarlierQuorum))) {
      quorumAt = Math.min(quorumAt, now);
      done |= (awaited.isEmpty() || now - quorumAt >= GRACE_MILLIS) && !isStillFilling();
    } else if (isOutOfPatience() && (lossAccepted || maySettleForOthers())) {
      // This peer's own disk counts as one of the quorum.
      done |=
          awaited.isEmpty()
              && !isStillFilling()
              && synced.size() + 1 >= placement.readQuorum(Placement.COPIES);
    }
  }

  /** In a large pact that has only just grown, all those that a newcomer asks may be newcomers. */
  private boolean maySettleForOthers() {
    return !mayLackCopies.getAsBoolean()
        && (!isNewcomer()
            || overlay.roster().members().size() > ASKED_AFTER_PATIENCE
            || vouching.stream().anyMatch(this::isEstablished));
  }

  private boolean hasShareToFetch() {
    return isNew || mayLackCopies.getAsBoolean();
  }

  private boolean isEstablished(String site) {
    return vouching.contains(site) && !newcomers.contains(site);
  }

  /**
   * A peer that has its share to fetch does not give up on a holder that is sending it copies,
   * however slowly. The holder's own offer may have begun that pull.
   */
  private boolean isStillFilling() {
    return hasShareToFetch()
        && !lossAccepted
        && tried.stream().anyMatch(site -> !synced.contains(site) && fetcher.isFetchingFrom(site));
  }

  /** Returns the range's replicas as they would be without the newcomers. */
  private List<String> earlierReplicas(Placement.Holders holders) {
    return holders.rightful().stream()
        .filter(site -> site.equals(overlay.self()) ? !isNewcomer() : !newcomers.contains(site))
        .limit(Placement.COPIES)
        .toList();
  }

  private boolean hasEarlierQuorum(Placement.Holders holders) {
    List<String> sites = earlierReplicas(holders);
    int members = overlay.roster().members().size() - newcomers.size() - (isNewcomer() ? 1 : 0);
    int quorum = Math.max(1, sites.size() - Placement.safeCopiesAmong(members) + 1);
    return sites.stream().filter(this::isEstablished).count() >= quorum
        || sites.stream().allMatch(site -> site.equals(overlay.self()) || synced.contains(site));
  }

  /** Returns the members among which the range's read quorum must be found. */
  private Set<String> electorate(Placement.Holders holders) {
    if (!mayLackCopies.getAsBoolean()) {
      return holders.replicas();
    }
    List<Member> members = overlay.roster().members();
    return members.size() <= MOST_ASKED_WHOLLY
        ? members.stream().map(Member::site).collect(toImmutableSet())
        : holders.rightful();
  }

  private boolean hasQuorum(Set<String> sites) {
    return sites.stream().filter(vouching::contains).count() >= placement.readQuorum(sites.size())
        || sites.stream().filter(synced::contains).count() == sites.size() - 1;
  }

  private boolean isOutOfPatience() {
    return overlay.loop().now() - startedAt >= PATIENCE_MILLIS;
  }
}
