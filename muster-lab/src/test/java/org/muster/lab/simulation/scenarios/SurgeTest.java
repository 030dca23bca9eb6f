package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.simulation.model.Machine;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Site;

/** Tests that a surge which fills the thin links of the largest sites costs no answer a site. */
class SurgeTest {
  private static final int ANALYSTS = 200;
  private static final long SURGE_MILLIS = 20_000;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(48, 1);

  @Test
  void noHealthySiteIsLeftOutOfASurge() {
    assertSurgeIsWhole();
    assertThat(trial.pact.counters().get("contributions_as_deltas")).isGreaterThan(500);
  }

  /** Half a core for these 48 is what 3,000 sites have of 32 cores. */
  @Test
  @ExpectedFailure(
      value = "large-pact-does-not-carry-its-analysts",
      showing = "questions that missed")
  void norOnTheCoresThatALargePactHasOnOneMachine() {
    new Machine(trial.pact.sites().stream().map(Site::model).toList(), 1, 0.5).moveIn();
    assertSurgeIsWhole();
  }

  @Test
  void aCalmPactSendsNoDeltas() {
    new Load(trial).openLoop(0.5, 20_000);
    assertThat(trial.pact.counters().get("contributions_as_deltas")).isZero();
  }

  @Test
  void norWhenAggregatorsCrash() {
    harmAggregators(site -> trial.faults.strike(site, Outage.CRASH));
    assertSurgeIsWhole();
  }

  @Test
  void norWhenAggregatorsStall() {
    harmAggregators(site -> trial.faults.strike(site, Outage.PAUSE));
    assertSurgeIsWhole();
  }

  /** Strikes an aggregator in the cell of the site that has sent the most deltas, twice. */
  private void harmAggregators(Consumer<Site> harm) {
    for (long at : List.of(5_000L, 11_000L)) {
      trial.world.schedule(
          at,
          () -> {
            Site sender = most("contributions_as_deltas", trial.pact.sites());
            List<Site> mates =
                trial.pact.sites().stream()
                    .filter(site -> site.health().wasGood(trial.world.now(), trial.world.now()))
                    .filter(site -> trial.pact.areCellMates(site.name(), sender.name()))
                    .toList();
            harm.accept(most("cells_collected", mates));
          });
    }
  }

  private static Site most(String counter, List<Site> sites) {
    return sites.stream()
        .max(Comparator.comparingLong(site -> site.counters().getOrDefault(counter, 0L)))
        .orElseThrow();
  }

  private void assertSurgeIsWhole() {
    Tally tally = new Tally(trial);
    new Load(trial).closedLoop(ANALYSTS, SURGE_MILLIS);
    tally.close();
    assertThat(tally.misses()).as("questions that missed: %s", tally.reasonsForMisses()).isZero();
    assertThat(tally.worstCoverage()).as(tally.worstAnswer()).isEqualTo(1);
    trial.healAndFinish();
  }
}
