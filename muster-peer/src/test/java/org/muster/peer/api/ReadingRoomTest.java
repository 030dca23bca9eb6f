package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class ReadingRoomTest {
  private static final long LARGE = Runtime.getRuntime().maxMemory() / 4;

  @Test
  void largeReadingsTakeTurnsAndShortOnesPass() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<String> second =
          ReadingRoom.read(
              LARGE,
              () -> {
                Future<String> waiting =
                    threads.submit(() -> ReadingRoom.read(LARGE, () -> "large"));
                assertThatThrownBy(() -> waiting.get(200, TimeUnit.MILLISECONDS))
                    .isInstanceOf(TimeoutException.class);
                assertThat(threads.submit(() -> ReadingRoom.read(1, () -> "short")).get())
                    .isEqualTo("short");
                return waiting;
              });

      assertThat(second.get()).isEqualTo("large");
    }
  }
}
