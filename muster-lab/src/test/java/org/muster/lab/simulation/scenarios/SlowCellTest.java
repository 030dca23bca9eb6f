package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.PactSize;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** One cell waits for a stalled site, in a question that needs only a few reducers. */
class SlowCellTest {
  private static final int SITES = 300;
  private static final int CELLS = 16;
  private static final int QUESTIONS = 12;

  private final Trial trial = new Trial(1, new PactSize(SITES, 0.01, 1), _ -> {});

  @Test
  void theOtherCellsPushTheirRowsWhileItWaits() {
    trial.awaitReady();
    for (int question = 0; question < QUESTIONS; question++) {
      // Until the last stalled site is no longer spared roles.
      trial.world.runFor(25_000);
      askBesideAStall();
    }
  }

  private void askBesideAStall() {
    Site asker = trial.anyServing();
    Site stalled = trial.anyServing();
    while (trial.pact.areCellMates(asker.name(), stalled.name())) {
      stalled = trial.anyServing();
    }
    Set<String> reducers = new LinkedHashSet<>();
    List<String> pushers = new ArrayList<>();
    List<String> reportedMeanwhile = new ArrayList<>();
    FramePurposes.Listener listener =
        (from, to, purpose, _) -> {
          if (purpose.equals("reduce")) {
            reducers.add(to);
          } else if (purpose.equals("chunk")) {
            pushers.add(from);
          } else if (purpose.equals("aggregate report") && !pushers.isEmpty()) {
            reportedMeanwhile.add(from);
          }
        };
    Cancellable watching = trial.world.network().observe(new FramePurposes(listener));
    Cancellable stall = trial.faults.strike(stalled, Outage.PAUSE);
    Reply reply = trial.ask(asker, Shape.FLAGSHIP);
    watching.cancel();
    stall.cancel();

    String site = stalled.name();
    assertThat(reply).isInstanceOf(Reply.Answered.class);
    assertThat(reducers).hasSizeBetween(1, CELLS / 2);
    assertThat(reportedMeanwhile).anyMatch(aggregator -> trial.pact.areCellMates(aggregator, site));
    assertThat(((Reply.Answered) reply).answer().covered()).hasSize(SITES - 1);
  }
}
