package org.muster.testing.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.testing.simulation.model.Shape;
import org.muster.testing.simulation.pact.Reply;
import org.muster.testing.simulation.world.Flakiness;

/** Aimed blows at what random storms found only once in thousands of seeds. */
class BadLinksTest {
  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(40, 0.05);

  @Test
  void everyQuestionIsAnsweredThoughAQuarterOfAllFramesIsLost() {
    trial.faults.makeFlaky(new Flakiness(0.25, 0.1, 0.1, 0));
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < 20; question++) {
      trial.clients.ask(trial.anyServing(), Shape.FLAGSHIP, Trial.TERMS, replies::add);
      trial.world.runFor(500);
    }
    trial.awaitReplies();
    assertThat(replies).hasSize(20).allMatch(Reply.Answered.class::isInstance);
  }
}
