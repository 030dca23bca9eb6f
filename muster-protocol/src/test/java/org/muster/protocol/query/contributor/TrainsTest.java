package org.muster.protocol.query.contributor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.ForwardingLoop;
import org.muster.testkit.world.World;

class TrainsTest {
  private final World world = new World(1);
  private long usualWaitMillis = 60_000;
  private long processorWaitMillis;
  private final Trains trains =
      new Trains(world.addHost("site").loop(), () -> usualWaitMillis, () -> processorWaitMillis);
  private final List<String> done = new ArrayList<>();

  @Test
  void nothingWaitsInAQuickPact() {
    usualWaitMillis = 1_000;
    trains.expectResult();
    trains.takeUp(step("request"));
    trains.release(step("result"), false);

    assertThat(done).containsExactly("request", "result");
  }

  @Test
  void requestsGoTogetherOnceTheFirstHasWaitedLongEnough() {
    trains.takeUp(step("first"));
    world.runFor(Trains.LONGEST_GAP_MILLIS - 10);
    trains.takeUp(step("abandoned")).cancel();
    trains.takeUp(step("last"));
    assertThat(done).isEmpty();

    world.runFor(20);
    assertThat(done).containsExactly("first", "last");
  }

  @Test
  void aSaturatedMachineRunsTrainsEvenInAQuickPact() {
    usualWaitMillis = 0;
    processorWaitMillis = 50;
    trains.takeUp(step("request"));
    world.runFor(Trains.LONGEST_GAP_MILLIS - 10);
    assertThat(done).isEmpty();

    world.runFor(20);
    assertThat(done).containsExactly("request");
  }

  @Test
  void anEarlyTrainTakesAllWhoWait() {
    trains.takeUp(step("ranking"));
    trains.takeUp(step("look-up"));
    trains.departEarly();

    assertThat(done).containsExactly("ranking", "look-up");
  }

  @Test
  void aFullTrainLeavesAtOnce() {
    for (int seat = 0; seat <= Trains.SEATS; seat++) {
      trains.takeUp(step("request"));
    }

    assertThat(done).hasSize(Trains.SEATS);
  }

  @Test
  void resultsWaitOnlyWhileAnotherIsExpected() {
    Cancellable scan = trains.expectResult();
    trains.release(step("first"), false);
    assertThat(done).isEmpty();

    scan.cancel();
    scan.cancel();
    trains.release(step("last"), false);
    assertThat(done).containsExactly("first", "last");
  }

  @Test
  void aLongScanHoldsNoUrgentResultAndNoOtherForLong() {
    trains.expectResult();
    trains.release(step("look-up"), true);
    trains.release(step("ranking"), false);
    assertThat(done).containsExactly("look-up");

    world.runFor(Trains.LONGEST_GAP_MILLIS + 10);
    assertThat(done).containsExactly("look-up", "ranking");
  }

  @ParameterizedTest
  @CsvSource({
    "500, 0, true,",
    "500, 0, false,",
    "1000, 0, true, 20",
    "500, 50, true, 30",
    "500, 50, false, 30",
    "60000, 0, true, 30",
    "60000, 50, true, 30",
    "2000, 50, false, 40",
    "60000, 0, false, 60"
  })
  void theLoopRestsForASmallPartOfAWaitAndLongestWithoutRoles(
      long wait, long processorWait, boolean takesRoles, @Nullable Long period) {
    RestingLoop loop = new RestingLoop(world.addHost("other").loop(), new ArrayList<>());

    new Trains(loop, () -> wait, () -> processorWait).coalesceEventsFor(1_000, takesRoles);

    assertThat(loop.periods()).isEqualTo(period == null ? List.of() : List.of(period));
  }

  private record RestingLoop(Loop loop, List<Long> periods) implements ForwardingLoop {
    @Override
    public void coalesceFor(long millis, long periodMillis) {
      periods.add(periodMillis);
    }
  }

  private Runnable step(String name) {
    return () -> done.add(name);
  }
}
