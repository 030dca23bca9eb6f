package org.muster.engine;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.EngineLoad;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Layout;
import org.muster.core.query.LookUps;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.query.TypedBatch;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.physical.PlanCounts;
import org.muster.engine.physical.QueryLists;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.deltas.DeltaDecoder;
import org.muster.engine.rows.deltas.DeltaEncoder;
import org.muster.engine.rows.packing.RowDigests;
import org.muster.engine.rules.PhysicalPlanner;
import org.muster.engine.run.Computation;
import org.muster.store.SiteStore;

/**
 * One peer's engine. It hands each step to the workers as a {@link Task}, and the step runs on the
 * in-memory engine, on DuckDB or on both.
 */
public final class LocalEngine implements Engine, BatchCodec, EngineLoad {
  /** As a place in the queue: issued before any real query. */
  private static final Query AHEAD_OF_ALL = Query.getDefaultInstance();

  private interface Step<T> {
    T compute(Computation computation) throws SQLException, IOException;
  }

  private final Loop loop;
  private final Workers workers;
  private final String site;
  private final Contributions contributions;
  private final PlanCounts planCounts = new PlanCounts();

  public LocalEngine(Loop loop, Workers workers, SiteStore store, SiteProfile profile) {
    this.loop = loop;
    this.workers = workers;
    this.site = profile.site();
    this.contributions = new Contributions(store, profile, workers.memory(), workers.scanThreads());
  }

  @Override
  public Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
    return contribute(query, leastSequence, attempts, LookUps.isLookUp(query.getPlan()), done);
  }

  /** Runs a query of the peer's own, for what that leaves in memory. */
  public void warmUpWith(Query query, Runnable done) {
    var _ = contribute(query, Long.MAX_VALUE, () -> {}, false, _ -> done.run());
  }

  /** Has the copy of a log in memory reach back to a time, as far as it has room. */
  public void load(Table log, Instant since, boolean isUrgent, Runnable done) {
    Task.Calculation<Boolean> loading = workspace -> contributions.load(log, since, workspace);
    Query issuedNow = Query.newBuilder().setIssuedAtMillis(loop.wallClock()).build();
    var _ = queue(issuedNow, isUrgent, task(loading, _ -> done.run()));
  }

  private Cancellable contribute(
      Query query,
      long leastSequence,
      Attempts attempts,
      boolean isUrgent,
      Consumer<Contribution> done) {
    Task.Calculation<Contribution> scan =
        workspace -> {
          attempts.started();
          try {
            return contributions.ofCurrent(query, leastSequence, computation(query, workspace));
          } finally {
            attempts.stopped();
          }
        };
    Computed<Contribution> ifShed =
        new Computed.Value<>(Contributions.absent(MissingSite.Reason.OVERLOADED));
    return queue(
        query,
        isUrgent,
        new Task<>(loop, site, scan, ifShed, computed -> done.accept(contributionOf(computed))));
  }

  private static Contribution contributionOf(Computed<Contribution> computed) {
    return switch (computed) {
      case Computed.Value(Contribution contribution) -> contribution;
      case Computed.QueryFault(String message, FailureCause cause) ->
          Contribution.newBuilder().setFailure(message).setProblem(cause.getProblem()).build();
      case Computed.PeerFault<Contribution> fault ->
          Contributions.absent(MissingSite.Reason.FAILED).toBuilder()
              .setLacksMemory(fault.isLackOfMemory())
              .build();
    };
  }

  /**
   * Whether a {@link #replay} that has given these rows is sure to have the bytes that were sent.
   */
  public static boolean replaysExactly(Plan plan, Bundle rows) {
    return PhysicalPlanner.plan(plan, 0)
        .hasOneResult(Lists.transform(rows.getBatchesList(), Batch::getRows));
  }

  /** Computes a contribution again, from an earlier snapshot. May be called from any thread. */
  public void replay(Query query, CoveredSite earlier, Consumer<Computed<Contribution.Rows>> done) {
    var _ =
        submitScan(
            query, computation -> contributions.ofEarlier(query, earlier, computation), done);
  }

  @Override
  public Cancellable merge(
      Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {

    List<Submission> unchecked = List.copyOf(submissions);
    return submit(query, computation -> computation.merge(unchecked), done);
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    return submit(query, computation -> computation.split(merged, layout), done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    List<Bundle> copy = List.copyOf(blocks);
    return submit(query, computation -> computation.reduce(stage, copy, layout), done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    List<Bundle> copy = List.copyOf(blocks);
    return submit(
        query,
        computation ->
            QueryException.requireAtMost(
                query.getTerms().getAnnouncedBytes(),
                computation.finish(copy, query.getTerms().getAnnouncedRows())),
        done);
  }

  /**
   * Computes the rows of a plan that has no exchanges, and so needs no other peer. It may be called
   * from any thread, and cancelling the future stops the work.
   */
  public CompletableFuture<Computed<ByteString>> computeAlone(Query query) {
    return asFuture(done -> finish(query, List.of(), done));
  }

  /**
   * Like {@link #computeAlone}, but answers any plan, from this site's own logs, as they are or
   * were.
   */
  public CompletableFuture<Computed<OwnRows>> readOwnLogs(
      Query query, Optional<CoveredSite> earlier) {
    Step<OwnRows> step =
        computation -> contributions.ofOwnLogs(query, earlier, computation, workers.spool()::spill);
    return asFuture(done -> submitScan(query, step, done));
  }

  private <T> CompletableFuture<T> asFuture(Function<Consumer<T>, Cancellable> start) {
    CompletableFuture<T> rows = new CompletableFuture<>();
    Cancellable work = start.apply(rows::complete);
    var _ = rows.whenComplete((_, _) -> loop.execute(work::cancel));
    return rows;
  }

  @Override
  public Cancellable haveSameRows(
      Query query, List<Bundle> blocks, List<Bundle> others, Consumer<Computed<Boolean>> done) {
    return queue(query, _ -> RowDigests.areEqual(query.getPlan(), blocks, others), done);
  }

  @Override
  public Cancellable spill(Query query, Bundle rows, Consumer<Computed<Bundle>> done) {
    return queue(AHEAD_OF_ALL, _ -> workers.spool().spill(rows), done);
  }

  @Override
  public PlanVersion planVersion() {
    return PlanVersion.CURRENT;
  }

  @Override
  public Cancellable encodeDeltas(
      List<TypedBatch> batches, Consumer<Computed<List<TypedBatch>>> done) {
    return queue(AHEAD_OF_ALL, _ -> DeltaEncoder.encode(batches, MOST_DELTA_BYTES), done);
  }

  @Override
  public Cancellable decodeDeltas(List<TypedBatch> batches, Consumer<Computed<List<Batch>>> done) {
    return queue(AHEAD_OF_ALL, _ -> DeltaDecoder.decode(batches), done);
  }

  @Override
  public Cancellable probe(Runnable done) {
    return queue(AHEAD_OF_ALL, _ -> true, _ -> done.run());
  }

  @Override
  public long backlogMillis() {
    return workers.backlogMillis();
  }

  @Override
  public int slowdownPercent() {
    return workers.slowdownPercent();
  }

  public PlanCounts planCounts() {
    return planCounts;
  }

  private <T> Cancellable submit(Query query, Step<T> step, Consumer<Computed<T>> done) {
    return queue(query, workspace -> step.compute(computation(query, workspace)), done);
  }

  /** For a scan that no other site waits for. */
  private <T> Cancellable submitScan(Query query, Step<T> step, Consumer<Computed<T>> done) {
    return queue(
        query, false, task(workspace -> step.compute(computation(query, workspace)), done));
  }

  private Computation computation(Query query, Workspace workspace) {
    return new Computation(
        query, new QueryLists(query, workers.lists()), workspace, workers.spool(), planCounts);
  }

  private <T> Cancellable queue(
      Query query, Task.Calculation<T> calculation, Consumer<Computed<T>> done) {
    return queue(query, true, task(calculation, done));
  }

  private <T> Task<T> task(Task.Calculation<T> calculation, Consumer<Computed<T>> done) {
    Computed<T> ifShed =
        new Computed.PeerFault<>("too much work is waiting, or its memory is full");
    return new Task<>(loop, site, calculation, ifShed, done);
  }

  private Cancellable queue(Query query, boolean isUrgent, Task<?> task) {
    Cancellable queued = workers.submit(query, isUrgent, task);
    return () -> {
      if (task.end()) {
        queued.cancel();
      }
    };
  }
}
