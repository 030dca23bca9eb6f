package org.muster.protocol.membership;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.Responder;

/**
 * What coordinators and delegates share: building a roll call's request, sending it out, and
 * remembering which sites to avoid.
 */
final class RollCallRequests {
  /** A cell with at least this many members is taken as a fair sample of the whole pact. */
  static final int FAIR_SAMPLE = 16;

  /**
   * A pact of 3,000 under churn has one to three in a round, and one that is starting has dozens.
   */
  private static final int MOST_WAITERS_UNDER_CHURN = 6;

  private static final long PASSED_OVER_MILLIS = 600_000;

  record Waiter<R>(RollCallRequest request, Responder<R> responder) {}

  record Candidates(Iterator<Member> members, RollCallRequest request)
      implements ScatterGather.Party {
    @Override
    public Optional<String> nextSite() {
      return members.hasNext() ? Optional.of(members.next().site()) : Optional.empty();
    }
  }

  private final Overlay overlay;
  private final Gossip gossip;

  /**
   * When each site last exceeded a time limit. A site that keeps its link up and never replies is
   * not suspected, but it must not be chosen as a coordinator or delegate again.
   */
  private final Map<String, Long> overdueAt = new HashMap<>();

  RollCallRequests(Overlay overlay, Gossip gossip) {
    this.overlay = overlay;
    this.gossip = gossip;
  }

  ScatterGather gathering(
      Procedure<RollCallRequest, Attendance> procedure, Consumer<Attendance> report) {
    return new ScatterGather(overlay, gossip, procedure, this::noteOverdue, report);
  }

  /**
   * Builds a request that carries this peer's newest records of every site that any of the waiters
   * named.
   */
  <R> RollCallRequest requestFor(List<Waiter<R>> waiters) {
    Roster roster = overlay.roster();
    return RollCallRequest.newBuilder()
        .setDigest(gossip.digest())
        .setChallenge(AttendanceProof.combine(AttendanceProof.challengesOf(waiters)))
        .addAllRecords(
            waiters.stream()
                .flatMap(waiter -> waiter.request().getRecordsList().stream())
                .map(SiteRecords::getSite)
                .distinct()
                .flatMap(site -> roster.recordsOf(site).stream())
                .toList())
        .build();
  }

  /**
   * Whether many neighbours are too busy to finish their handshakes, as when a pact starts
   * together. They are suspected meanwhile, so a roll call would dial others in their place, who
   * are no less busy.
   */
  boolean isSwamped() {
    return overlay.detector().handshakesWith(overlay.neighbours()) >= FAIR_SAMPLE;
  }

  /**
   * A crowd is served by few rounds that wait for everyone, and others by quick ones. See
   * journal/cheap-starts.md.
   */
  static boolean isCrowd(List<?> waiters) {
    return waiters.size() > MOST_WAITERS_UNDER_CHURN;
  }

  boolean seemsAlive(String site) {
    return !overlay.detector().suspects(site);
  }

  void noteOverdue(String site) {
    overdueAt.put(site, overlay.loop().now());
  }

  boolean wasOverdue(String site) {
    Long at = overdueAt.get(site);
    return at != null && overlay.loop().now() - at < PASSED_OVER_MILLIS;
  }

  long ownId() {
    return Member.idOf(overlay.self());
  }
}
