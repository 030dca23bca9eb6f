package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.engine.rows.Fallback;
import org.muster.testkit.synthetic.LogDesign;

class YoungSiteTest {
  private static final long ORIGIN = 4_000_000_000_000L;
  private static final String ALL = "SELECT src_ip, count(*), min(ts) FROM flows %s GROUP BY 1";

  @ParameterizedTest
  @CsvSource({"15, true", "120, false"})
  void aQuestionWithNoWindowReadsTheCopyOnlyIfThatHasEveryRow(
      int historyMinutes, boolean isWhole, @TempDir Path directory) throws IOException {
    LogDesign design = new LogDesign(1, 0.02, ORIGIN, historyMinutes);
    try (TwinSites twins = new TwinSites(directory, design, 0, 80 << 20)) {
      assertThat(twins.fallbacksOf(ALL.formatted(""))).containsOnly(Fallback.Reason.ROWS_ON_DISK);
      assertThat(twins.fallbacksOf(ALL.formatted("WHERE ts > now() - INTERVAL '1 hour'")))
          .isEmpty();

      assertThat(twins.fallbacksOf(ALL.formatted("")).isEmpty()).isEqualTo(isWhole);
      twins.ingestFor(30_000);
      assertThat(twins.fallbacksOf(ALL.formatted("")).isEmpty()).isEqualTo(isWhole);
    }
  }
}
