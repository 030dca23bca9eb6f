package org.muster.protocol.membership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.core.roster.Member;
import org.muster.core.runtime.SharedRounds;
import org.muster.protocol.membership.Gathering.Patience;
import org.muster.protocol.membership.Summoning.Candidates;
import org.muster.protocol.membership.Summoning.Waiter;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;

/** Holds a roll call of this peer's cell, for a {@link Convener}. */
final class Delegate {
  static final Procedure<Summons, Attendance> CALL_CELL =
      new Procedure<>("roll.cell", Summons.parser(), Attendance.parser(), RenewalPolicy.NORMAL);
  static final Procedure<Summons, Attendance> CALL_MEMBER =
      new Procedure<>("roll.member", Summons.parser(), Attendance.parser(), RenewalPolicy.NORMAL);

  /**
   * After a round that a large cell had to store, so that sites which join together share a few.
   */
  private static final long CELL_REST_MILLIS = 2_000;

  private static final Patience CELL_PATIENCE = new Patience(1_500, 10_000);

  private record Cell(int bits, int number) {}

  private final Overlay overlay;
  private final Gossip gossip;
  private final Summoning summoning;
  private final Map<Cell, SharedRounds<Waiter<Attendance>>> delegated = new HashMap<>();

  Delegate(Overlay overlay, Gossip gossip, Summoning summoning) {
    this.overlay = overlay;
    this.gossip = gossip;
    this.summoning = summoning;
  }

  void join(Waiter<Attendance> waiter) {
    Cell cell = new Cell(waiter.summons().getCellBits(), waiter.summons().getCell());
    // A convener that knows few members would have this peer dial much of the pact.
    int fewestBits = Math.max(1, Cells.of(overlay.roster()).bits() - 1);
    if (cell.bits() < fewestBits
        || cell.bits() > Cells.MOST_BITS
        || cell.number() != new Cells(overlay.roster(), cell.bits()).cellOf(summoning.ownId())) {
      waiter.responder().reply(Attendance.newBuilder().setDigest(gossip.digest()).build());
      return;
    }
    delegated
        .computeIfAbsent(
            cell, _ -> new SharedRounds<>((waiters, end) -> callCell(cell, waiters, end)))
        .join(waiter);
  }

  private void callCell(Cell cell, List<Waiter<Attendance>> waiters, Runnable finished) {
    Summons summons = summoning.summonsFor(waiters);
    List<Gathering.Party> parties = new ArrayList<>();
    for (Member member : new Cells(overlay.roster(), cell.bits()).members(cell.number())) {
      parties.add(new Candidates(List.of(member).iterator(), summons));
    }
    Consumer<Attendance> report =
        attendance -> {
          waiters.forEach(waiter -> waiter.responder().reply(attendance));
          if (parties.size() < Summoning.FAIR_SAMPLE || summons.getRecordsCount() == 0) {
            finished.run();
          } else {
            overlay.loop().schedule(CELL_REST_MILLIS, finished);
          }
        };
    summoning.gathering(CALL_MEMBER, report).start(parties, CELL_PATIENCE);
  }
}
