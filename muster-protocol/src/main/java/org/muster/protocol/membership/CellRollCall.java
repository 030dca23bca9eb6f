package org.muster.protocol.membership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.core.roster.Member;
import org.muster.core.runtime.GroupCommit;
import org.muster.protocol.membership.RollCallRequests.Candidates;
import org.muster.protocol.membership.RollCallRequests.Waiter;
import org.muster.protocol.membership.ScatterGather.Patience;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;

/**
 * Holds a roll call of this peer's cell, for a {@link RollCallCoordinator}. The peer that does so
 * is the cell's <em>delegate</em>.
 */
final class CellRollCall {
  static final Procedure<RollCallRequest, Attendance> CALL_CELL =
      new Procedure<>(
          "roll.cell", RollCallRequest.parser(), Attendance.parser(), RenewalPolicy.NORMAL);
  static final Procedure<RollCallRequest, Attendance> CALL_MEMBER =
      new Procedure<>(
          "roll.member", RollCallRequest.parser(), Attendance.parser(), RenewalPolicy.NORMAL);

  /**
   * The pause after a round in which a large cell had to store records. It lets sites that join at
   * the same time share a few rounds. A few that join a running pact need none.
   */
  private static final long CELL_REST_MILLIS = 2_000;

  private static final Patience CELL_PATIENCE = new Patience(1_500, 10_000);

  private record Cell(int bits, int number) {}

  private final Overlay overlay;
  private final Gossip gossip;
  private final RollCallRequests requests;
  private final Map<Cell, GroupCommit<Waiter<Attendance>>> delegated = new HashMap<>();

  CellRollCall(Overlay overlay, Gossip gossip, RollCallRequests requests) {
    this.overlay = overlay;
    this.gossip = gossip;
    this.requests = requests;
  }

  void join(Waiter<Attendance> waiter) {
    Cell cell = new Cell(waiter.request().getCellBits(), waiter.request().getCell());
    // The cell's size is limited, or a coordinator that knows few members would have this peer dial
    // much of the pact.
    int fewestBits = Math.max(0, Cells.of(overlay.roster()).bits() - 1);
    if (cell.bits() < fewestBits
        || cell.bits() > Cells.MOST_BITS
        || cell.number() != new Cells(overlay.roster(), cell.bits()).cellOf(requests.ownId())) {
      waiter.responder().reply(Attendance.newBuilder().setDigest(gossip.digest()).build());
      return;
    }
    delegated
        .computeIfAbsent(
            cell, _ -> new GroupCommit<>((waiters, end) -> callCell(cell, waiters, end)))
        .join(waiter);
  }

  private void callCell(Cell cell, List<Waiter<Attendance>> waiters, Runnable finished) {
    RollCallRequest request = requests.requestFor(waiters);
    List<ScatterGather.Party> parties = new ArrayList<>();
    for (Member member : new Cells(overlay.roster(), cell.bits()).members(cell.number())) {
      parties.add(new Candidates(List.of(member).iterator(), request));
    }
    boolean isLarge = parties.size() >= RollCallRequests.FAIR_SAMPLE;
    int plenty =
        isLarge && AttendanceProof.isWantedBy(request) && !RollCallRequests.isCrowd(waiters)
            ? Math.ceilDiv(4 * parties.size(), 5)
            : Integer.MAX_VALUE;
    Consumer<Attendance> report =
        attendance -> {
          Attendance signed =
              AttendanceProof.bundle(attendance, AttendanceProof.challengesOf(waiters), request);
          waiters.forEach(waiter -> waiter.responder().reply(signed));
          if (!isLarge
              || request.getRecordsCount() == 0
              || attendance.getEstablishedCount() >= plenty) {
            finished.run();
          } else {
            overlay.loop().schedule(CELL_REST_MILLIS, finished);
          }
        };
    requests.gathering(CALL_MEMBER, report).contentWith(plenty).start(parties, CELL_PATIENCE);
  }
}
