package org.muster.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.muster.dataflow.Computed;
import org.muster.dataflow.Engine;
import org.muster.query.Bundle;
import org.muster.query.Contribution;
import org.muster.query.Layout;
import org.muster.query.MissingSite;
import org.muster.query.Query;
import org.muster.runtime.Cancellable;
import org.muster.runtime.Loop;

/**
 * Keeps a site's own rows out of answers while its disk or its roster is in doubt. The peer can
 * still compute on the rows of others.
 */
record GatedEngine(Loop loop, Engine engine, BooleanSupplier mayBeCounted) implements Engine {
  private static final Contribution RECOVERING =
      Contribution.newBuilder().setAbsent(MissingSite.Reason.RECOVERING).build();

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    return mayBeCounted.getAsBoolean()
        ? engine.contribute(query, done)
        : loop.schedule(0, () -> done.accept(RECOVERING));
  }

  @Override
  public Cancellable merge(Query query, List<Bundle> bundles, Consumer<Computed<Bundle>> done) {
    return engine.merge(query, bundles, done);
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
      List<Bundle> slices,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    return engine.reduce(query, stage, slices, layout, done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> slices, Consumer<Computed<ByteString>> done) {
    return engine.finish(query, slices, done);
  }

  @Override
  public Cancellable count(Query query, Bundle contribution, Consumer<Computed<Bundle>> done) {
    return engine.count(query, contribution, done);
  }

  @Override
  public Cancellable sift(
      Query query, Bundle contribution, ByteString filter, Consumer<Computed<Bundle>> done) {
    return engine.sift(query, contribution, filter, done);
  }

  @Override
  public long backlogMillis() {
    return engine.backlogMillis();
  }
}
