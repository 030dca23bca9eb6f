package org.muster.protocol.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;

/**
 * One level of a roll call. It asks several parties, learns what each knows, and adds up who
 * attended. It ends when all have replied or fallen silent, when plenty have attended, or when the
 * time allowed for stragglers is over.
 */
final class ScatterGather {
  /** Gives the next site to try for one party. */
  interface Party {
    Optional<String> nextSite();

    RollCallRequest request();
  }

  /** How long stragglers are awaited while they are at most a fifth, or half, of the parties. */
  record Patience(long forFifthMillis, long forHalfMillis) {}

  /**
   * The time limit for one call. It is short enough for a coordinator to try another delegate
   * before its own caller gives up.
   */
  private static final long LONGEST_CALL_MILLIS = 30_000;

  private final Overlay overlay;
  private final Gossip gossip;
  private final Procedure<RollCallRequest, Attendance> procedure;
  private final Consumer<String> overdue;
  private final Consumer<Attendance> done;
  private final Attendance.Builder attendance = Attendance.newBuilder();
  private final List<Cancellable> underWay = new ArrayList<>();
  private int parties;
  private int replied;
  private int lost;
  private long repliesPerStraggler = Integer.MAX_VALUE;
  private int plenty = Integer.MAX_VALUE;
  private boolean ended;

  ScatterGather(
      Overlay overlay,
      Gossip gossip,
      Procedure<RollCallRequest, Attendance> procedure,
      Consumer<String> overdue,
      Consumer<Attendance> done) {
    this.overlay = overlay;
    this.gossip = gossip;
    this.procedure = procedure;
    this.overdue = overdue;
    this.done = done;
  }

  /**
   * Awaits no stragglers once so many members with a vote have attended. Two thirds of the parties
   * must have replied too, so that a few liars cannot cut the round short.
   */
  ScatterGather contentWith(int members) {
    plenty = members;
    return this;
  }

  void start(List<Party> all, Patience patience) {
    parties = all.size();
    settleFor(4, patience.forFifthMillis());
    settleFor(1, patience.forHalfMillis());
    all.forEach(this::ask);
    endIfDue();
  }

  private void settleFor(int replies, long afterMillis) {
    Runnable settle =
        () -> {
          repliesPerStraggler = replies;
          endIfDue();
        };
    underWay.add(overlay.loop().schedule(afterMillis, settle));
  }

  private void ask(Party party) {
    if (ended) {
      return;
    }
    party
        .nextSite()
        .ifPresentOrElse(
            site ->
                underWay.add(
                    Attempt.call(
                            overlay,
                            site,
                            procedure,
                            party.request(),
                            reply -> count(party, site, reply),
                            () -> ask(party))
                        .within(LONGEST_CALL_MILLIS, () -> overdue.accept(site))),
            () -> {
              lost++;
              endIfDue();
            });
  }

  /** Counts a reply, but only once this peer has learned the replying site's roster. */
  private void count(Party party, String site, Attendance reply) {
    gossip.absorb(
        site,
        reply.getDigest(),
        absorbed -> {
          if (!absorbed) {
            ask(party);
            return;
          }
          attendance.mergeFrom(reply);
          replied++;
          endIfDue();
        });
  }

  /**
   * Ends the round if only a minority is still awaited and its time is up. If most are slow, the
   * cause is this machine or the network, and ending early would only start another round.
   */
  private void endIfDue() {
    int awaited = parties - replied - lost;
    boolean hasPlenty = attendance.getEstablishedCount() >= plenty && 3 * replied >= 2 * parties;
    if (!ended && (hasPlenty || replied >= repliesPerStraggler * awaited)) {
      ended = true;
      underWay.forEach(Cancellable::cancel);
      done.accept(attendance.setDigest(gossip.digest()).build());
    }
  }
}
