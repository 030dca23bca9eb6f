package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;

/** Long queues that are no flood, and who goes first in them. */
class AdmissionTest {
  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(16, 1, 0.4);

  @Test
  void analystsWhoArriveOneByOneAllGetAnswersAndTheirLookUpsDoNotWait() {
    List<Long> lookUpMillis = new ArrayList<>();
    for (int second = 1; second < 20; second++) {
      trial.world.schedule(
          1_000L * second,
          () -> {
            long sentAt = trial.world.now();
            trial.clients.ask(
                trial.anyServing(),
                Shape.LOOKUP,
                Trial.TERMS,
                _ -> lookUpMillis.add(trial.world.now() - sentAt));
          });
    }
    Tally tally = new Tally(trial);
    new Load(trial).closedLoop(200, 6_000, 20_000);
    tally.close();

    assertThat(tally.reasonsForMisses()).isEmpty();
    assertThat(lookUpMillis).hasSize(19).allMatch(millis -> millis < 3_000);
  }

  @Test
  void questionsThatPileUpBehindACutAreRefusedRatherThanTurnedAway() {
    trial.faults.cutOff(trial.pact.sites().subList(0, 6), true, true);
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < 600; question++) {
      trial.clients.ask(trial.anyServing(), Shape.HISTOGRAM, Trial.TERMS, replies::add);
      trial.world.runFor(100);
    }
    trial.awaitReplies();

    assertThat(replies).hasSize(600).allMatch(Reply.Refused.class::isInstance);
  }
}
