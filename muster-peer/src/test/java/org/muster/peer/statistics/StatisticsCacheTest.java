package org.muster.peer.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Table;
import org.muster.peer.warming.RehearsalLogs;
import org.muster.sql.cost.SiteStatistics;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;

class StatisticsCacheTest {
  private final RehearsalLogs logs = new RehearsalLogs(1, 2_000);
  private Runnable check = () -> {};

  @Test
  void aDoublingOfTheBatchesDrawsANewSampleOnlyIfTheVolumeHasChanged(@TempDir Path folder)
      throws IOException {
    try (SiteStore store = SiteStore.open(folder, "a");
        var background = new HandCranked();
        var cache = new StatisticsCache(store, Pseudonyms.NONE, background)) {
      appendAndCheck(store, 1_000);
      SiteStatistics first = cache.forLocalQuestions();
      assertThat(first).isNotSameAs(SiteStatistics.NONE);

      appendAndCheck(store, 10);
      assertThat(cache.forLocalQuestions())
          .as("twice the batches, but few more rows")
          .isSameAs(first);

      appendAndCheck(store, 900);
      assertThat(cache.forLocalQuestions())
          .as("more rows, but only one more batch")
          .isSameAs(first);

      appendAndCheck(store, 20);
      assertThat(cache.forLocalQuestions()).isNotSameAs(first);
    }
  }

  @Test
  void steadyGrowthChangesALogsVolumeOnlyOnceItHasDoubled() {
    var sampled = new LogSampler.Volume(1_000, 500);

    assertThat(new LogSampler.Volume(1_900, 520).differsFrom(sampled)).isFalse();
    assertThat(new LogSampler.Volume(2_100, 520).differsFrom(sampled)).isTrue();
    assertThat(new LogSampler.Volume(1_100, 600).differsFrom(sampled)).isTrue();
    assertThat(new LogSampler.Volume(400, 500).differsFrom(sampled)).isTrue();
  }

  @Test
  void aSiteThatHasJustStartedDrawsNoSampleUntilItIsAsked(@TempDir Path folder) throws IOException {
    try (SiteStore store = SiteStore.open(folder, "a");
        var background = new HandCranked();
        var cache = new StatisticsCache(store, Pseudonyms.NONE, background)) {
      appendAndCheck(store, 1_000);
      store.append(LogBatch.ofCsv(Table.BLOCKLIST, ByteSource.wrap(logs.blocklist(100))));

      assertThat(cache.forLocalQuestions().samples()).containsKeys(Table.FLOWS, Table.BLOCKLIST);
    }
  }

  private void appendAndCheck(SiteStore store, int rows) throws IOException {
    store.append(
        LogBatch.ofCsv(Table.FLOWS, ByteSource.wrap(logs.flows(rows, Duration.ofMinutes(5)))));
    check.run();
  }

  /** Leaves it to the test when the periodic task runs. */
  private final class HandCranked extends ScheduledThreadPoolExecutor {
    HandCranked() {
      super(1);
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(
        Runnable task, long first, long delay, TimeUnit unit) {
      check = task;
      return super.scheduleWithFixedDelay(task, 1, 1, TimeUnit.DAYS);
    }
  }
}
