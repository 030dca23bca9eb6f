package org.muster.runtime.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessorWaitTest {
  private final Path statistics;
  private final ProcessorWait wait;
  private long waitedNanos;
  private long runs;

  ProcessorWaitTest(@TempDir Path folder) {
    statistics = folder.resolve("schedstat");
    wait = new ProcessorWait(statistics);
  }

  @Test
  void steadyWaitsGiveTheirMeanAndAreSoonForgotten() throws IOException {
    assertThat(millisAfter(20, 100, 30)).isEqualTo(30);
    assertThat(millisAfter(20, 100, 0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 60_000})
  void oneLongWaitCountsForLittle(long waitMillis) throws IOException {
    waitedNanos = MILLISECONDS.toNanos(waitMillis);

    assertThat(millisAfter(1, 100, 0)).isLessThan(10);
  }

  @Test
  void aSystemThatDoesNotTellHasNoWait() {
    assertThat(wait.recentNanos()).isZero();
  }

  private long millisAfter(int readings, int runsEach, long waitMillis) throws IOException {
    long recentNanos = 0;
    for (int reading = 0; reading < readings; reading++) {
      runs += runsEach;
      waitedNanos += runsEach * MILLISECONDS.toNanos(waitMillis);
      Files.writeString(statistics, "1 %d %d\n".formatted(waitedNanos, runs));
      recentNanos = wait.recentNanos();
    }
    return Math.round(recentNanos / 1e6);
  }
}
