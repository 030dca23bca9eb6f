package org.muster.peer.policy;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.peer.policy.SampleQuestions.plan;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TracerTest {
  private static final Policy COARSE =
      Policy.STANDARD
          .with("flows.dst_ip", "/24 /48")
          .with("flows.ts", "5m")
          .with("firewall.rule", "never");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT subnet(dst_ip, 24), count(*) FROM flows GROUP BY 1",
        "SELECT count(*) FROM flows WHERE dst_ip <<= '10.1.0.0/16' AND family(dst_ip) = 4",
        "SELECT time_bucket(INTERVAL '10' MINUTE, ts), count(*) FROM flows WHERE ts >= now() - INTERVAL '1' HOUR GROUP BY 1",
        "SELECT action, count(*) FROM firewall GROUP BY 1"
      })
  void aColumnMayBeUsedAsCoarselyAsItsRuleSays(String sql) {
    assertThatCode(() -> trace(sql, COARSE)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT dst_ip FROM flows",
        "SELECT subnet(dst_ip, 25) FROM flows",
        "SELECT subnet(dst_ip, 24, 64) FROM flows",
        "SELECT subnet(dst_ip, proto) FROM flows",
        "SELECT max(host(dst_ip)) FROM flows",
        "SELECT subnet(dst_ip + 1, 24) FROM flows",
        "SELECT dst_ip & '0.0.0.255' FROM flows",
        "SELECT sum(dst_ip - '10.0.0.0') FROM flows",
        "SELECT array_agg(DISTINCT dst_ip) FROM flows",
        "SELECT count(*) FROM flows WHERE dst_ip = '10.1.2.3'",
        "SELECT count(*) FROM flows WHERE dst_ip <<= '10.1.2.0/30'",
        "SELECT bytes FROM flows ORDER BY dst_ip LIMIT 1",
        "SELECT src_ip FROM flows UNION ALL SELECT dst_ip FROM flows",
        "SELECT min(ts) FROM flows",
        "SELECT time_bucket(INTERVAL '7' MINUTE, ts) FROM flows",
        "SELECT count(*) FROM firewall WHERE rule LIKE 'a%'"
      })
  void andInNoOtherWay(String sql) {
    assertThatThrownBy(() -> trace(sql, COARSE)).hasMessageContaining("may be used");
  }

  private static void trace(String sql, Policy policy) throws Declined {
    PlanTracer.releasedColumns(plan(sql), policy);
  }
}
