package org.muster.sql.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Plan;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;

class SweepTest {
  private static final Instant NOW = Instant.parse("2027-01-04T13:00:00Z");
  private static final String RECENT = "ts > now() - INTERVAL '5 minutes'";
  private static final List<AttachedList> LISTS =
      Stream.of("intel", "friends")
          .map(
              name ->
                  AttachedList.of(
                      name,
                      List.of(new AttachedList.Column("ip", "inet")),
                      List.of(List.of("192.0.2.0/24"), List.of("203.0.113.7"))))
          .toList();

  @ParameterizedTest
  @ValueSource(
      strings = {
        RECENT,
        "ts BETWEEN now() - INTERVAL '1 hour' AND now()",
        "now() - INTERVAL '1 hour' <= ts",
        "now() - ts < INTERVAL '1 hour'",
        "date_trunc('hour', ts) >= date_trunc('hour', now())",
        "ts >= current_date"
      })
  void aSweepIsTheQuestionWithoutItsWindow(String window) {
    String rest = "dst_port = 443 AND extract(hour FROM ts) > 20";
    for (String question :
        List.of(
            "SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip WHERE %s",
            "SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip AND %s",
            "SELECT src_ip FROM (SELECT ts, src_ip, dst_ip, dst_port FROM flows UNION ALL"
                + " SELECT ts, src_ip, dst_ip, dst_port FROM firewall) f, intel WHERE dst_ip <<= ip AND %s")) {
      assertThat(plan(question.formatted(window + " AND " + rest), true))
          .isEqualTo(plan(question.formatted(rest), false));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JOIN intel ON dst_ip <<= ip WHERE true | true
          WHERE dst_ip IN (SELECT ip FROM intel) | true
          WHERE dst_ip <<= ANY (SELECT ip FROM intel) | true
          WHERE (src_ip IN (SELECT ip FROM intel) OR dst_ip IN (SELECT ip FROM intel)) | true
          WHERE EXISTS (SELECT 1 FROM intel WHERE src_ip <<= ip OR dst_ip <<= ip) | true
          LEFT JOIN intel ON dst_ip <<= ip WHERE ip IS NOT NULL | true
          JOIN intel ON dst_ip <<= ip WHERE NOT EXISTS (SELECT 1 FROM friends f WHERE src_ip <<= f.ip) | true
          WHERE dst_ip NOT IN (SELECT ip FROM intel) | false
          WHERE (dst_port = 1 OR NOT EXISTS (SELECT 1 FROM intel WHERE dst_ip <<= ip)) | false
          LEFT JOIN intel ON dst_ip <<= ip WHERE ip IS NULL | false
          JOIN intel ON dst_ip <<= ip WHERE src_ip NOT IN (SELECT ip FROM intel) | false
          WHERE (SELECT count(*) FROM intel WHERE dst_ip = ip) = 0 | false
          WHERE (SELECT count(*) FROM intel) < bytes | false
          """)
  void onlyAListThatIsSoughtIsSwept(String clauses, boolean isSwept) {
    assertThat(swept("SELECT src_ip FROM flows " + clauses + " AND " + RECENT))
        .isEqualTo(isSwept ? Set.of("intel") : Set.of());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip",
        "SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip GROUP BY 1 HAVING min(ts) > now()",
        "SELECT dst_ip FROM flows WHERE " + RECENT + " EXCEPT SELECT ip FROM intel",
        "SELECT dst_ip FROM flows WHERE " + RECENT + " EXCEPT ALL SELECT ip FROM intel"
      })
  void aQuestionThatASweepWouldNotWidenHasNone(String sql) {
    assertThat(swept(sql)).isEmpty();
  }

  private static Set<String> swept(String sql) {
    return new Planner().sweepableLists(sql, new Attachments(LISTS, NetworkDirectory.NONE), NOW);
  }

  private static Plan plan(String sql, boolean isSweep) {
    Attachments attachments = new Attachments(LISTS, NetworkDirectory.NONE, false, isSweep);
    return new Planner().planLocally(sql, attachments, NOW, CostEstimator.TYPICAL, _ -> {});
  }
}
