package org.muster.runtime.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BatchSchedulingTest {
  private static final String SCHED_BATCH = "3";

  /** Counted from the end of the thread's name. */
  private static final int POLICY_FIELD = 39;

  @Test
  void threadsThatRunAlreadyAndLaterOnesAreScheduledInBatches() throws Exception {
    try (EventLoops loops = new EventLoops(1)) {
      NettyLoop loop = loops.newLoop();
      CompletableFuture.runAsync(() -> {}, loop::execute).get(60, SECONDS);

      BatchScheduling.begin();

      CompletableFuture<String> ofLaterThread = new CompletableFuture<>();
      loop.execute(() -> loop.compute(BatchSchedulingTest::policy, ofLaterThread::complete));
      assertThat(ofLaterThread.get(60, SECONDS)).isEqualTo(SCHED_BATCH);
      assertThat(CompletableFuture.supplyAsync(BatchSchedulingTest::policy, loop::execute))
          .succeedsWithin(60, SECONDS)
          .isEqualTo(SCHED_BATCH);
    }
  }

  private static String policy() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"));
      return Splitter.on(' ')
          .splitToList(status.substring(status.lastIndexOf(')')))
          .get(POLICY_FIELD);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
