package org.muster.protocol.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;
import org.muster.testkit.world.World;

class SteppingDownTest {
  @ParameterizedTest
  @CsvSource({"25, 60, false", "40, 50, true", "10, 200, true", "0, 900, false"})
  void aLargeSiteStepsDownAndSoDoesASmallOneOnACrowdedMachine(
      int millis, int slowdownPercent, boolean stepsDown) {
    Loop loop = new World(1).addHost("site").loop();
    LoadReport own = report(millis, slowdownPercent);
    LoadReports pact = new LoadReports(loop);
    for (int mate = 0; mate < 8; mate++) {
      pact.heard("mate " + mate, report(10, 50));
    }
    SteppingDown site = new SteppingDown(loop);

    site.review(own, pact, () -> {});

    assertThat(site.isDown()).isEqualTo(stepsDown);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "10, true"})
  void aSiteThatHasJustSlowedDownWaitsToHearWhetherAllHave(int othersMillis, boolean stepsDown) {
    World world = new World(1);
    Loop loop = world.addHost("site").loop();
    LoadReport own = report(100, 50);
    LoadReports pact = new LoadReports(loop);
    SteppingDown site = new SteppingDown(loop);

    for (int millis : new int[] {10, othersMillis}) {
      for (int mate = 0; mate < 8; mate++) {
        pact.heard("mate " + mate, report(millis, 50));
      }
      world.runFor(1_000);
      site.review(own, pact, () -> {});
    }

    assertThat(site.isDown()).isEqualTo(stepsDown);
  }

  private static LoadReport report(int millis, int slowdownPercent) {
    return LoadReport.newBuilder()
        .setContributionMillis(millis)
        .setSlowdownPercent(slowdownPercent)
        .build();
  }
}
