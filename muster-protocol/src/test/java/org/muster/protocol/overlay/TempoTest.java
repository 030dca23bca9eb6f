package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.testkit.world.World;

class TempoTest {
  @ParameterizedTest
  @CsvSource({"false, 200", "true, 4000"})
  void lossesQuickenRenewalsUnlessMostPeersAreStarved(boolean mostAreStarved, long gapMillis) {
    Tempo tempo = new Tempo(new World(1).addHost("a").loop(), () -> mostAreStarved);
    tempo.noteLoss();
    tempo.noteLoss();

    assertThat(tempo.quicken(4_000)).isEqualTo(gapMillis);
  }

  @ParameterizedTest
  @CsvSource({"false, 200", "true, 1000"})
  void starvedPeersRenewSlowly(boolean mostAreStarved, long gapMillis) {
    Tempo tempo = new Tempo(new World(1).addHost("a").loop(), () -> mostAreStarved);

    assertThat(tempo.relax(200)).isEqualTo(gapMillis);
  }
}
