package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** One site stalls again and again, each time for as long as a question of 4 s takes. */
class RepeatedStallTest {
  private static final Terms SHORT =
      Terms.newBuilder().setMinCoverage(0.5).setDeadlineMillis(4_000).build();

  @ParameterizedTest
  @CsvSource({"6, 2", "20, 80"})
  void itCostsNoOtherSite(int sites, int longestRoundTripMillis) {
    List<String> losses = new ArrayList<>();
    for (int seed = 1; seed <= 5; seed++) {
      Trial trial = new Run(Setup.of(seed), _ -> {}, false).found(sites, 0.05);
      trial.world.network().setRoundTrips(longestRoundTripMillis / 2, longestRoundTripMillis);
      Site asker = trial.pact.sites().getFirst();
      Site stalling = trial.pact.sites().get(1 + seed % 5);
      for (int stall = 0; stall < 12; stall++) {
        Cancellable pause = trial.faults.strike(stalling, Outage.PAUSE);
        Reply reply =
            trial.world.await(
                10_000, done -> trial.clients.ask(asker, Shape.HISTOGRAM, SHORT, done));
        int covered = reply instanceof Reply.Answered it ? it.answer().covered().size() : 0;
        if (covered != sites - 1) {
          losses.add("seed %d, stall %d: %s".formatted(seed, stall, covered > 0 ? covered : reply));
        }
        pause.cancel();
        trial.world.runFor(500 + trial.random.nextInt(4_000));
      }
    }
    assertThat(losses).isEmpty();
  }
}
