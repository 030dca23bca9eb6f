package org.muster.engine.lanes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProcessorWaitTest {
  private final ProcessorWait wait = new ProcessorWait(0);

  @Test
  void aStreamOfJobsGivesItsMeanAndIsSoonForgotten() {
    for (int job = 1; job <= 100; job++) {
      wait.add(MILLISECONDS.toNanos(30), MILLISECONDS.toNanos(100L * job));
    }

    assertThat(wait.meanMillis(SECONDS.toNanos(10))).isEqualTo(30);
    assertThat(wait.meanMillis(SECONDS.toNanos(30))).isZero();
  }

  @Test
  void oneLongJobCountsForLittle() {
    wait.add(SECONDS.toNanos(60), 0);

    assertThat(wait.meanMillis(0)).isLessThan(10);
  }
}
