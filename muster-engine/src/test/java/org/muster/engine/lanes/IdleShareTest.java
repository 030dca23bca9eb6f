package org.muster.engine.lanes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class IdleShareTest {
  private long millis;
  private double idleSeconds = 1_000;
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return MILLISECONDS.toNanos(millis);
        }
      };

  @Test
  void onlyAShortPeriodSinceTheLastReadingCounts() {
    IdleShare share = new IdleShare(ticker, () -> idleSeconds);

    assertThat(after(0, 0, share)).isZero();
    assertThat(after(200, 50, share)).isEqualTo(25);
    assertThat(after(10, 10, share)).isEqualTo(25);
    assertThat(after(60_000, 59_000, share)).isZero();
  }

  @Test
  void aSystemThatDoesNotSayHasNoTimeToSpare() {
    IdleShare share =
        new IdleShare(
            ticker,
            () -> {
              throw new IOException();
            });

    assertThat(after(0, 0, share)).isZero();
    assertThat(after(200, 50, share)).isZero();
  }

  private int after(long passedMillis, long idleMillis, IdleShare share) {
    millis += passedMillis;
    idleSeconds += idleMillis / 1e3;
    return share.percent();
  }
}
