package org.muster.lab.testpact;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.query.TypedBatch;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.engine.Computed;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.dataflow.engine.Merged;
import org.muster.protocol.dataflow.engine.Submission;

/** Passes all work on to another engine. A test overrides the part that it wants to change. */
public abstract class ForwardingEngine implements Engine {
  protected final Engine engine;

  protected ForwardingEngine(Engine engine) {
    this.engine = engine;
  }

  @Override
  public Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
    return engine.contribute(query, leastSequence, attempts, done);
  }

  @Override
  public Cancellable merge(
      Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {

    return engine.merge(query, submissions, done);
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    return engine.split(query, merged, layout, done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    return engine.reduce(query, stage, blocks, layout, done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    return engine.finish(query, blocks, done);
  }

  @Override
  public Cancellable spill(Query query, Bundle rows, Consumer<Computed<Bundle>> done) {
    return engine.spill(query, rows, done);
  }

  @Override
  public PlanVersion planVersion() {
    return engine.planVersion();
  }

  @Override
  public Cancellable encodeDeltas(
      List<TypedBatch> batches, Consumer<Computed<List<TypedBatch>>> done) {
    return engine.encodeDeltas(batches, done);
  }

  @Override
  public Cancellable decodeDeltas(List<TypedBatch> batches, Consumer<Computed<List<Batch>>> done) {
    return engine.decodeDeltas(batches, done);
  }

  @Override
  public long backlogMillis() {
    return engine.backlogMillis();
  }

  @Override
  public long processorWaitMillis() {
    return engine.processorWaitMillis();
  }

  @Override
  public int idlePercent() {
    return engine.idlePercent();
  }

  @Override
  public int slowdownPercent() {
    return engine.slowdownPercent();
  }
}
