package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.PactSize;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.testpact.Enrolment;

/** A charter can put all the sites of a small pact into one cell, for a rehearsal. */
class OneCellTest {
  @Test
  void thePactBecomesReadyAndOneAggregatorCollectsEverySite() {
    Trial trial = new Trial(1, new PactSize(new Enrolment(47, 3, 47), 1, 1), _ -> {});
    trial.awaitReady();

    Reply reply = trial.ask(trial.anyServing(), Shape.FLAGSHIP);

    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Answered.class, answered -> assertThat(answered.answer().covered()).hasSize(47));
    assertThat(trial.pact.counters()).containsEntry("cells_collected", 1L);
    trial.healAndFinish();
  }
}
