package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;

/** All the analysts ask a heavy question at the same moment. */
class BurstTest {
  private static final int SITES = 100;
  private static final int CELLS = 8;
  private static final int ANALYSTS = 200;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 1);
  private final List<Reply> replies = new ArrayList<>();

  /** This happens when a client's first peer has died, and it asks another. */
  @Test
  void aQuestionWithLittleTimeLeftGoesAhead() {
    burst();
    trial.world.runFor(5_000);
    Terms hurried = Trial.TERMS.toBuilder().setDeadlineMillis(4_000).setMinCoverage(1).build();

    Reply reply =
        trial.world.await(
            10_000, done -> trial.clients.ask(trial.anyServing(), Shape.FLAGSHIP, hurried, done));

    assertThat(reply).isInstanceOf(Reply.Answered.class);
    assertThat(replies).hasSizeLessThan(ANALYSTS * 3 / 4);
  }

  @Test
  void aggregatorsThatOnlySeemSilentHaveTheirStandInsReleased() {
    burst();
    trial.world.runFor(200);
    for (int site = 0; site < SITES; site += 5) {
      trial.faults.repairAfter(
          1_200, trial.faults.strike(trial.pact.sites().get(site), Outage.PAUSE));
    }
    trial.world.runFor(1_500);

    // A root that has just begun has no aggregators yet, so one count alone could hide stand-ins.
    long standInsLeft = 0;
    for (int look = 0; look < 6; look++) {
      trial.world.runFor(300);
      var counters = trial.pact.counters();
      standInsLeft =
          Math.max(
              standInsLeft,
              counters.getOrDefault("aggregations_held", 0L)
                  - CELLS * counters.getOrDefault("roots_held", 0L));
    }
    assertThat(trial.pact.counters().get("aggregator_failovers")).isGreaterThan(40);
    assertThat(standInsLeft).isLessThan(20);
    trial.awaitReplies();
    assertThat(replies).allMatch(Reply.Answered.class::isInstance);
  }

  private void burst() {
    for (int analyst = 0; analyst < ANALYSTS; analyst++) {
      trial.clients.ask(trial.anyServing(), Shape.FLAGSHIP, Trial.TERMS, replies::add);
    }
  }
}
