package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/**
 * Tests the end of a partition. The questions have a low minimum coverage, so none of them has to
 * wait.
 */
class PartitionsTest {
  private static final Terms FEW = Trial.TERMS.toBuilder().setMinCoverage(0.1).build();

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(60, 0.05);
  private final List<Site> sites = trial.pact.sites();

  @ParameterizedTest
  @ValueSource(ints = {2_000, 4_000, 7_000})
  void everySiteIsCoveredHalfASecondAfterAPartition(int cutMillis) {
    Cancellable cut = trial.faults.cutOff(sites.subList(0, 20), true, true);
    askFor(cutMillis);
    cut.cancel();
    askFor(500);
    List<Reply> replies = askFor(4_000);
    trial.awaitReplies();
    assertThat(replies)
        .hasSize(40)
        .allMatch(
            reply -> reply instanceof Reply.Answered(SeenAnswer seen) && seen.missing().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_750, 3_000, 7_900})
  void aSiteThatAskedWhileCutOffDoesNotLeaveOutItsOwnCell(int cutMillis) {
    Terms most = FEW.toBuilder().setMinCoverage(0.6).build();
    List<Reply> replies = new ArrayList<>();
    for (Site alone : sites.subList(0, 10)) {
      Cancellable cut = trial.faults.cutOff(List.of(alone), true, true);
      for (int passed = 0; passed < cutMillis; passed += 250) {
        trial.clients.ask(alone, Shape.HISTOGRAM, most, replies::add);
        trial.world.runFor(250);
      }
      cut.cancel();
      trial.awaitReplies();
      trial.world.runFor(8_000);
    }
    assertThat(replies)
        .isNotEmpty()
        .allMatch(
            reply -> reply instanceof Reply.Answered(SeenAnswer seen) && seen.missing().isEmpty());
  }

  private List<Reply> askFor(int millis) {
    List<Reply> replies = new ArrayList<>();
    for (int passed = 0; passed < millis; passed += 100) {
      trial.clients.ask(trial.anyServing(), Shape.HISTOGRAM, FEW, replies::add);
      trial.world.runFor(100);
    }
    return replies;
  }
}
