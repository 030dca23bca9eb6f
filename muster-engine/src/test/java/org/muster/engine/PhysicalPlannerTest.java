package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Plan;
import org.muster.engine.physical.PhysicalPlan;
import org.muster.engine.rules.PhysicalPlanner;
import org.muster.sql.Planner;

class PhysicalPlannerTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip, sum(bytes) FROM flows WHERE dst_port = 22 GROUP BY 1",
        "SELECT src_ip, sum(bytes) FROM flows WHERE dst_port IN (22, 23) OR proto <> 6 GROUP BY 1",
        "SELECT subnet(src_ip, 24), dst_port, count(*) FILTER (WHERE reply) FROM flows GROUP BY 1, 2",
        "SELECT lag(ts) OVER (PARTITION BY site ORDER BY ts) FROM flows",
        "SELECT max(sqrt(bytes)) FROM flows WHERE proto = 6",
        "SELECT lower(rule), count(*) FROM firewall WHERE action LIKE 'd%' GROUP BY 1",
        "SELECT region, sum(bytes * coalesce(sampling, 1)) FROM flows JOIN sites USING (site) GROUP BY 1",
        "SELECT site, count(DISTINCT dst_ip) FROM flows WHERE src_ip <<= '10.0.0.0/8' GROUP BY 1",
        "SELECT * FROM flows WHERE '192.0.2.1' IN (src_ip, dst_ip) ORDER BY ts DESC LIMIT 10",
        "SELECT * FROM flows WHERE src_ip <<= ANY (SELECT network FROM blocklist) ORDER BY ts DESC LIMIT 9"
      })
  void sitesComputeEverydayQuestionsInMemory(String sql) {
    assertThat(atSites(sql).inMemory()).isTrue();
  }

  @Test
  void aMovingSumOfDoublesNeedsDuckDb() {
    assertThat(
            atSites("SELECT sum(bytes::float) OVER (PARTITION BY site ORDER BY ts) FROM flows")
                .inMemory())
        .isFalse();
  }

  /**
   * Each question is followed by a part of it, and by what makes the rule miss in that part's
   * place.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
    heaviest groups | SELECT site, src_ip, dst_ip, sum(bytes) FROM flows GROUP BY 1, 2, 3 ORDER BY 4 DESC LIMIT 5 | DESC | ASC
    heaviest groups | SELECT site, src_ip, dst_ip, sum(bytes) / 1e6 FROM flows GROUP BY 1, 2, 3 ORDER BY 4 DESC LIMIT 5 | / 1e6 | / -1e6
    at least 4 rows | SELECT site, src_ip, dst_ip FROM flows GROUP BY 1, 2, 3 HAVING count(*) > 3 | > 3 | < 3
    top-N of each partition | SELECT * FROM (SELECT ts, rank() OVER (PARTITION BY site, proto ORDER BY bytes) AS n FROM flows) f WHERE n < 3 | n < 3 | n > 3
    search of networks | SELECT ts FROM flows f WHERE EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND src_ip <<= network) | src_ip <<= network | subnet(src_ip, 24) = network
    on the blocklist | SELECT ts, network FROM flows f JOIN blocklist b ON b.site = f.site AND src_ip <<= network | f JOIN | f LEFT JOIN
    without the buckets | SELECT f.ts FROM flows f JOIN firewall w USING (site, src_ip) WHERE f.ts - w.ts BETWEEN INTERVAL '0 s' AND INTERVAL '9 s' | 9 s | 9 h
    estimates put first | SELECT site, src_ip, avg(bytes) FROM flows GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5 | avg | stddev
    keys of the join | SELECT ts FROM flows WHERE (site, src_ip) IN (SELECT site, src_ip FROM firewall GROUP BY 1, 2 HAVING count(*) > 9) | ) IN | ) NOT IN
    """)
  void aRuleFiresOnlyWhereItHolds(String step, String sql, String part, String miss) {
    assertThat(atSites(sql).describe()).anyMatch(line -> line.contains(step));
    assertThat(atSites(sql.replace(part, miss)).describe()).noneMatch(line -> line.contains(step));
  }

  @Test
  void aJoinPrunesTheLogsByEachOfItsKeys() {
    String sql =
        """
        SELECT name, count(DISTINCT dst_ip) FROM flows
        JOIN (VALUES (6, 22, 'ssh'), (17, 161, 'snmp')) v(proto, dst_port, name) USING (proto, dst_port)
        GROUP BY 1""";
    assertThat(atSites(sql).describe())
        .filteredOn(line -> line.contains("keys of the join"))
        .hasSize(2);
  }

  @Test
  void theBlocklistPrunesTheLogsBeforeTheyAreGrouped() {
    String sql =
        """
        SELECT f.site, src_ip, reason, count(*) FROM flows f
        JOIN blocklist b ON b.site = f.site AND dst_ip <<= network GROUP BY 1, 2, 3""";
    assertThat(atSites(sql).describe())
        .map(String::strip)
        .containsSequence("prune to addresses on the blocklist", "scan");
  }

  @Test
  void explainShowsWhichStepsAreLeftToDuckDb() {
    Plan plan =
        new Planner().plan("SELECT max(to_hex(bytes)) FROM flows WHERE proto = 6", Instant.EPOCH);
    assertThat(PhysicalPlanner.explain(plan, 0))
        .map(String::strip)
        .containsSubsequence(
            "Computed by DuckDB, at least in part", "aggregate (DuckDB)", "filter", "scan");
  }

  private static PhysicalPlan atSites(String sql) {
    return PhysicalPlanner.plan(new Planner().plan(sql, Instant.EPOCH), 0);
  }
}
