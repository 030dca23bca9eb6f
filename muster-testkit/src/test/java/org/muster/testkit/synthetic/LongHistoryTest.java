package org.muster.testkit.synthetic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.LogBatch;
import org.muster.store.database.StoreLimits;

class LongHistoryTest {
  private static final String CONTENT = "count(*), sum(hash(*COLUMNS(*)))";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStoresTheRowsThatOrdinaryBatchesWould(boolean twoWay) throws Exception {
    LogDesign design =
        new LogDesign(3, 0.01, 1_800_000_123_456L, 5, twoWay ? new LogDesign.TwoWay(0, 0) : null)
            .withLongHistory(0.002);
    SiteLogs logs = design.site(0);
    LongHistory.write(design, folder.resolve("bulk"), "site-0000");
    try (SiteStore bulk = SiteStore.open(folder.resolve("bulk"), "site-0000");
        SiteStore plain =
            SiteStore.open(
                folder.resolve("plain"), "site-0000", StoreLimits.DEFAULT, logs.networks())) {
      for (long sequence = 1; sequence <= bulk.head().sequence(); sequence++) {
        Batch batch = logs.batch(sequence);
        List<Row> rows = new ArrayList<>();
        logs.scan(
            batch,
            row ->
                rows.add(
                    batch.table() == Table.FLOWS ? Feeder.flow(row) : Feeder.firewallEvent(row)));
        assertThat(rows).hasSizeGreaterThan(5_000);
        plain.append(LogBatch.of(batch.table(), rows));
      }
      assertThat(bulk.head().newestRecord()).isPresent().isEqualTo(plain.head().newestRecord());
      try (Snapshot actual = bulk.pin();
          Snapshot expected = plain.pin()) {
        for (Table table : LongHistory.BATCHES) {
          assertThat(SampleRows.select(actual, CONTENT, table))
              .isEqualTo(SampleRows.select(expected, CONTENT, table));
        }
      }
    }
  }
}
