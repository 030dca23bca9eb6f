package org.muster.engine.lanes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowdownTest {
  private final Slowdown slowdown = new Slowdown();

  @ParameterizedTest
  @ValueSource(ints = {5, 500})
  void itDoesNotDependOnTheJobsSize(int millis) {
    run(500, 3 * millis, millis);

    assertThat(slowdown.percent()).isBetween(180, 200);
  }

  @Test
  void onePauseCountsForLittle() {
    run(500, 5, 5);
    run(1, 60_000, 5);

    assertThat(slowdown.percent()).isLessThan(20);
  }

  private void run(int jobs, int clockMillis, int processorMillis) {
    for (int job = 0; job < jobs; job++) {
      slowdown.add(MILLISECONDS.toNanos(clockMillis), MILLISECONDS.toNanos(processorMillis));
    }
  }
}
