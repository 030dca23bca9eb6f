package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Site;

/** In a pact this small, two peers are a third of all, and can be all of a site's cell-mates. */
class TwoStarvedPeersTest {
  private static final int SITES = 6;
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.5).setDeadlineMillis(4_000).build();

  /** An answer needs five copies here, so a few cannot be stored in time. */
  @ParameterizedTest
  @CsvSource({"2, 0", "3, 0", "5, 4", "1, 0"})
  void theyCostNoHealthySite(int first, int second) {
    Tally tally = askBeside(first, second);

    assertThat(tally.answers()).as(tally.reasonsForMisses()).isGreaterThanOrEqualTo(45);
    assertThat(tally.worstCoverage()).as(tally.worstAnswer()).isEqualTo(1);
  }

  private static Tally askBeside(int first, int second) {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 0.01);
    trial.world.runFor(20_000);
    List<Site> healthy = new ArrayList<>(trial.pact.sites());
    starve(trial, healthy.remove(first));
    starve(trial, healthy.remove(second));
    trial.world.runFor(10_000);
    Tally tally = new Tally(trial);
    for (int question = 0; question < 60; question++) {
      trial.clients.ask(healthy.get(question % healthy.size()), Shape.HISTOGRAM, TERMS, _ -> {});
      trial.world.runFor(300);
    }
    tally.close();
    return tally;
  }

  private static void starve(Trial trial, Site site) {
    long millis = trial.random.nextLong(2_300, 3_000);
    trial.faults.repairAfter(millis, trial.faults.strike(site, Outage.PAUSE));
    trial.world.schedule(millis + 100, () -> starve(trial, site));
  }
}
