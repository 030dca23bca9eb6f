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
  private long ranNanos;

  ProcessorWaitTest(@TempDir Path folder) {
    statistics = folder.resolve("schedstat");
    wait = new ProcessorWait(statistics);
  }

  @Test
  void steadyWaitsGiveTheirMeanAndAreSoonForgotten() throws IOException {
    assertThat(percentAfter(20, 300)).isBetween(299L, 300L);
    assertThat(percentAfter(20, 0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 60_000})
  void oneLongWaitCountsForLittle(long waitMillis) throws IOException {
    waitedNanos = MILLISECONDS.toNanos(waitMillis);

    assertThat(percentAfter(3, 0)).isLessThan(100);
  }

  @Test
  void aSystemThatDoesNotTellHasNoWait() {
    assertThat(wait.recentPercent()).isZero();
  }

  private long percentAfter(int readings, long waitPercent) throws IOException {
    long recent = 0;
    for (int reading = 0; reading < readings; reading++) {
      ranNanos += MILLISECONDS.toNanos(100);
      waitedNanos += MILLISECONDS.toNanos(waitPercent);
      Files.writeString(statistics, "%d %d 1\n".formatted(ranNanos, waitedNanos));
      recent = wait.recentPercent();
    }
    return recent;
  }
}
