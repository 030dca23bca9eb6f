package org.muster.testkit.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.store.SiteStore;

class FeederTest {
  private static final String SITE = "site-0003";

  @TempDir Path folder;

  /** A snapshot's ID hashes every value of every batch, so equal IDs mean equal logs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void aRestartedFeederStoresWhatTheBatchesTextsHold(boolean twoWay) throws Exception {
    LogDesign scenario =
        new LogDesign(
            5,
            0.01,
            System.currentTimeMillis() - 180_000,
            7,
            twoWay ? new LogDesign.TwoWay(3, 1000) : null);
    try (SiteStore fed = SiteStore.open(folder.resolve("fed"), SITE);
        SiteStore loaded = SiteStore.open(folder.resolve("loaded"), SITE)) {
      Feeder.start(fed, scenario, SITE).close();
      assertThat(fed.head().sequence()).isGreaterThanOrEqualTo(Batch.lastOfHistory(scenario));
      try (Feeder _ = Feeder.start(fed, scenario, SITE)) {
        while (fed.head().sequence() < Batch.lastOfHistory(scenario) + 21) {
          Thread.sleep(10);
        }
      }

      SiteLogs logs = scenario.site(3);
      for (long sequence = 1; sequence <= fed.head().sequence(); sequence++) {
        Batch batch = logs.batch(sequence);
        byte[] text = BatchText.csv(logs, batch).getBytes(UTF_8);
        loaded.appendCsv(batch.table(), new ByteArrayInputStream(text), null);
      }
      assertThat(fed.head().snapshot()).isEqualTo(loaded.head().snapshot());
    }
  }
}
