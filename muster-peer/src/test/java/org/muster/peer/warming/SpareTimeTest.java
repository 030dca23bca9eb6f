package org.muster.peer.warming;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
  @Test
  void aPeerThatIsNotAskedNeverRests() {
    Iterator<Boolean> machineWasIdle = List.of(true).iterator();
    new SpareTime(() -> false, machineWasIdle::next).run();
    assertThat(machineWasIdle).hasNext();
  }

  @Test
  void aPeerAtWorkWaitsUntilItsMachineHasBeenIdle() {
    Iterator<Boolean> machineWasIdle = List.of(false, false, true).iterator();
    new SpareTime(() -> true, machineWasIdle::next).run();
    assertThat(machineWasIdle).isExhausted();
  }

  @Test
  void onABusyMachineItWaitsUntilTheQuestionsEnd() {
    Iterator<Boolean> isAtWork = List.of(true, true, false).iterator();
    new SpareTime(isAtWork::next, () -> false).run();
    assertThat(isAtWork).isExhausted();
  }
}
