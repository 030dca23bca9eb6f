package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.engine.run.PhysicalPlanner.Engines.IN_MEMORY;
import static org.muster.engine.run.PhysicalPlanner.Engines.IN_MEMORY_THEN_DUCKDB;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.muster.engine.run.PhysicalPlanner;
import org.muster.sql.Planner;

class PhysicalPlannerTest {
  @Test
  void sitesComputeTotalsInMemory() {
    assertThat(atSites("SELECT src_ip, sum(bytes) FROM flows WHERE dst_port = 22 GROUP BY 1"))
        .isEqualTo(IN_MEMORY);
  }

  @Test
  void windowFunctionsNeedDuckDb() {
    assertThat(atSites("SELECT lag(ts) OVER (PARTITION BY site ORDER BY ts) FROM flows"))
        .isEqualTo(IN_MEMORY_THEN_DUCKDB);
  }

  private static PhysicalPlanner.Engines atSites(String sql) {
    return PhysicalPlanner.enginesOf(new Planner().plan(sql, Instant.EPOCH), 0);
  }
}
