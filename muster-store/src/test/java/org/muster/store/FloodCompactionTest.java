package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.store.database.Database;
import org.muster.store.database.StoreLimits;

/** Each flow has a source of its own, and the store has the memory that a peer of 1g gives it. */
class FloodCompactionTest {
  private static final StoreLimits SMALL = new StoreLimits(64, 1, 0);

  @TempDir Path folder;

  @Test
  void aSmallStoreCompactsAFlood() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site", SMALL, List.of())) {
      for (int batch = 0; batch < 26; batch++) {
        store.append(flows(batch, 50_000));
      }
      store.append(flows(Duration.ofDays(1).toMillis(), 1));

      SampleRows.compact(store, 250_000);

      assertThat(count(store, Table.FLOWS)).isEqualTo(1_300_001);
      OptionalLong uncompacted =
          store.onWriter(connection -> Database.number(connection, "SELECT count(*) FROM flows"));
      assertThat(uncompacted).hasValue(1);
    }
  }
}
