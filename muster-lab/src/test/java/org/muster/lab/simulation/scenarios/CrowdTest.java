package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.muster.core.transport.Frame;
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

  @Test
  void anAggregatorInALongQueueSaysWhenItsLastQueryHasEnded() {
    Map<String, Integer> lastTold = new HashMap<>();
    trial
        .world
        .network()
        .observe(
            (from, _, frame) -> {
              if (frame.getKindCase() == Frame.KindCase.KIND_NOT_SET
                  && frame.hasLoad()
                  && !frame.getLoad().getStepsDown()) {
                lastTold.put(from, frame.getLoad().getQueued());
              }
            });
    trial.pact.sites().getLast().model().hang();
    load.openLoop(60, 1_000);
    trial.awaitReplies();
    trial.world.runFor(3_000);

    assertThat(lastTold.values()).contains(0);
  }
}
