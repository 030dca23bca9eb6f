package org.muster.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.Computed;
import org.muster.protocol.dataflow.Engine;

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
  public long backlogMillis() {
    return engine.backlogMillis();
  }
}
