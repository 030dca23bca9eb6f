package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

class ReplacedReducerTest {
  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(48, 1, 1);

  @Test
  void theOtherReducersDoNotReduceTheirRowsAgain() {
    trial.world.runFor(20_000);
    List<Reply> replies = new ArrayList<>();
    trial.clients.ask(trial.anyServing(), Shape.FLAGSHIP, Trial.TERMS, replies::add);
    trial.world.runUntil(10_000, () -> trial.pact.counters().getOrDefault("rounds", 0L) > 0);
    List<Site> reducers =
        trial.pact.sites().stream()
            .filter(site -> count(site, "partitions_held") > 0 && count(site, "roots_held") == 0)
            .toList();

    trial.faults.strike(reducers.getLast(), Outage.PAUSE);
    trial.awaitReplies();

    assertThat(replies).singleElement().isInstanceOf(Reply.Answered.class);
    Site survivor = reducers.getFirst();
    assertThat(count(survivor, "partitions_reduced")).isEqualTo(2);
    // The counter has the rows of both rounds, and the model only those that the engine was given.
    assertThat(2 * survivor.model().rowsRehashed()).isEqualTo(count(survivor, "rehashed_rows_in"));
  }

  private static long count(Site site, String counter) {
    return site.counters().getOrDefault(counter, 0L);
  }
}
