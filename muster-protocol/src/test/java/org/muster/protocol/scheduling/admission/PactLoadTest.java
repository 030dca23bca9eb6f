package org.muster.protocol.scheduling.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;
import org.muster.testkit.world.World;

class PactLoadTest {
  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private final PactLoad pact = new PactLoad(loop, LoadReport::getDefaultInstance);
  private final Window window = new Window(loop, pact);

  @Test
  void eachReportIsForgottenAPeriodAfterItCame() {
    LoadReport one = LoadReport.newBuilder().setServed(1).build();
    pact.heard("renewed", one, true);
    pact.heard("silent", one, true);
    world.runFor(OwnLoad.PERIOD_MILLIS - 100);
    pact.heard("renewed", one, true);
    assertThat(pact.count(LoadReport::getServed)).isEqualTo(2);

    world.runFor(200);
    assertThat(pact.count(LoadReport::getServed)).isEqualTo(1);

    world.runFor(OwnLoad.PERIOD_MILLIS - 100);
    assertThat(pact.count(LoadReport::getServed)).isZero();
  }

  /** The honest mates report 192 open questions, and 15 answers a second. */
  @ParameterizedTest
  @ValueSource(ints = {Integer.MAX_VALUE, Integer.MIN_VALUE})
  void oneMembersWordMakesNoFloodOfASurge(int lie) {
    LoadReport honest = LoadReport.newBuilder().setQueued(6).addPlaces(0).setServed(7).build();
    LoadReport dishonest =
        honest.toBuilder()
            .setQueued(lie)
            .setLookUps(lie)
            .setOutside(lie)
            .setMissed(lie)
            .setMissedByMany(lie)
            .setStoringMillis(lie)
            .setServed(0)
            .build();
    for (int second = 0; second < 30; second++) {
      for (int mate = 0; mate < 32; mate++) {
        pact.heard("mate " + mate, honest, true);
      }
      pact.heard("liar", dishonest, true);
      world.runFor(1_000);
      window.review();

      assertThat(pact.open()).isBetween(192.0, 205.0);
      assertThat(window.room(pact.open() + pact.outside(), 20_000)).isNotNegative();
    }
  }
}
