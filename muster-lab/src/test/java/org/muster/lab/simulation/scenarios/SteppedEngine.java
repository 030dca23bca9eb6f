package org.muster.lab.simulation.scenarios;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.EngineLoad;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.query.TypedBatch;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.engine.LocalEngine;

/**
 * Puts a real engine on a simulated loop. Each step is computed at once while simulated time stands
 * still, and its result is handed over after a delay that is drawn from the seed.
 */
record SteppedEngine(LocalEngine real, Loop loop) implements Engine, BatchCodec, EngineLoad {
  private static final int LONGEST_STEP_MILLIS = 200;

  @Override
  public PlanVersion planVersion() {
    return real.planVersion();
  }

  @Override
  public Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
    return step(result -> real.contribute(query, leastSequence, attempts, result), done);
  }

  @Override
  public Cancellable merge(
      Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {
    return step(result -> real.merge(query, submissions, result), done);
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    return step(result -> real.split(query, merged, layout, result), done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    return step(result -> real.reduce(query, stage, blocks, layout, result), done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    return step(result -> real.finish(query, blocks, result), done);
  }

  @Override
  public Cancellable haveSameRows(
      Query query, List<Bundle> blocks, List<Bundle> others, Consumer<Computed<Boolean>> done) {
    return step(result -> real.haveSameRows(query, blocks, others, result), done);
  }

  @Override
  public Cancellable spill(Query query, Bundle rows, Consumer<Computed<Bundle>> done) {
    return step(result -> real.spill(query, rows, result), done);
  }

  @Override
  public Cancellable encodeDeltas(
      List<TypedBatch> batches, Consumer<Computed<List<TypedBatch>>> done) {
    return step(result -> real.encodeDeltas(batches, result), done);
  }

  @Override
  public Cancellable decodeDeltas(List<TypedBatch> batches, Consumer<Computed<List<Batch>>> done) {
    return step(result -> real.decodeDeltas(batches, result), done);
  }

  @Override
  public Cancellable probe(Runnable done) {
    return step(result -> real.probe(() -> result.accept(true)), _ -> done.run());
  }

  @Override
  public long backlogMillis() {
    return 0;
  }

  private <T> Cancellable step(Consumer<Consumer<T>> work, Consumer<T> done) {
    CompletableFuture<T> computed = new CompletableFuture<>();
    work.accept(computed::complete);
    T result = computed.orTimeout(1, TimeUnit.MINUTES).join();
    return loop.schedule(loop.random().nextInt(LONGEST_STEP_MILLIS), () -> done.accept(result));
  }
}
