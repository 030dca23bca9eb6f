package org.muster.lab.testpact;

import org.muster.core.execution.Engine;
import org.muster.core.plan.checks.PlanVersion;

/**
 * Makes a peer of a test pact act as an older release. It has that release's plan version but still
 * computes what this build computes, so it must never join a real pact.
 */
public final class OlderEngine extends ForwardingEngine {
  public OlderEngine(Engine engine) {
    super(engine);
  }

  @Override
  public PlanVersion planVersion() {
    return PlanVersion.OLDEST;
  }
}
