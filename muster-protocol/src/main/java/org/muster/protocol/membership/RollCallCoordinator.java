package org.muster.protocol.membership;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.muster.core.roster.Member;
import org.muster.core.runtime.GroupCommit;
import org.muster.protocol.membership.RollCallRequests.Candidates;
import org.muster.protocol.membership.RollCallRequests.Waiter;
import org.muster.protocol.membership.ScatterGather.Patience;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;

/** Holds a roll call of the whole pact, through one {@link CellRollCall} in each cell. */
final class RollCallCoordinator {
  static final Procedure<RollCallRequest, Tally> COORDINATE =
      new Procedure<>(
          "roll.convene", RollCallRequest.parser(), Tally.parser(), RenewalPolicy.NORMAL);

  /**
   * The slot whose owners serve as delegates. They keep links to one another, so a roll call dials
   * nobody.
   */
  static final int SLOT = 0;

  /**
   * How many delegates are tried for a cell in one round. Later rounds skip the suspected ones, and
   * so get further down the ranks.
   */
  private static final int DELEGATES_TRIED = 3;

  private static final long HOPELESS_GAP_MILLIS = 30_000;
  private static final Patience PACT_PATIENCE = new Patience(5_000, Attempt.LONGEST_MILLIS);

  private final Overlay overlay;
  private final Gossip gossip;
  private final RollCallRequests requests;
  private final GroupCommit<Waiter<Tally>> rounds = new GroupCommit<>(this::callPact);
  private long pactCalledAt;

  RollCallCoordinator(Overlay overlay, Gossip gossip, RollCallRequests requests) {
    this.overlay = overlay;
    this.gossip = gossip;
    this.requests = requests;
    this.pactCalledAt = overlay.loop().now();
  }

  void join(Waiter<Tally> waiter) {
    rounds.join(waiter);
  }

  private void callPact(List<Waiter<Tally>> waiters, Runnable finished) {
    Cells cells = Cells.of(overlay.roster());
    Tally sample = sampleOwnCell(cells);
    if (isHopeless(sample)) {
      // A waiter that took the sample for a majority would dial strangers to confirm it.
      int unheard = overlay.roster().members().size() - sample.getAnswered();
      Tally tally = sample.toBuilder().setSilent(unheard).build();
      waiters.forEach(waiter -> waiter.responder().reply(tally));
      finished.run();
      return;
    }
    pactCalledAt = overlay.loop().now();
    RollCallRequest request = requests.requestFor(waiters);
    List<ScatterGather.Party> parties = new ArrayList<>();
    for (int cell = 0; cell < cells.count(); cell++) {
      // Where two members of a large cell are slow to shake hands, a third would be too.
      boolean mayDial =
          cells.members(cell).size() < RollCallRequests.FAIR_SAMPLE
              || overlay
                      .detector()
                      .handshakesWith(Lists.transform(cells.members(cell), Member::site))
                  < 2;
      Stream<Member> delegates =
          cells.ranked(SLOT, cell).stream()
              .filter(member -> requests.seemsAlive(member.site()))
              .filter(
                  member ->
                      mayDial
                          || member.site().equals(overlay.self())
                          || overlay.detector().isReachable(member.site()))
              .sorted(Comparator.comparing(member -> requests.wasOverdue(member.site())));
      parties.add(
          new Candidates(
              delegates.limit(DELEGATES_TRIED).iterator(),
              request.toBuilder().setCellBits(cells.bits()).setCell(cell).build()));
    }
    Consumer<Attendance> report =
        attendance -> {
          reportTo(waiters, attendance);
          finished.run();
        };
    requests
        .gathering(CellRollCall.CALL_CELL, report)
        .contentWith(plentyFor(request, waiters))
        .start(parties, PACT_PATIENCE);
  }

  /**
   * A large pact nearly always has a slow cell. A roll call needs only a majority, with a margin
   * that keeps its {@link AttendanceProof} short. But gossip would be slow with a crowd's records.
   */
  private int plentyFor(RollCallRequest request, List<Waiter<Tally>> waiters) {
    return (request.getRecordsCount() > 0 && RollCallRequests.isCrowd(waiters))
            || SpotCheck.callsWholeQuorum(overlay.roster())
        ? Integer.MAX_VALUE
        : Math.ceilDiv(2 * overlay.roster().members().size(), 3);
  }

  private void reportTo(List<Waiter<Tally>> waiters, Attendance attendance) {
    Quorum quorum = new Quorum(overlay.roster(), attendance);
    List<ByteString> challenges = AttendanceProof.challengesOf(waiters);
    List<SignedRoll> rolls = attendance.getRollsList();
    Set<Long> signers = AttendanceProof.signersOf(rolls);
    for (Waiter<Tally> waiter : waiters) {
      Tally.Builder tally = quorum.tallyFor(waiter.responder().caller()).setDigest(gossip.digest());
      if (AttendanceProof.isWantedBy(waiter.request())
          && Quorum.isReachedForReading(tally.build())) {
        tally
            .addAllChallenges(challenges)
            .addAllRolls(
                AttendanceProof.excerpt(
                    overlay.roster(), rolls, signers, waiter.request().getChallenge()));
      }
      waiter.responder().reply(tally.build());
    }
  }

  /**
   * Returns whether a round is not worth holding, judging by this peer's own cell. A large cell is
   * a fair sample of the pact. While it is mostly down, as when the pact is just starting, rounds
   * would only dial one dead delegate after another. A sample can mislead, though, so a round is
   * still held now and then.
   */
  private boolean isHopeless(Tally sample) {
    return sample.getAnswered() + sample.getSilent() >= RollCallRequests.FAIR_SAMPLE
        && (sample.getSilent() > 2 * sample.getAnswered() || requests.isSwamped())
        && overlay.loop().now() - pactCalledAt < HOPELESS_GAP_MILLIS;
  }

  private Tally sampleOwnCell(Cells cells) {
    List<Member> mates = cells.members(cells.cellOf(requests.ownId()));
    int reachable =
        (int) mates.stream().map(Member::site).filter(overlay.detector()::isReachable).count();
    return Tally.newBuilder()
        .setAnswered(reachable)
        .setSilent(mates.size() - reachable)
        .setDigest(gossip.digest())
        .build();
  }
}
