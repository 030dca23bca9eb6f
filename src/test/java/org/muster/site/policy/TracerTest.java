package org.muster.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.site.policy.SampleQuestions.plan;

import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TracerTest {
  private static final Policy COARSE =
      Policy.STANDARD
          .with("flows.dst_ip", "/24 /48")
          .with("flows.ts", "5m")
          .with("firewall.rule", "never");

  @Test
  void theAttackLoadTakesOnlySummaries() throws Declined {
    for (String sql : SampleQuestions.ATTACK_LOAD) {
      assertThat(finest(sql, Policy.STANDARD)).as(sql).isEqualTo(Resource.SUMMARY_ROWS);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SUMMARY_ROWS | SELECT src_ip, time_bucket(INTERVAL '1' MINUTE, ts), sum(bytes) FROM flows GROUP BY 1, 2
          SUMMARY_ROWS | SELECT site, src_ip, count(DISTINCT dst_ip) FROM flows GROUP BY 1, 2
          PAIR_ROWS    | SELECT src_ip, count(DISTINCT dst_ip) FROM flows GROUP BY 1
          PAIR_ROWS    | SELECT src_ip, src_port, bytes FROM flows
          RECORD_ROWS  | SELECT * FROM flows
          RECORD_ROWS  | SELECT DISTINCT ts, src_ip, dst_ip FROM flows
          RECORD_ROWS  | SELECT src_ip, dst_ip, min(ts) FROM firewall GROUP BY 1, 2
          RECORD_ROWS  | SELECT src_ip, time_bucket(INTERVAL '1' SECOND, ts), count(*) FROM flows GROUP BY 1, 2
          RECORD_ROWS  | SELECT DISTINCT host(src_ip), extract(epoch FROM ts) FROM flows
          RECORD_ROWS  | SELECT DISTINCT f.ts, b.network FROM flows f JOIN blocklist b ON b.site = f.site AND f.src_ip <<= b.network
          """)
  void rowsAreClassedByWhatTheyCanGiveAway(Resource expected, String sql) throws Declined {
    assertThat(finest(sql, Policy.STANDARD)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT subnet(dst_ip, 24), count(*) FROM flows GROUP BY 1",
        "SELECT count(*) FROM flows WHERE dst_ip <<= '10.1.0.0/16' AND family(dst_ip) = 4",
        "SELECT time_bucket(INTERVAL '10' MINUTE, ts), count(*) FROM flows WHERE ts >= now() - INTERVAL '1' HOUR GROUP BY 1",
        "SELECT action, count(*) FROM firewall GROUP BY 1"
      })
  void aColumnMayBeUsedAsCoarselyAsItsRuleSays(String sql) {
    assertThatCode(() -> finest(sql, COARSE)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT dst_ip FROM flows",
        "SELECT subnet(dst_ip, 25) FROM flows",
        "SELECT subnet(dst_ip, 24, 64) FROM flows",
        "SELECT subnet(dst_ip, proto) FROM flows",
        "SELECT max(host(dst_ip)) FROM flows",
        "SELECT count(*) FROM flows WHERE dst_ip = '10.1.2.3'",
        "SELECT count(*) FROM flows WHERE dst_ip <<= '10.1.2.0/30'",
        "SELECT bytes FROM flows ORDER BY dst_ip LIMIT 1",
        "SELECT src_ip FROM flows UNION ALL SELECT dst_ip FROM flows",
        "SELECT min(ts) FROM flows",
        "SELECT time_bucket(INTERVAL '7' MINUTE, ts) FROM flows",
        "SELECT count(*) FROM firewall WHERE rule LIKE 'a%'"
      })
  void andInNoOtherWay(String sql) {
    assertThatThrownBy(() -> finest(sql, COARSE)).hasMessageContaining("may be used");
  }

  private static Resource finest(String sql, Policy policy) throws Declined {
    return PlanTracer.outputs(plan(sql), policy).values().stream()
        .map(Lineage::detail)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }
}
