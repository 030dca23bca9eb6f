package org.muster.lab.testpact;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;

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
  public Cancellable haveSameRows(
      Query query, List<Bundle> blocks, List<Bundle> others, Consumer<Computed<Boolean>> done) {
    return engine.haveSameRows(query, blocks, others, done);
  }

  @Override
  public PlanVersion planVersion() {
    return engine.planVersion();
  }
}
