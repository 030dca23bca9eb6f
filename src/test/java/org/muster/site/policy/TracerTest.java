package org.muster.site.policy;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.site.policy.SampleQuestions.plan;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.IpNetwork;

class TracerTest {
  private static final Policy COARSE =
      Policy.STANDARD
          .with("flows.dst_ip", "/24 /48")
          .with("flows.ts", "5m")
          .with("firewall.rule", "never");

  private static final Policy OWN_HOSTS =
      Policy.STANDARD.with(
          new OwnHosts(List.of(IpNetwork.parse("10.0.0.0/8")), OwnHosts.NONE.finest()));

  @Test
  void theAttackLoadNamesNoOwnHost() {
    for (String sql : SampleQuestions.ATTACK_LOAD) {
      assertThatCode(() -> trace(sql, OWN_HOSTS)).as(sql).doesNotThrowAnyException();
    }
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM flows WHERE src_ip = '10.1.2.3'",
        "SELECT count(*) FROM flows WHERE dst_ip <<= '10.1.2.128/25'",
        "SELECT site, max(host(dst_ip)) FROM flows GROUP BY 1",
        "SELECT count(*) FROM flows WHERE CAST(dst_ip AS text) LIKE '10.1.2.3%'"
      })
  void anOwnHostCanBeNeitherNamedNorDisguised(String sql) {
    assertThatThrownBy(() -> trace(sql, OWN_HOSTS)).hasMessageContaining("this site's own");
  }

  private static void trace(String sql, Policy policy) throws Declined {
    PlanTracer.releasedColumns(plan(sql), policy);
  }
}
