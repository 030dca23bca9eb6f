package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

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

  @Test
  void questionsThatPileUpBehindACutDoNotProlongAFlood() {
    new Load(trial).openLoop(60, 15_000);
    trial.awaitReplies();
    List<Site> sites = trial.pact.sites();
    trial.faults.cutOff(sites.subList(0, 4), true, true);
    Terms reachable = Trial.TERMS.toBuilder().setMinCoverage(0.5).setDeadlineMillis(6_000).build();
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < 75; question++) {
      Site asker = sites.get(4 + question % 12);
      trial.clients.ask(asker, Shape.HISTOGRAM, Trial.TERMS, _ -> {});
      if (question >= 25 && question % 5 == 0) {
        trial.clients.ask(asker, Shape.HISTOGRAM, reachable, replies::add);
      }
      trial.world.runFor(200);
    }
    trial.awaitReplies();

    assertThat(replies).hasSize(10).allMatch(Reply.Answered.class::isInstance);
  }
}
