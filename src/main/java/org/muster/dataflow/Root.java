package org.muster.dataflow;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.dataflow.CellSeat.Sealed;
import org.muster.dataflow.Counters.Counter;
import org.muster.dataflow.wire.CollectRequest;
import org.muster.dataflow.wire.Pass;
import org.muster.dataflow.wire.ReduceRequest;
import org.muster.dataflow.wire.Round;
import org.muster.dataflow.wire.RunRequest;
import org.muster.dataflow.wire.SignedQuery;
import org.muster.overlay.Cells;
import org.muster.query.Bundle;
import org.muster.query.Layout;
import org.muster.query.Manifest;
import org.muster.query.Outcome;
import org.muster.query.Progress;
import org.muster.query.Query;
import org.muster.runtime.Cancellable;
import org.muster.runtime.Scope;

/**
 * One attempt at a query: has every cell sealed, chooses the manifest, and runs a round over it.
 *
 * <p>When a round loses a custodian, that one cell is collected again and another round begins.
 * Earlier rounds are left running. Each is exact over its own manifest, so the first to finish
 * wins, and a false suspicion costs no time.
 */
final class Root implements CellSeat.Listener, Cancellable {
  /** How often the ceilings are looked at, and cells without a custodian tried again. */
  private static final long REVIEW_GAP_MILLIS = 250;

  /**
   * When a cut heals, links come back one by one, each at its next retry. A query that had too few
   * sites waits this long for the rest, or it would answer with just enough of them.
   */
  private static final long HEALING_MILLIS = 5_000;

  /** When this share of the other cells has gone silent, the fault is more likely here. */
  private static final double CUT_OFF_SHARE = 0.75;

  /** A round, and the seals whose custodians it cannot finish without. */
  private record Started(Layout layout, List<Sealed> needed) {}

  private final Context context;
  private final Archive archive;
  private final Query query;
  private final SignedQuery signed;
  private final Timetable timetable;
  private final Consumer<Outcome> done;
  private final long attempt;
  private final List<Long> rosterSummary;
  private final int home;
  private final boolean mayResign;
  private final List<CellSeat> seats = new ArrayList<>();
  private final List<Started> rounds = new ArrayList<>();
  private final Scope computing = new Scope();
  private final Scope scope = new Scope();
  private final RunRequest run;
  private final Pass pass;
  private final long deadline;

  /** In a second pass, what the first made of each cell. */
  private final Map<Integer, Manifest.Builder> firstPass = new HashMap<>();

  private @Nullable Root second;
  private @Nullable Choice answered;
  private long healingUntil = Long.MIN_VALUE;

  Root(Context context, Archive archive, Query query, RunRequest request, Consumer<Outcome> done) {
    this(context, archive, query, request, Passes.first(query), done);
  }

  private Root(
      Context context,
      Archive archive,
      Query query,
      RunRequest request,
      Pass pass,
      Consumer<Outcome> done) {
    long remaining = Math.clamp(request.getRemainingMillis(), 0, Timetable.LONGEST_MILLIS);
    long leftForSecond = pass.getCounting() ? Math.min(remaining * 15 / 100, 3_000) : 0;
    this.run = request;
    this.pass = pass;
    this.deadline = context.loop().now() + remaining;
    this.context = context;
    this.archive = archive;
    this.query = query;
    this.signed = request.getQuery();
    this.timetable = Timetable.of(context.loop().now(), remaining - leftForSecond);
    this.done = done;
    this.mayResign = request.getMayResign();
    this.attempt = context.loop().random().nextLong();
    Cells cells = new Cells(context.overlay().roster(), query.getCellBits());
    this.rosterSummary = cells.roster().summary();
    this.home = cells.cellOf(context.overlay().self());
  }

  void start() {
    context.counters().add(Counter.QUERIES_ROOTED, Passes.isSecond(pass) ? 0 : 1);
    scope.add(computing);
    scope.add(
        context.loop().schedule(timetable.replyBy() - context.loop().now(), this::runOutOfTime));
    for (int cell = 0; cell < cells().count(); cell++) {
      int number = cell;
      seats.add(new CellSeat(context, query, cell, () -> collectRequest(number), this));
    }
    seats.forEach(computing::add);
    seats.get(home).fillWithSelf();
    review();
  }

  Progress progress() {
    if (second != null) {
      return second.progress();
    }
    return (answered == null ? choice() : answered).progress();
  }

  @Override
  public void cancel() {
    scope.cancel();
    if (second != null) {
      second.cancel();
    }
  }

  @Override
  public void changed() {
    if (computing.isCancelled() || rounds.stream().anyMatch(this::canFinish)) {
      return;
    }
    if (mayResign && isCutOff()) {
      var resignation = Outcome.Refusal.newBuilder().setResigned(true);
      finish(Outcome.newBuilder().setRefusal(resignation).build());
      return;
    }
    long now = context.loop().now();
    boolean awaited = seats.stream().anyMatch(seat -> seat.isFilled() && seat.sealed().isEmpty());
    if (awaited && now < timetable.chooseBy()) {
      return;
    }
    Choice choice = choice();
    Optional<String> objection = choice.objection(query.getTerms());
    if (objection.isPresent()) {
      healingUntil = Math.min(now + HEALING_MILLIS, timetable.chooseBy());
    }
    if (objection.isEmpty() && !choice.seals().isEmpty()) {
      if (now >= healingUntil || choice.manifest().getMissingCount() == 0) {
        startRound(choice);
      }
    } else if (objection.isPresent()
        && (now >= timetable.coverBy() || choice.isHopeless(query.getTerms()))) {
      finish(choice.refusal(objection.get()));
    }
  }

  @Override
  public void failed(String message) {
    finish(Outcome.newBuilder().setFailure(message).build());
  }

  private void review() {
    computing.add(context.loop().schedule(REVIEW_GAP_MILLIS, this::review));
    seats.forEach(CellSeat::fill);
    changed();
  }

  private CollectRequest.Builder collectRequest(int cell) {
    Manifest.Builder first = firstPass.getOrDefault(cell, Manifest.newBuilder());
    return CollectRequest.newBuilder()
        .setPass(pass)
        .addAllCounted(first.getCoveredList())
        .addAllUncounted(first.getMissingList())
        .setAttempt(attempt)
        .setQuery(signed)
        .setSealWithinMillis(timetable.sealBy() - context.loop().now())
        .addAllRosterSummary(rosterSummary);
  }

  private Cells cells() {
    return new Cells(context.overlay().roster(), query.getCellBits());
  }

  /** The root's own cell comes first, so that partition 0, and with it the answer, ends up here. */
  private Choice choice() {
    List<Sealed> offered = new ArrayList<>();
    for (int step = 0; step < seats.size(); step++) {
      seats.get((home + step) % seats.size()).sealed().ifPresent(offered::add);
    }
    return Choice.of(
        cells(), offered, cell -> seats.get(cell).isFilled() && seats.get(cell).sealed().isEmpty());
  }

  private boolean isCutOff() {
    long silent = seats.stream().filter(CellSeat::hasMetSilence).count();
    return silent > 2 && silent >= CUT_OFF_SHARE * (seats.size() - 1);
  }

  private boolean canFinish(Started round) {
    return round.needed().stream().allMatch(held -> seats.get(held.cell()).stillHolds(held));
  }

  private void startRound(Choice choice) {
    List<Sealed> seals = choice.seals();
    List<Bundle> bundles = seals.stream().map(held -> held.seal().getBundle()).toList();
    Layout layout = layoutFor(bundles);
    var round = Round.newBuilder().setNumber(rounds.size()).setLayout(layout);
    seals.forEach(held -> round.addSources(held.source()));
    var request = ReduceRequest.newBuilder().setAttempt(attempt).setRound(round);
    boolean rowsAreHere =
        layout.getPartitions() == 1 && seals.stream().allMatch(held -> held.seal().getWhole());
    if (rowsAreHere) {
      request.addAllSlices(bundles);
    }
    Started started = new Started(layout, rowsAreHere ? seals.subList(0, 1) : seals);
    rounds.add(started);
    context.counters().add(Counter.ROUNDS, 1);
    context.counters().add(Counter.ROUND_PARTITIONS, layout.getPartitions());
    for (int partition = 0; partition < layout.getPartitions(); partition++) {
      Sealed reducer = seals.get(partition);
      computing.add(
          context
              .calls()
              .call(
                  reducer.custodian(),
                  Procedures.REDUCE,
                  request.setPartition(partition).build(),
                  query.getIssuedAtMillis(),
                  reply -> {
                    if (reply.hasRows() && pass.getCounting()) {
                      startSecondPass(choice, reply.getRows());
                    } else if (reply.hasRows()) {
                      store(choice, Analysis.rows(query.getPlan(), choice, reply));
                    } else {
                      mend(started, reducer, reply.getSilentSourcesList());
                    }
                  }));
    }
  }

  /** With the layout unchanged, reducers already have the slices of the seals that survived. */
  private Layout layoutFor(List<Bundle> bundles) {
    return !rounds.isEmpty() && rounds.getLast().layout().getPartitions() <= bundles.size()
        ? rounds.getLast().layout()
        : Layouts.choose(Passes.queryFor(query, pass).getPlan(), bundles);
  }

  /**
   * A reducer cannot reach custodians that the root can, so one end has to go. If it misses
   * several, it is the one that is cut off.
   */
  private void mend(Started round, Sealed reducer, List<String> silentSources) {
    List<Sealed> silent =
        round.needed().stream().filter(held -> silentSources.contains(held.custodian())).toList();
    if (!silent.isEmpty() && canFinish(round)) {
      Sealed culprit =
          silent.size() > 1 || silent.getFirst().cell() == home ? reducer : silent.getFirst();
      seats.get(culprit.cell()).dismiss(culprit.custodian());
    }
  }

  private void startSecondPass(Choice counted, ByteString filter) {
    scope.cancel();
    RunRequest rest = run.toBuilder().setRemainingMillis(deadline - context.loop().now()).build();
    Root next = new Root(context, archive, query, rest, Passes.second(filter), done);
    for (Sealed held : counted.seals()) {
      next.firstPass.put(
          held.cell(),
          Manifest.newBuilder()
              .addAllCovered(held.seal().getCoveredList())
              .addAllMissing(held.seal().getMissingList()));
    }
    second = next;
    next.start();
  }

  private void store(Choice choice, ByteString rows) {
    answered = choice;
    computing.cancel();
    scope.add(
        archive.store(
            query,
            context.attestations().attested(query, choice, rows),
            rows,
            answer -> finish(Outcome.newBuilder().setAnswer(answer).build())));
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
