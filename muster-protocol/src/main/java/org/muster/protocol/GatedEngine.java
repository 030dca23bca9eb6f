package org.muster.protocol;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.engine.ContributionFilter;
import org.muster.protocol.dataflow.engine.Engine;

/**
 * Keeps a site's own rows out of answers while its disk or its roster is in doubt. The peer can
 * still compute on the rows of others.
 */
final class GatedEngine extends ContributionFilter {
  private static final Contribution RECOVERING =
      Contribution.newBuilder().setAbsent(MissingSite.Reason.RECOVERING).build();

  private final Loop loop;
  private final BooleanSupplier mayBeCounted;

  GatedEngine(Loop loop, Engine engine, BooleanSupplier mayBeCounted) {
    super(engine);
    this.loop = loop;
    this.mayBeCounted = mayBeCounted;
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    return mayBeCounted.getAsBoolean()
        ? engine.contribute(query, done)
        : loop.schedule(0, () -> done.accept(RECOVERING));
  }
}
