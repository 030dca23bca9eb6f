package org.muster.protocol.query.reducer;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Layout;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Exhibits;
import org.muster.protocol.query.role.HeldRoles;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.role.SharedStages;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.query.wire.ReduceReport;
import org.muster.protocol.query.wire.ReduceRequest;
import org.muster.protocol.query.wire.Round;
import org.muster.protocol.query.wire.Topology;
import org.muster.protocol.scheduling.Patience;

/**
 * The reducer of one partition. Blocks are pushed to it from the moment that it exists, and it
 * keeps each seal's apart, since only the root's {@link Round} says which of them count.
 */
public final class Reducer implements BlockStore.Listener {
  /** How many rounds run at once. An older round is left running, since it may finish first. */
  private static final int MOST_ROUNDS = 3;

  private final Context context;
  private final Job job;
  private final SessionResponder<ReduceRequest, ReduceReport> root;
  private final Layout layout;
  private final int partition;
  private final BlockStore store;
  private final Exhibits exhibits;
  private final SharedStages<PartitionRun.Stage, PartitionRun.Result> shared = new SharedStages<>();
  private final List<PartitionRun> runs = new ArrayList<>();
  private @Nullable PartitionRun withLargeRows;
  private long tellAwaitedAt;
  private ReduceReport lastReport = ReduceReport.getDefaultInstance();

  private Reducer(
      Context context,
      Query query,
      ReduceRequest request,
      SessionResponder<ReduceRequest, ReduceReport> root) {
    this.context = context;
    this.root = root;
    this.job = new Job(context, query, this::review, ending -> root.reply(ended(ending)));
    this.layout = request.getLayout();
    this.partition = request.getPartition();
    this.store = job.own(context.transfers().open(root.caller(), request.getStore(), query, this));
    this.exhibits = new Exhibits(job, root.caller(), store);
    job.gatherEventsWhile(() -> runs.stream().allMatch(PartitionRun::lacksFirstBlocks));
  }

  /** Takes up the role that a root offers, or tells the root why not. */
  public static void take(
      Context context,
      HeldRoles held,
      ReduceRequest request,
      SessionResponder<ReduceRequest, ReduceReport> root) {
    Optional<Query> query =
        held.admit(request.getQuery(), request.getAppointment(), root, Reducer::ended);
    if (query.isEmpty()) {
      return;
    }
    int partitions = request.getLayout().getPartitions();
    if (request.getPartition() < 0
        || request.getPartition() >= partitions
        || partitions > Topology.MOST_PARTITIONS) {
      root.reply(ended(HeldRoles.UNABLE));
      return;
    }
    Query placed = Precedence.assign(query.get(), request.getPrecedence());
    Reducer reducer = new Reducer(context, placed, request, root);
    root.onUpdate(reducer::instructed);
    reducer.instructed(request);
    held.start(reducer.job, root, request.getSpentMillis());
  }

  /** Takes blocks from any member, because they arrive before the round that says whose count. */
  @Override
  public boolean accepts(String sender) {
    return true;
  }

  @Override
  public void changed() {
    job.reviewSoon();
  }

  @Override
  public void failed(String message) {
    job.resign(message);
  }

  private void instructed(ReduceRequest request) {
    exhibits.showTo(request.getCheckersList());
    Round round = request.getRound();
    if (round.getReducersCount() == layout.getPartitions()
        && (runs.isEmpty() || round.getNumber() > runs.getLast().number())) {
      context.counters().add(Counter.PARTITIONS_REDUCED, 1);
      tellAwaitedAt = job.now() + Patience.leastLagMillis(job.query());
      runs.add(
          new PartitionRun(
              job,
              root.caller(),
              store,
              shared,
              exhibits,
              layout,
              partition,
              round,
              this::mayHoldLargeRows));
      if (runs.size() > MOST_ROUNDS) {
        runs.removeFirst().cancel();
      }
      job.reviewSoon();
    }
  }

  /** The newest round that has large rows keeps them, so that a report always fits in a frame. */
  private boolean mayHoldLargeRows(PartitionRun run) {
    if (withLargeRows != null && withLargeRows.number() > run.number()) {
      return false;
    }
    if (withLargeRows != null && withLargeRows.number() < run.number()) {
      withLargeRows.cancel();
    }
    withLargeRows = run;
    return true;
  }

  private void review() {
    runs.forEach(PartitionRun::advance);
    exhibits.advance(store::names);
    // Blocks are not acknowledged, so only this peer can tell the root that some have not come.
    List<String> awaited = List.of();
    if (!runs.isEmpty() && job.hasReached(tellAwaitedAt)) {
      awaited = runs.getLast().awaited();
      tellAwaitedAt = job.now() + Patience.leastLagMillis(job.query());
      job.reviewAt(tellAwaitedAt);
    }
    if (awaited.isEmpty() && runs.stream().allMatch(run -> run.steps().isEmpty())) {
      return;
    }
    ReduceReport.Builder report =
        ReduceReport.newBuilder()
            .setRound(runs.getLast().number())
            .setProgress(runs.getLast().progress());
    for (PartitionRun run : runs) {
      report.addAllSteps(run.steps());
      run.rows().ifPresent(rows -> report.putRows(run.number(), rows));
    }
    if (!awaited.isEmpty() || !report.build().equals(lastReport)) {
      lastReport = report.build();
      root.report(report.addAllAwaited(awaited).build());
    }
  }

  private static ReduceReport ended(Ending ending) {
    return ReduceReport.newBuilder().setEnding(ending).build();
  }
}
