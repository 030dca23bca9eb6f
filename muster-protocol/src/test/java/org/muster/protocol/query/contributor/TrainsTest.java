package org.muster.protocol.query.contributor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Precedence;
import org.muster.core.runtime.Cancellable;
import org.muster.testkit.world.SimulatedLoop;
import org.muster.testkit.world.World;

class TrainsTest {
  private static final long TICK_MILLIS = 40;
  private static final long GAP_MILLIS = Trains.TICKS_IN_A_GAP * TICK_MILLIS;

  private final World world = new World(1);
  private final SimulatedLoop loop = world.addHost("site").loop();
  private final Trains trains = new Trains(loop);
  private final long usual = Precedence.at(loop.wallClock(), 20_000);
  private final long lookUp = Precedence.at(loop.wallClock(), Precedence.LOOK_UP_MILLIS);
  private final List<String> done = new ArrayList<>();

  @BeforeEach
  void tick() {
    loop.claimTicksOf(TICK_MILLIS);
  }

  @Test
  void withoutTicksNothingWaits() {
    loop.claimTicksOf(0);
    var _ = trains.expectResult();

    trains.takeUp(usual, step("request"));
    trains.release(usual, step("result"));

    assertThat(done).containsExactly("request", "result");
  }

  @Test
  void requestsLeaveTogetherOneGapAfterTheFirst() {
    trains.takeUp(usual, step("first"));
    world.runFor(GAP_MILLIS - 2);
    trains.takeUp(usual, step("withdrawn")).cancel();
    trains.takeUp(usual, step("last"));
    assertThat(done).isEmpty();

    world.runFor(3);

    assertThat(done).containsExactly("first", "last");
  }

  @Test
  void aLookUpGoesAtOnceAndTakesTheOthersAlong() {
    var _ = trains.expectResult();
    trains.takeUp(usual, step("request"));
    trains.release(usual, step("result"));

    trains.takeUp(lookUp, step("look-up"));
    trains.release(lookUp, step("its result"));

    assertThat(done).containsExactly("look-up", "request", "its result", "result");
  }

  @Test
  void resultsLeaveWithThatOfTheLastScan() {
    Cancellable scan = trains.expectResult();
    trains.release(usual, step("early"));
    assertThat(done).isEmpty();

    scan.cancel();
    scan.cancel();
    trains.release(usual, step("last"));

    assertThat(done).containsExactly("last", "early");
  }

  @Test
  void aLongScanHoldsOtherResultsForOneGapAtMost() {
    var _ = trains.expectResult();
    trains.release(usual, step("result"));

    world.runFor(GAP_MILLIS + 1);

    assertThat(done).containsExactly("result");
  }

  private Runnable step(String name) {
    return () -> done.add(name);
  }
}
