package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.engine.LocalPact;
import org.muster.engine.SiteProfile;
import org.muster.sql.reference.ResultRows;
import org.muster.store.SampleRows;
import org.muster.store.database.StoreLimits;

final class SmallStoreSortTest {
  private static final long START = 4_000_000_000_000L;
  private static final int ROWS_OF_A_SEGMENT = 200_000;
  private static final int SEGMENTS = 4;

  /** Each segment can be sorted within the store's memory, but all of them cannot. */
  @Test
  void aSortOfSeveralSegmentsSpills(@TempDir Path folder) throws IOException {
    try (LocalPact pact =
        LocalPact.withoutRowsInMemory(
            folder, new SiteProfile("site", "isp", "eu"), new StoreLimits(64, 1, 0))) {
      for (int day = 0; day < SEGMENTS; day++) {
        long first = START + Duration.ofDays(day).toMillis();
        pact.store(0).append(SampleRows.flows(first, ROWS_OF_A_SEGMENT));
        SampleRows.compact(pact.store(0), 1);
      }
      String sql = "SELECT ts, src_ip, dst_ip, bytes FROM flows ORDER BY ts DESC LIMIT 10000";

      ResultRows latest =
          ResultRows.parse(List.of(), pact.run(new Planner().plan(sql, Instant.EPOCH), 1));

      long end = START + Duration.ofDays(SEGMENTS - 1).toMillis() + ROWS_OF_A_SEGMENT;
      assertThat(latest.rows()).hasSize(10_000);
      assertThat(Instant.parse(latest.rows().getLast().getFirst().asText()))
          .isEqualTo(Instant.ofEpochMilli(end - 10_000));
    }
  }
}
