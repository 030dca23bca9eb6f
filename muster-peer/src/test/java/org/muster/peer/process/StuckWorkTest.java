package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StuckWorkTest {
  private Duration stuckFor = Duration.ZERO;
  private int ended;

  @Test
  void peersWithTheSameStuckJobEndAtDifferentTimes() {
    Random random = new Random(1);
    List<StuckWork> peers =
        Stream.generate(() -> new StuckWork(() -> stuckFor, random, () -> ended++))
            .limit(10)
            .toList();

    assertThat(endedAfter(Duration.ofMinutes(5), peers)).isZero();
    assertThat(endedAfter(Duration.ofMinutes(17), peers)).isBetween(1, 9);
    assertThat(endedAfter(Duration.ofMinutes(30), peers)).isEqualTo(10);
  }

  private int endedAfter(Duration time, List<StuckWork> peers) {
    stuckFor = time;
    ended = 0;
    peers.forEach(StuckWork::run);
    return ended;
  }
}
