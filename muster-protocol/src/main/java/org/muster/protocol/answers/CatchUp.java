package org.muster.protocol.answers;

import com.google.protobuf.Empty;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.roster.Member;
import org.muster.protocol.overlay.Overlay;

/**
 * Fetches the answers that a peer should hold, after every start. The peer cannot tell whether its
 * disk has lost any, so it is not ready until this has finished.
 *
 * <p>It synchronizes with every other replica of its ranges that replies. Silence proves nothing,
 * so a read quorum of each range's replicas must have replied: enough of them that one also took
 * part in storing any answer whose ID was given out.
 *
 * <p>Most of a range's replicas may be gone for good. After half a minute the peer therefore also
 * asks the members next in rank, which have taken over from them, and counts their replies.
 */
final class CatchUp {
  private static final long RETRY_GAP_MILLIS = 500;
  private static final long PATIENCE_MILLIS = 30_000;

  /** How long the slowest replicas are awaited once there is a quorum without them. */
  private static final long GRACE_MILLIS = 20_000;

  private static final int ASKED_AFTER_PATIENCE = 4 * Placement.COPIES;
  private static final long NOT_YET = Long.MAX_VALUE;

  private final Overlay overlay;
  private final Placement placement;
  private final RepairFetcher fetcher;
  private final Set<String> synced = new HashSet<>();
  private final Set<String> tried = new HashSet<>();
  private final Set<String> inProgress = new HashSet<>();

  /**
   * The replicas that are being waited for. It excludes those that fell silent and are being asked
   * again.
   */
  private final Set<String> awaited = new HashSet<>();

  private List<Set<String>> replicaSets = List.of();
  private long startedAt;
  private long quorumAt = NOT_YET;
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
  void start() {
    startedAt = overlay.loop().now();
    askAround();
  }

  boolean isDone() {
    return done;
  }

  private void askAround() {
    if (done) {
      return;
    }
    overlay.loop().schedule(RETRY_GAP_MILLIS, this::askAround);
    replicaSets = placement.replicaSetsOf(overlay.self());
    Set<String> sites = new LinkedHashSet<>();
    replicaSets.forEach(sites::addAll);
    if (isOutOfPatience()) {
      overlay
          .nearest(Member.idOf(overlay.self()), ASKED_AFTER_PATIENCE)
          .forEach(member -> sites.add(member.site()));
    }
    sites.remove(overlay.self());
    for (String site : sites) {
      if (!synced.contains(site) && inProgress.add(site)) {
        ask(site);
      }
    }
    review();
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
                ended(site, false);
              } else {
                awaited.add(site);
                fetcher.pull(site, offer.get(), complete -> ended(site, complete));
              }
            });
  }

  private void ended(String site, boolean complete) {
    inProgress.remove(site);
    awaited.remove(site);
    if (complete) {
      synced.add(site);
    }
    review();
  }

  private void review() {
    long now = overlay.loop().now();
    if (replicaSets.stream().allMatch(this::hasQuorum)) {
      quorumAt = Math.min(quorumAt, now);
      done |= awaited.isEmpty() || now - quorumAt >= GRACE_MILLIS;
    } else if (isOutOfPatience()) {
      done |= awaited.isEmpty() && synced.size() >= placement.readQuorum();
    }
  }

  private boolean hasQuorum(Set<String> replicas) {
    return replicas.stream().filter(synced::contains).count() >= placement.readQuorum();
  }

  private boolean isOutOfPatience() {
    return overlay.loop().now() - startedAt >= PATIENCE_MILLIS;
  }
}
