package org.muster.protocol.scheduling.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Loop;
import org.muster.protocol.query.wire.Standing;
import org.muster.protocol.scheduling.admission.OwnLoad.Kind;
import org.muster.testkit.world.World;

class HorizonTest {
  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private final OwnLoad own = new OwnLoad(loop);
  private final Horizon horizon = new Horizon(loop, new PactLoad(loop, () -> own.report().build()));

  @Test
  void itWidensWithThePactsRate() {
    begin(Kind.LAST_PASS, 200);
    assertThat(horizon.includes(20)).isTrue();
    assertThat(horizon.includes(80)).isFalse();

    for (int answer = 0; answer < 100; answer++) {
      own.begin(Kind.LAST_PASS, 0).accept(Standing.IN_TIME);
    }

    assertThat(horizon.includes(80)).isTrue();
    assertThat(horizon.includes(120)).isFalse();
  }

  @Test
  void aPileOfLookUpsHoldsScansBackButNotForLong() {
    begin(Kind.LOOK_UP, 5);
    assertThat(horizon.includes(0)).isTrue();

    begin(Kind.LOOK_UP, 45);
    assertThat(horizon.includes(0)).isFalse();

    world.runFor(3_000);
    assertThat(horizon.includes(0)).isTrue();
  }

  @Test
  void aPileLastsUntilNearlyAllOfItHasBeenServed() {
    begin(Kind.LOOK_UP, 3);
    var lookUps = Stream.generate(() -> own.begin(Kind.LOOK_UP, 0)).limit(10).toList();
    assertThat(horizon.includes(0)).isFalse();

    lookUps.subList(0, 5).forEach(lookUp -> lookUp.accept(Standing.IN_TIME));
    assertThat(horizon.includes(0)).isFalse();

    lookUps.forEach(lookUp -> lookUp.accept(Standing.IN_TIME));
    assertThat(horizon.includes(0)).isTrue();
  }

  @Test
  void lookUpsThatPassTheQueueDoNotWidenIt() {
    begin(Kind.LAST_PASS, 200);
    for (int answer = 0; answer < 100; answer++) {
      own.begin(Kind.LOOK_UP, 0).accept(Standing.IN_TIME);
    }

    assertThat(horizon.includes(80)).isFalse();
  }

  @Test
  void aFewMoreLookUpsThanUsualAreNoPile() {
    for (int served = 0; served < 26; served++) {
      own.begin(Kind.LOOK_UP, 0).accept(Standing.IN_TIME);
    }
    begin(Kind.LOOK_UP, 12);

    assertThat(horizon.includes(0)).isTrue();
  }

  private void begin(Kind kind, int queries) {
    for (int place = 0; place < queries; place++) {
      var _ = own.begin(kind, place);
    }
  }
}
