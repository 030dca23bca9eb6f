package org.muster.protocol.dataflow.engine;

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

/** An engine that has its own say over this site's contributions, and passes on all other work. */
public abstract class ContributionFilter implements Engine {
  protected final Engine engine;

  protected ContributionFilter(Engine engine) {
    this.engine = engine;
  }

  @Override
  public void release(
      Query query, Contribution.Rows rows, String recipient, Consumer<Boolean> done) {
    engine.release(query, rows, recipient, done);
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
}
