package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** Questions that come all at once, and take most of their deadline. */
class LostRootTest {
  private static final int QUESTIONS = 400;

  @Test
  void aQuestionWhoseRootIsLostKeepsItsPlace() {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(24, 1, 0.1);
    Site asker = trial.anyServing();
    Terms terms = Trial.TERMS.toBuilder().setDeadlineMillis(88_000).setMinCoverage(1).build();
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < QUESTIONS; question++) {
      trial.clients.ask(asker, Shape.HISTOGRAM, terms, replies::add);
    }
    trial.world.runFor(15_000);
    // The peers hear of the load when a query comes.
    trial.clients.ask(asker, Shape.HISTOGRAM, terms, _ -> {});
    trial.world.runFor(500);
    Site root =
        trial.pact.sites().stream()
            .filter(
                site -> !site.equals(asker) && site.counters().getOrDefault("roots_held", 0L) > 0)
            .findFirst()
            .orElseThrow();
    trial.faults.repairAfter(3_000, trial.faults.strike(root, Outage.PAUSE));
    trial.awaitReplies();

    assertThat(replies).hasSize(QUESTIONS).allMatch(Reply.Answered.class::isInstance);
  }
}
