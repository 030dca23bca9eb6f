package org.muster.protocol.dataflow.root;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Outcome;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.context.Context;
import org.muster.protocol.dataflow.context.Counters.Counter;
import org.muster.protocol.dataflow.rules.Choice;
import org.muster.protocol.dataflow.rules.Sealed;
import org.muster.protocol.dataflow.rules.Timetable;
import org.muster.protocol.dataflow.seams.Archive;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.RunRequest;
import org.muster.protocol.dataflow.wire.SignedQuery;
import org.muster.protocol.overlay.Cells;

/**
 * One attempt at a query: has every cell sealed, chooses the manifest, and runs a round over it.
 *
 * <p>When a round loses a custodian, that one cell is collected again and another round begins.
 */
final class Root implements CellSeat.Listener, Rounds.Listener, Cancellable {
  static final Outcome RESIGNATION =
      Outcome.newBuilder().setRefusal(Outcome.Refusal.newBuilder().setResigned(true)).build();

  /** How often the ceilings are looked at, and cells without a custodian tried again. */
  private static final long REVIEW_GAP_MILLIS = 250;

  /**
   * When a cut heals, links come back one by one, each at its next retry. A query that had too few
   * sites waits this long for the rest, or it would answer with just enough of them.
   */
  private static final long HEALING_MILLIS = 5_000;

  /** When this share of the other cells has gone silent, the fault is more likely here. */
  private static final double CUT_OFF_SHARE = 0.75;

  /**
   * If most cells take longer than this to seal, the pact is busy. Rounds that start ahead, and
   * deputies, would then spend frames that it cannot spare.
   */
  private static final long PROMPT_MILLIS = 2_500;

  private static final long BUSY_MILLIS = 2_000;
  private static final int LEAST_HEDGES = 4;
  private static final long SLOW_STORING_MILLIS = 1_000;

  private final Context context;
  private final Archive archive;
  private final Query query;
  private final SignedQuery signed;
  private final Timetable timetable;
  private final Consumer<Outcome> done;
  private final long attempt;
  private final List<Long> rosterSummary;
  private final int home;
  private final long startedAt;
  private final boolean mayResign;
  private final List<CellSeat> seats = new ArrayList<>();
  private final Rounds rounds;
  private final Scope computing = new Scope();
  private final Scope scope = new Scope();
  private @Nullable Choice answered;
  private boolean prompt;
  private boolean hadLaggards;
  private long healingUntil = Long.MIN_VALUE;

  Root(Context context, Archive archive, Query query, RunRequest request, Consumer<Outcome> done) {
    this.context = context;
    this.archive = archive;
    this.query = query;
    this.signed = request.getQuery();
    this.timetable =
        Timetable.of(context.loop().now(), request.getRemainingMillis(), query.getCellBits());
    this.startedAt = context.loop().now();
    this.done = done;
    this.mayResign = request.getMayResign();
    this.attempt = context.loop().random().nextLong();
    Cells cells = new Cells(context.overlay().roster(), query.getCellBits());
    this.rosterSummary = cells.roster().summary();
    this.home = cells.cellOf(context.overlay().self());
    this.rounds = new Rounds(context, query, attempt, seats, this);
  }

  void start() {
    context.counters().add(Counter.QUERIES_ROOTED, 1);
    scope.add(computing);
    computing.add(rounds);
    scope.add(
        context.loop().schedule(timetable.replyBy() - context.loop().now(), this::runOutOfTime));
    for (int cell = 0; cell < cells().count(); cell++) {
      seats.add(new CellSeat(context, query, cell, this::collectRequest, this));
    }
    seats.forEach(computing::add);
    seats.get(home).fillWithSelf();
    doubtLaggards((timetable.sealBy() - startedAt) / 2, _ -> true);
    review();
  }

  Progress progress() {
    return (answered == null ? choice() : answered).progress();
  }

  void promised(String custodian, Promise promise) {
    seats.get(cells().cellOf(custodian)).promise(custodian, promise);
    changed();
  }

  @Override
  public void cancel() {
    scope.cancel();
  }

  @Override
  public void changed() {
    long now = context.loop().now();
    if (computing.isCancelled() || rounds.review(now < timetable.chooseBy())) {
      return;
    }
    if (mayResign && isCutOff(seats.stream().filter(CellSeat::hasMetSilence).count())) {
      resign();
      return;
    }
    prompt = prompt || (now < startedAt + PROMPT_MILLIS && isNearlyCollected());
    boolean awaited = seats.stream().anyMatch(CellSeat::isAwaited);
    if (awaited && now < timetable.chooseBy()) {
      if (prompt
          && now >= healingUntil
          && isNearlyCollected()
          && seats.stream().noneMatch(CellSeat::isLookedAtAgain)) {
        rounds.startAhead(filledSeats());
      }
      return;
    }
    Choice choice = choice();
    Optional<String> objection = choice.objection(query.getTerms());
    if (objection.isPresent()) {
      healingUntil = Math.min(now + HEALING_MILLIS, timetable.chooseBy());
    }
    if (objection.isEmpty() && !choice.seals().isEmpty()) {
      if (now >= healingUntil || choice.isWidestPossible()) {
        rounds.start(choice, prompt);
      }
    } else if (objection.isPresent()
        && (now >= timetable.coverBy() || choice.isHopeless(query.getTerms()))) {
      finish(choice.refusal(objection.get()));
    }
  }

  /** When many are overdue the pact is busy, and collecting their cells twice would not help. */
  @Override
  public boolean mayHedge() {
    long hedged = seats.stream().filter(seat -> seat.liveCustodians() > 1).count();
    return !isBusy() && hedged < Math.max(LEAST_HEDGES, seats.size() / 10);
  }

  @Override
  public void failed(String message) {
    finish(Outcome.newBuilder().setFailure(message).build());
  }

  @Override
  public Choice choose(List<Sealed> offered) {
    return Choice.of(
        cells(), offered, cell -> seats.get(cell).isFilled() && seats.get(cell).sealed().isEmpty());
  }

  @Override
  public void answered(Choice choice, ByteString rows) {
    answered = choice;
    computing.cancel();
    if (mayResign) {
      scope.add(
          context
              .loop()
              .schedule(SLOW_STORING_MILLIS, () -> watchWhileStoring(choice, new HashSet<>())));
    }
    scope.add(
        archive.store(
            query,
            context.attestations().attested(query, choice, rows),
            rows,
            answer -> finish(Outcome.newBuilder().setAnswer(answer).build())));
  }

  private void review() {
    computing.add(context.loop().schedule(REVIEW_GAP_MILLIS, this::review));
    seats.forEach(CellSeat::fill);
    if (isBusy()) {
      seats.forEach(CellSeat::releaseNeedlessStandIns);
    }
    if (!hadLaggards && !laggards().isEmpty()) {
      hadLaggards = true;
      long taken = context.loop().now() - startedAt;
      // Many rows take their time, and their sites must not send them twice so soon.
      doubtLaggards(Math.max(PROMPT_MILLIS - taken, 2 * taken), seat -> !seat.awaitsManyRows());
    }
    changed();
  }

  /** A custodian that is mute, or whose engine hangs, would take its whole cell with it. */
  private void doubtLaggards(long afterMillis, Predicate<CellSeat> doubted) {
    computing.add(
        context
            .loop()
            .schedule(
                afterMillis,
                () -> laggards().stream().filter(doubted).forEach(CellSeat::addUnderstudy)));
  }

  /** The awaited cells. If there are many, the pact is only busy, and must not be given more. */
  private List<CellSeat> laggards() {
    List<CellSeat> awaited = seats.stream().filter(CellSeat::isAwaited).toList();
    return awaited.size() <= Math.max(1, seats.size() / 16) ? awaited : List.of();
  }

  /** Whether many cells are slow, so that what they wait for is most likely their sites' queues. */
  private boolean isBusy() {
    return context.loop().now() >= startedAt + BUSY_MILLIS
        && 4 * seats.stream().filter(CellSeat::isAwaited).count() > Math.max(4, seats.size());
  }

  private CollectRequest.Builder collectRequest() {
    return CollectRequest.newBuilder()
        .setAttempt(attempt)
        .setQuery(signed)
        .setSealWithinMillis(timetable.sealBy() - context.loop().now())
        .addAllRosterSummary(rosterSummary);
  }

  private Cells cells() {
    return new Cells(context.overlay().roster(), query.getCellBits());
  }

  /** The root's own cell comes first, so that partition 0, and with it the answer, ends up here. */
  private List<CellSeat> filledSeats() {
    List<CellSeat> all = new ArrayList<>();
    for (int step = 0; step < seats.size(); step++) {
      all.add(seats.get((home + step) % seats.size()));
    }
    return all.stream().filter(CellSeat::isFilled).toList();
  }

  private List<Sealed> offered() {
    return filledSeats().stream().flatMap(seat -> seat.sealed().stream()).toList();
  }

  private Choice choice() {
    return choose(offered());
  }

  /** Making a manifest takes as long as the roster is, so it is not tried for every seal. */
  private boolean isNearlyCollected() {
    List<Sealed> offered = offered();
    int covered = offered.stream().mapToInt(held -> held.seal().getCoveredCount()).sum();
    return covered >= query.getTerms().getMinCoverage() * cells().roster().members().size();
  }

  private boolean isCutOff(long silentCells) {
    return silentCells > 2 && silentCells >= CUT_OFF_SHARE * (seats.size() - 1);
  }

  private void resign() {
    finish(RESIGNATION);
  }

  /**
   * The custodians have been let go, so nothing else would show a cut that holds up the storing.
   */
  private void watchWhileStoring(Choice choice, Set<String> silent) {
    var liveness = context.overlay().liveness();
    for (Sealed held : choice.seals()) {
      liveness.check(held.custodian(), SLOW_STORING_MILLIS);
      if (liveness.suspects(held.custodian())) {
        silent.add(held.custodian());
      }
    }
    if (isCutOff(silent.size())) {
      resign();
    } else {
      scope.add(
          context.loop().schedule(REVIEW_GAP_MILLIS, () -> watchWhileStoring(choice, silent)));
    }
  }

  private void runOutOfTime() {
    if (answered != null) {
      finish(answered.refusal("The answer could not be stored safely by the deadline."));
      return;
    }
    Choice choice = choice();
    finish(
        choice.refusal(
            choice
                .objection(query.getTerms())
                .orElse("The query could not be finished by the deadline.")));
  }

  private void finish(Outcome outcome) {
    scope.cancel();
    done.accept(outcome);
  }
}
