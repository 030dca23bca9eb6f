package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.model.Shape;

/** Contended sites, whose questions take seconds even when there is no queue. */
class CrowdTest {
  private final Trial trial = Crowd.found(new Run(Setup.of(1).withSites(12), _ -> {}, false));
  private final Load load = new Load(trial, List.of(Shape.HISTOGRAM));

  @Test
  void aSteadyLoadIsNotHeldBackThoughManyQueriesAreOpen() {
    trial.pact.sites().getLast().model().hang();
    load.openLoop(12, 6_000);
    trial.world.runFor(2_000);

    assertThat(trial.pact.sites().getFirst().counters()).containsEntry("contributions", 72L);
  }
}
