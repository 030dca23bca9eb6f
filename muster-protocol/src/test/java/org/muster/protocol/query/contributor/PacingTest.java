package org.muster.protocol.query.contributor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Cancellable;
import org.muster.testkit.world.World;

class PacingTest {
  private final World world = new World(1);
  private final List<Integer> takenUp = new ArrayList<>();
  private long horizon;
  private int earlyInAGap;
  private final Pacing pacing =
      new Pacing(world.addHost("site").loop(), place -> place <= horizon, () -> earlyInAGap);

  @Test
  void requestsAreTakenUpInOrderAsTheirTurnsNear() {
    List.of(3, 0, 2, 1).forEach(this::ask);
    world.runFor(1_000);
    assertThat(takenUp).containsExactly(0);
    assertThat(pacing.backlogMillis()).isEqualTo(1_000);

    horizon = 2;
    world.runFor(Pacing.GAP_MILLIS);

    assertThat(takenUp).containsExactly(0, 1, 2);
  }

  @Test
  void noRequestWaitsLongerThanItMay() {
    var _ = pacing.inTurn(1, 0, 1, () -> takenUp.add(1));
    ask(2);
    ask(3).cancel();
    assertThat(takenUp).containsExactly(1);

    world.runFor(Pacing.LONGEST_MILLIS + Pacing.GAP_MILLIS);

    assertThat(takenUp).containsExactly(1, 2);
    assertThat(pacing.backlogMillis()).isZero();
  }

  @Test
  void aSiteWithTimeToSpareWorksAheadALittleAtATime() {
    for (int place = 1; place <= 100; place++) {
      ask(place);
    }
    earlyInAGap = Pacing.EARLY_IN_A_GAP;
    world.runFor(Pacing.GAP_MILLIS + 1);
    earlyInAGap = 0;
    world.runFor(1_000);

    assertThat(takenUp).hasSize(Pacing.EARLY_IN_A_GAP).isSorted();
  }

  @Test
  void theBytesThatWaitAreBounded() {
    Cancellable large = pacing.inTurn(1, 1_000, Pacing.MOST_BYTES, () -> takenUp.add(1));
    ask(2);
    large.cancel();
    ask(3);

    assertThat(takenUp).containsExactly(2);
  }

  private Cancellable ask(int place) {
    return pacing.inTurn(place, Pacing.LONGEST_MILLIS, 1, () -> takenUp.add(place));
  }
}
