package org.muster.lab.testpact;

import java.util.function.Consumer;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.engine.ContributionFilter;
import org.muster.protocol.dataflow.engine.Engine;

/**
 * Makes a peer of a test pact act as the previous release. It has that release's plan version but
 * still computes what this build computes, so it must never join a real pact.
 */
public final class OlderEngine extends ContributionFilter {
  public OlderEngine(Engine engine) {
    super(engine);
  }

  @Override
  public PlanVersion planVersion() {
    return engine.planVersion().previous();
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    return engine.contribute(query, done);
  }
}
