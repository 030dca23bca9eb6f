package org.muster.lab.simulation.promises;

import java.util.List;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Pact;

/** The five promises, in their order. {@link Progress} keeps a pact from passing by refusing. */
public final class Promises {
  private Promises() {}

  public static List<Auditor> all(Pact pact) {
    return List.of(
        new CompleteManifest(pact),
        new CountedOnce(),
        new ExactOverManifest(),
        new RefusedBelowCoverage(pact),
        new SameAnswerForever(pact));
  }
}
