package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Sites on thin links keep their places in a surge, by sending deltas. */
class ThinLinksTest {
  private static final int SITES = 24;
  private static final int ANALYSTS = 100;
  private static final long SURGE_MILLIS = 10_000;

  @Test
  void everyAnswerOfASurgeCoversThem() {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 1, 1, _ -> {});

    assertSurgeIsWhole(trial);

    assertThat(trial.pact.counters().get("contributions_as_deltas")).isPositive();
  }

  private static void assertSurgeIsWhole(Trial trial) {
    Tally tally = new Tally(trial);
    new Load(trial).closedLoop(ANALYSTS, SURGE_MILLIS);
    tally.close();
    assertThat(tally.misses()).as(tally.reasonsForMisses()).isZero();
    assertThat(tally.worstCoverage()).as(tally.worstAnswer()).isEqualTo(1);
  }
}
