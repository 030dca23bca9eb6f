package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.hostile.Misconduct;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/**
 * One member falsifies every step that it holds or checks. The promises check each answer's rows.
 */
class FalsifiedStepsTest {
  private static final int QUESTIONS = 40;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6, 12, 24})
  void everyQuestionIsAnsweredWhileOthersComeAndGo(int sites) {
    Trial trial = new Run(Setup.of(sites), _ -> {}, false).found(sites, 0.05);
    Site asker = trial.pact.sites().getFirst();
    Site liar = trial.pact.sites().getLast();
    trial.faults.compromise(liar, Set.of(Misconduct.FALSIFIED_STEPS));
    trial.world.runFor(30_000);
    Terms terms = Trial.TERMS.toBuilder().setMinCoverage(0.3).build();
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < QUESTIONS; question++) {
      trial.clients.ask(
          asker, question % 2 == 0 ? Shape.FLAGSHIP : Shape.HISTOGRAM, terms, replies::add);
      trial.world.runFor(trial.random.nextInt(600));
      if (sites > 4 && question % 4 == 0) {
        Site victim = trial.pact.sites().get(trial.random.nextInt(1, sites - 1));
        trial.faults.repairAfter(1_500, trial.faults.strike(victim, Outage.PAUSE));
      }
      trial.world.runFor(1_000);
    }
    trial.awaitReplies();

    assertThat(replies).hasSize(QUESTIONS).allMatch(Reply.Answered.class::isInstance);
    assertThat(
            trial.pact.sites().stream()
                .mapToLong(site -> site.counters().getOrDefault("steps_disputed", 0L))
                .sum())
        .isPositive();
    var _ = trial.healAndFinish();
  }
}
