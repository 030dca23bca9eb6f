package org.muster.protocol.dataflow.root;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Outcome;
import org.muster.core.query.Precedence;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.Archive;
import org.muster.protocol.dataflow.manifest.Choice;
import org.muster.protocol.dataflow.manifest.Sealed;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.trust.FailureReports;
import org.muster.protocol.dataflow.wire.Appointment;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.RunRequest;
import org.muster.protocol.dataflow.wire.SignedQuery;
import org.muster.protocol.dataflow.wire.Timetable;
import org.muster.protocol.overlay.Cells;

/**
 * One attempt at a query: has every cell sealed, chooses the manifest, and runs a round over it.
 *
 * <p>When a round loses an aggregator, that one cell is collected again and another round begins.
 */
final class Root implements CellTracker.Listener, Rounds.Listener, Cancellable {
  static final Outcome RESIGNATION =
      Outcome.newBuilder().setRefusal(Outcome.Refusal.newBuilder().setResigned(true)).build();

  /** How often the ceilings are looked at, and cells without an aggregator tried again. */
  private static final long REVIEW_GAP_MILLIS = 250;

  /**
   * When a cut heals, links come back one by one, each at its next retry. A query that had too few
   * sites waits this long for the rest, or it would answer with just enough of them.
   */
  private static final long HEALING_MILLIS = 5_000;

  /** When this share of the other cells has gone silent, the fault is more likely here. */
  private static final double CUT_OFF_SHARE = 0.75;

  private final Context context;
  private final Archive archive;
  private final Query query;
  private final SignedQuery signed;
  private final Appointment appointment;
  private final FailureReports.Tally failures;
  private final Timetable timetable;
  private final Consumer<Outcome> done;
  private final long attempt;
  private final List<Long> rosterSummary;
  private final long startedAt;
  private final boolean mayResign;
  private final Map<String, Appointment> appointments = new HashMap<>();
  private final CellTrackers seats;
  private final Rounds rounds;
  private final Scope computing = new Scope();
  private final Scope scope = new Scope();
  private @Nullable Choice answered;
  private boolean prompt;
  private long healingUntil = Long.MIN_VALUE;

  Root(Context context, Archive archive, Query query, RunRequest request, Consumer<Outcome> done) {
    this.context = context;
    this.archive = archive;
    this.query = query;
    this.signed = request.getQuery();
    this.appointment = request.getAppointment();
    this.failures = context.failures().tally(query);
    this.timetable =
        Timetable.of(context.loop().now(), request.getRemainingMillis(), query.getCellBits());
    this.startedAt = context.loop().now();
    this.done = done;
    this.mayResign = request.getMayResign();
    this.attempt = context.loop().random().nextLong();
    Cells cells = new Cells(context.overlay().roster(), query.getCellBits());
    this.rosterSummary = cells.roster().summary();
    this.seats =
        new CellTrackers(context.loop(), computing, cells.cellOf(context.overlay().self()));
    this.rounds = new Rounds(context, query, attempt, seats, this);
  }

  void start() {
    context.counters().add(Counter.QUERIES_ROOTED, 1);
    scope.add(computing);
    computing.add(rounds);
    scope.add(
        context.loop().schedule(timetable.replyBy() - context.loop().now(), this::runOutOfTime));
    seats.open(
        IntStream.range(0, cells().count())
            .mapToObj(
                cell -> new CellTracker(context, query, cell, this::collectRequest, failures, this))
            .toList(),
        timetable.sealBy());
    review();
  }

  Progress progress() {
    return (answered == null ? choice() : answered).progress();
  }

  void promised(String aggregator, Promise promise) {
    seats.of(cells().cellOf(aggregator)).promise(aggregator, promise);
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
    if (mayResign && isCutOff(seats.count(CellTracker::hasMetSilence))) {
      resign();
      return;
    }
    prompt = prompt || (now < startedAt + CellTrackers.PROMPT_MILLIS && isNearlyCollected());
    if (now < timetable.chooseBy() && seats.awaitsWiderHomeSeal()) {
      return;
    }
    boolean awaited = seats.count(CellTracker::isAwaited) > 0;

    if (awaited && now < timetable.chooseBy()) {
      if (prompt
          && now >= healingUntil
          && isNearlyCollected()
          && seats.count(CellTracker::isLookedAtAgain) == 0) {
        rounds.startAhead(seats.filled());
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

  @Override
  public boolean mayHedge() {
    return seats.mayHedge();
  }

  @Override
  public void failed(String message) {
    finish(Outcome.newBuilder().setFailure(message).build());
  }

  @Override
  public Choice choose(List<Sealed> offered) {
    Cells cells = cells();
    return Choice.of(
        cells, offered, member -> seats.of(cells.cellOf(member.id())).reasonFor(member.site()));
  }

  @Override
  public void answered(Choice choice, ByteString rows) {
    answered = choice;
    computing.cancel();
    var outcome = Outcome.newBuilder().setUnlessStored(choice.refusal("").getRefusal());
    scope.add(
        archive.pack(
            query,
            context.attestations().attested(query, choice, rows),
            rows,
            answer -> finish(outcome.setAnswer(answer).build())));
  }

  private void review() {
    computing.add(context.loop().schedule(REVIEW_GAP_MILLIS, this::review));
    seats.review();
    changed();
  }

  private CollectRequest.Builder collectRequest(String aggregator) {
    return CollectRequest.newBuilder()
        .setAttempt(attempt)
        .setQuery(signed)
        .setAppointment(
            appointments.computeIfAbsent(
                aggregator, site -> context.appointments().ofAggregator(signed, appointment, site)))
        .setPrecedence(Precedence.of(query))
        .setSealWithinMillis(timetable.sealBy() - context.loop().now())
        .addAllRosterSummary(rosterSummary);
  }

  private Cells cells() {
    return new Cells(context.overlay().roster(), query.getCellBits());
  }

  private Choice choice() {
    return choose(seats.offered());
  }

  /** Making a manifest takes as long as the roster is, so it is not tried for every seal. */
  private boolean isNearlyCollected() {
    List<Sealed> offered = seats.offered();
    int covered = offered.stream().mapToInt(held -> held.seal().getCoveredCount()).sum();
    return covered >= query.getTerms().getMinCoverage() * cells().roster().members().size();
  }

  private boolean isCutOff(long silentCells) {
    return silentCells > 2 && silentCells >= CUT_OFF_SHARE * (cells().count() - 1);
  }

  private void resign() {
    finish(RESIGNATION);
  }

  private void runOutOfTime() {
    Choice choice = answered == null ? choice() : answered;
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
