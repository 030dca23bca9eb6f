package org.muster.runtime.loop;

import static io.netty.channel.SelectStrategy.SELECT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TicksTest {
  private static final long LONG_MILLIS = MINUTES.toMillis(10);
  private static final long LONGEST_PERIOD_MILLIS = 40;

  private final Ticks saturated = new Ticks(() -> 1_000);

  @ParameterizedTest
  @CsvSource({"0, 0", "120, 0", "175, 16", "250, 40", "50000, 40"})
  void thePeriodFollowsTheWaitForAProcessor(long waitPercent, long periodMillis) {
    Ticks ticks = new Ticks(() -> waitPercent);

    ticks.allowFor(LONG_MILLIS, LONGEST_PERIOD_MILLIS);

    assertThat(ticks.periodMillis()).isEqualTo(periodMillis);
  }

  @Test
  void aLoopWakesForEachEventUnlessTicksAreAllowedAndNotSuspended() throws Exception {
    assertThat(saturated.calculateStrategy(() -> 0, false)).isEqualTo(SELECT);

    saturated.allowFor(LONG_MILLIS, LONGEST_PERIOD_MILLIS);
    assertThat(saturated.calculateStrategy(() -> 0, false)).isZero();

    saturated.allowFor(0, LONGEST_PERIOD_MILLIS);
    assertThat(saturated.calculateStrategy(() -> 0, false)).isEqualTo(SELECT);

    saturated.allowFor(LONG_MILLIS, LONGEST_PERIOD_MILLIS);
    saturated.suspendFor(LONG_MILLIS);
    saturated.suspendFor(0);
    assertThat(saturated.calculateStrategy(() -> 0, false)).isEqualTo(SELECT);
  }

  @Test
  void aLoopThatTicksStillRunsTasksAndTimers() throws Exception {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EventLoops.sockets(() -> saturated));
    try {
      loop.submit(() -> saturated.allowFor(LONG_MILLIS, LONGEST_PERIOD_MILLIS)).sync();

      assertThat(loop.schedule(saturated::periodMillis, 5, MILLISECONDS).get(60, SECONDS))
          .isEqualTo(LONGEST_PERIOD_MILLIS);
    } finally {
      loop.shutdownGracefully(0, 1, SECONDS).sync();
    }
  }
}
