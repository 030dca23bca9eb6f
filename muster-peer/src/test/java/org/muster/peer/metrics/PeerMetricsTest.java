package org.muster.peer.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.ingest.sources.Sources;
import org.muster.peer.api.TableCalls;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;

class PeerMetricsTest {
  @Test
  void aSourceIsCountedWithoutGivingAwayItsPath(@TempDir Path folder) throws IOException {
    Path list = Files.writeString(folder.resolve("secret.txt"), "192.0.2.0/24\nnonsense\n");
    PeerMetrics metrics = new PeerMetrics();
    try (SiteStore store = SiteStore.open(folder.resolve("logs"), "a");
        Sources sources = new Sources(store, new FileDisk(folder.resolve("exporters")))) {
      sources.loadBlocklists(List.of(list), List.of());
      metrics.measure(new IdleIntake(), sources.statuses());

      Awaitility.await()
          .untilAsserted(
              () ->
                  assertThat(page(metrics))
                      .contains("{outcome=\"stored\",source=\"blocklist-1\"} 1.0")
                      .contains("{outcome=\"malformed\",source=\"blocklist-1\"} 1.0")
                      .doesNotContain("secret"));
    }
  }

  private static String page(PeerMetrics metrics) {
    return PrometheusTextFormatWriter.create()
        .toDebugString(new MetricSnapshots(metrics.collect(Map.of()).toList()));
  }

  private static final class IdleIntake implements TableCalls.Intake {
    @Override
    public boolean isNoted(long sequence) {
      return true;
    }

    @Override
    public CompletableFuture<TableCalls.Outcome> append(LogBatch batch) {
      return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Admitted> take(Supplier<ImportedRecords> records) {
      return new CompletableFuture<>();
    }
  }
}
