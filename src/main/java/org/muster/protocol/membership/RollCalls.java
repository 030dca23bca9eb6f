package org.muster.protocol.membership;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.SharedRounds;
import org.muster.protocol.membership.Gathering.Patience;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.overlay.Vigilance;

/**
 * This peer's three parts in roll calls: convener, delegate and member.
 *
 * <p>Conveners and delegates serve all who are waiting with one round, and everyone picks the same
 * ones. So a whole pact starting at once costs a few calls for each member, not one for each pair.
 */
final class RollCalls {
  /** Its owners keep links to one another, so a roll call dials nobody. */
  private static final int TRACK = 0;

  /** In one round. Later rounds skip the suspected, and so get further down the ranks. */
  private static final int DELEGATES_TRIED = 3;

  private static final int FAIR_SAMPLE = 16;

  /**
   * After a round that a large cell had to store, so that sites which join together share a few.
   */
  private static final long CELL_REST_MILLIS = 2_000;

  private static final long HOPELESS_GAP_MILLIS = 30_000;
  private static final long PASSED_OVER_MILLIS = 600_000;
  private static final Patience CELL_PATIENCE = new Patience(1_500, 10_000);
  private static final Patience PACT_PATIENCE = new Patience(5_000, Attempt.LONGEST_MILLIS);

  private static final Procedure<Summons, Tally> CONVENE =
      new Procedure<>("roll.convene", Summons.parser(), Tally.parser(), Vigilance.NORMAL);
  private static final Procedure<Summons, Attendance> CALL_CELL =
      new Procedure<>("roll.cell", Summons.parser(), Attendance.parser(), Vigilance.NORMAL);
  private static final Procedure<Summons, Attendance> CALL_MEMBER =
      new Procedure<>("roll.member", Summons.parser(), Attendance.parser(), Vigilance.NORMAL);

  private record Waiter<R>(Summons summons, Responder<R> responder) {}

  private record Cell(int bits, int number) {}

  private record Candidates(Iterator<Member> members, Summons summons) implements Gathering.Party {
    @Override
    public Optional<String> nextSite() {
      return members.hasNext() ? Optional.of(members.next().site()) : Optional.empty();
    }
  }

  private final Overlay overlay;
  private final Gossip gossip;
  private final RosterFiles files;
  private final BooleanSupplier established;
  private final SharedRounds<Waiter<Tally>> convened = new SharedRounds<>(this::callPact);
  private final Map<Cell, SharedRounds<Waiter<Attendance>>> delegated = new HashMap<>();

  /** A site that keeps its link up and never replies is not suspected, but must not lead again. */
  private final Map<String, Long> overdueAt = new HashMap<>();

  private long pactCalledAt;

  RollCalls(Overlay overlay, Gossip gossip, RosterFiles files, BooleanSupplier established) {
    this.overlay = overlay;
    this.gossip = gossip;
    this.files = files;
    this.established = established;
    this.pactCalledAt = overlay.loop().now();
    serve(CONVENE, Tally.newBuilder().setSilent(1).build(), convened::join);
    serve(CALL_CELL, Attendance.getDefaultInstance(), this::delegate);
    serve(CALL_MEMBER, Attendance.getDefaultInstance(), this::attend);
  }

  /** Has one roll call held. Empty if its convener was lost, and another should be tried. */
  void request(List<SiteRecords> records, Consumer<Optional<Tally>> done) {
    Cells cells = Cells.of(overlay.roster());
    String convener =
        cells
            .owner(TRACK, cells.cellOf(ownId()), site -> seemsAlive(site) && !wasOverdue(site))
            .map(Member::site)
            .orElse(overlay.self());
    Attempt.call(
            overlay,
            convener,
            CONVENE,
            Summons.newBuilder().addAllRecords(records).setDigest(gossip.digest()).build(),
            tally ->
                gossip.absorb(
                    convener,
                    tally.getDigest(),
                    absorbed -> done.accept(absorbed ? Optional.of(tally) : Optional.empty())),
            () -> done.accept(Optional.empty()))
        .within(Attempt.LONGEST_MILLIS, () -> noteOverdue(convener));
  }

  /** A summons with a forged record is refused here, so it cannot spoil a round for others. */
  private <R extends MessageLite> void serve(
      Procedure<Summons, R> procedure, R refusal, Consumer<Waiter<R>> handler) {
    overlay
        .calls()
        .serve(
            procedure,
            (summons, responder) ->
                gossip.learn(
                    responder.caller(),
                    summons.getRecordsList(),
                    genuine -> {
                      if (genuine) {
                        gossip.hinted(responder.caller(), summons.getDigest());
                        handler.accept(new Waiter<>(summons, responder));
                      } else {
                        responder.reply(refusal);
                      }
                    }));
  }

  private void callPact(List<Waiter<Tally>> waiters, Runnable finished) {
    Cells cells = Cells.of(overlay.roster());
    Tally sample = sampleOwnCell(cells);
    if (isHopeless(sample)) {
      waiters.forEach(waiter -> waiter.responder().reply(sample));
      finished.run();
      return;
    }
    pactCalledAt = overlay.loop().now();
    Summons summons = summonsFor(waiters);
    List<Gathering.Party> parties = new ArrayList<>();
    for (int cell = 0; cell < cells.count(); cell++) {
      Stream<Member> delegates =
          cells.ranked(TRACK, cell).stream()
              .filter(member -> seemsAlive(member.site()))
              .sorted(Comparator.comparing(member -> wasOverdue(member.site())));
      parties.add(
          new Candidates(
              delegates.limit(DELEGATES_TRIED).iterator(),
              summons.toBuilder().setCellBits(cells.bits()).setCell(cell).build()));
    }
    Consumer<Attendance> report =
        attendance -> {
          Quorum quorum = new Quorum(overlay.roster(), attendance);
          for (Waiter<Tally> waiter : waiters) {
            waiter
                .responder()
                .reply(
                    quorum
                        .tallyFor(waiter.responder().caller())
                        .setDigest(gossip.digest())
                        .build());
          }
          finished.run();
        };
    new Gathering(overlay, gossip, CALL_CELL, this::noteOverdue, report)
        .start(parties, PACT_PATIENCE);
  }

  /**
   * A large cell is a fair sample of the pact. While it is mostly down, as when the pact is just
   * starting, rounds would only dial one dead delegate after another. A sample can mislead, though,
   * so a round is still held now and then.
   */
  private boolean isHopeless(Tally sample) {
    return sample.getAnswered() + sample.getSilent() >= FAIR_SAMPLE
        && sample.getSilent() > 2 * sample.getAnswered()
        && overlay.loop().now() - pactCalledAt < HOPELESS_GAP_MILLIS;
  }

  private Tally sampleOwnCell(Cells cells) {
    List<Member> mates = cells.members(cells.cellOf(ownId()));
    int linked =
        (int) mates.stream().map(Member::site).filter(overlay.liveness()::isLinked).count();
    return Tally.newBuilder()
        .setAnswered(linked)
        .setSilent(mates.size() - linked)
        .setDigest(gossip.digest())
        .build();
  }

  private void delegate(Waiter<Attendance> waiter) {
    Cell cell = new Cell(waiter.summons().getCellBits(), waiter.summons().getCell());
    // A convener that knows few members would have this peer dial much of the pact.
    int fewestBits = Math.max(1, Cells.of(overlay.roster()).bits() - 1);
    if (cell.bits() < fewestBits
        || cell.bits() > Cells.MOST_BITS
        || cell.number() != new Cells(overlay.roster(), cell.bits()).cellOf(ownId())) {
      waiter.responder().reply(Attendance.newBuilder().setDigest(gossip.digest()).build());
      return;
    }
    delegated
        .computeIfAbsent(
            cell, _ -> new SharedRounds<>((waiters, end) -> callCell(cell, waiters, end)))
        .join(waiter);
  }

  private void callCell(Cell cell, List<Waiter<Attendance>> waiters, Runnable finished) {
    Summons summons = summonsFor(waiters);
    List<Gathering.Party> parties = new ArrayList<>();
    for (Member member : new Cells(overlay.roster(), cell.bits()).members(cell.number())) {
      parties.add(new Candidates(List.of(member).iterator(), summons));
    }
    Consumer<Attendance> report =
        attendance -> {
          waiters.forEach(waiter -> waiter.responder().reply(attendance));
          if (parties.size() < FAIR_SAMPLE || summons.getRecordsCount() == 0) {
            finished.run();
          } else {
            overlay.loop().schedule(CELL_REST_MILLIS, finished);
          }
        };
    new Gathering(overlay, gossip, CALL_MEMBER, this::noteOverdue, report)
        .start(parties, CELL_PATIENCE);
  }

  private void attend(Waiter<Attendance> waiter) {
    Consumer<Boolean> reply =
        stored -> {
          Attendance.Builder attendance = Attendance.newBuilder().setDigest(gossip.digest());
          if (stored && established.getAsBoolean()) {
            attendance.addEstablished(ownId());
          } else if (stored) {
            attendance.addNewcomers(ownId());
          }
          waiter.responder().reply(attendance.build());
        };
    if (waiter.summons().getRecordsCount() == 0) {
      reply.accept(true);
    } else {
      files.flush(reply);
    }
  }

  /** Carries this peer's newest records of every site that any of the waiters named. */
  private <R> Summons summonsFor(List<Waiter<R>> waiters) {
    Roster roster = overlay.roster();
    return Summons.newBuilder()
        .setDigest(gossip.digest())
        .addAllRecords(
            waiters.stream()
                .flatMap(waiter -> waiter.summons().getRecordsList().stream())
                .map(SiteRecords::getSite)
                .distinct()
                .flatMap(site -> roster.recordsOf(site).stream())
                .toList())
        .build();
  }

  private boolean seemsAlive(String site) {
    return !overlay.liveness().suspects(site);
  }

  private void noteOverdue(String site) {
    overdueAt.put(site, overlay.loop().now());
  }

  private boolean wasOverdue(String site) {
    Long at = overdueAt.get(site);
    return at != null && overlay.loop().now() - at < PASSED_OVER_MILLIS;
  }

  private long ownId() {
    return Member.idOf(overlay.self());
  }
}
