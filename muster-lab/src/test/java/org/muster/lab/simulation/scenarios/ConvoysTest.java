package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Site;

/** A surge that the thin links of the largest sites can carry only in convoys. */
class ConvoysTest {
  private static final int ANALYSTS = 200;
  private static final long SURGE_MILLIS = 20_000;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(48, 1);

  @Test
  void noHealthySiteIsLeftOutOfASurge() {
    assertSurgeIsWhole();
    assertThat(trial.pact.counters().get("convoyed_contributions")).isGreaterThan(500);
  }

  @Test
  void norWhenCarriersCrash() {
    harmCarriers(carrier -> trial.faults.strike(carrier, Outage.CRASH));
    assertSurgeIsWhole();
  }

  @Test
  void norWhenCarriersStall() {
    harmCarriers(carrier -> trial.faults.strike(carrier, Outage.PAUSE));
    assertSurgeIsWhole();
  }

  @Test
  void aCalmPactSendsNone() {
    new Load(trial).openLoop(0.5, 20_000);
    assertThat(trial.pact.counters().get("convoys")).isZero();
  }

  /** Strikes an aggregator in the cell of the site that has sent most convoys, twice. */
  private void harmCarriers(Consumer<Site> harm) {
    for (long at : List.of(5_000L, 11_000L)) {
      trial.world.schedule(
          at,
          () -> {
            Site sender = most("convoys", trial.pact.sites());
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
    assertThat(tally.misses()).as(tally.reasonsForMisses()).isZero();
    assertThat(tally.worstCoverage()).as(tally.worstAnswer()).isEqualTo(1);
    trial.healAndFinish();
  }
}
