package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.engine.run.PhysicalPlanner.Engines.IN_MEMORY;
import static org.muster.engine.run.PhysicalPlanner.Engines.IN_MEMORY_THEN_DUCKDB;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.engine.run.PhysicalPlanner;
import org.muster.sql.Planner;

class PhysicalPlannerTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip, sum(bytes) FROM flows WHERE dst_port = 22 GROUP BY 1",
        "SELECT src_ip, sum(bytes) FROM flows WHERE dst_port IN (22, 23) OR proto <> 6 GROUP BY 1",
        "SELECT subnet(src_ip, 24), dst_port, count(*) FILTER (WHERE reply) FROM flows GROUP BY 1, 2",
        "SELECT lower(rule), count(*) FROM firewall WHERE action LIKE 'd%' GROUP BY 1",
        "SELECT region, sum(bytes * coalesce(sampling, 1)) FROM flows JOIN sites USING (site) GROUP BY 1",
        "SELECT site, count(DISTINCT dst_ip) FROM flows WHERE src_ip <<= '10.0.0.0/8' GROUP BY 1",
        "SELECT * FROM flows WHERE '192.0.2.1' IN (src_ip, dst_ip) ORDER BY ts DESC LIMIT 10"
      })
  void sitesComputeEverydayQuestionsInMemory(String sql) {
    assertThat(atSites(sql)).isEqualTo(IN_MEMORY);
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
