package org.muster.sql.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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
        "ts >= current_date",
        "ts::date = current_date",
        "ts >= now() - INTERVAL '1 day' AND ts + coalesce(dst_port, 0) * INTERVAL '1 millisecond' >= now() - INTERVAL '15 minutes'"
      })
  void aSweepIsTheQuestionWithoutItsWindow(String window) {
    String rest = "dst_port = 443 AND extract(hour FROM ts) > 20";
    for (String question :
        List.of(
            "SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip WHERE %s",
            "SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip AND %s",
            "SELECT src_ip FROM (SELECT ts, src_ip, dst_ip, dst_port FROM flows UNION ALL"
                + " SELECT ts, src_ip, dst_ip, dst_port FROM firewall) f, intel WHERE dst_ip <<= ip AND %s")) {
      assertThat(sweep(question.formatted(window + " AND " + rest) + " LIMIT 50"))
          .isEqualTo(sweep(question.formatted(rest)))
          .isEqualTo(plan(question.formatted("ts <= now() AND " + rest), OptionalLong.empty()));
      assertThat(swept(question.formatted(window))).containsExactly("intel");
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
          WHERE src_ip IN (SELECT ip FROM intel) AND dst_ip IN (SELECT ip FROM intel) | false
          JOIN intel a ON src_ip <<= a.ip JOIN intel b ON dst_ip <<= b.ip WHERE true | false
          JOIN intel ON dst_ip <<= ip WHERE NOT EXISTS (SELECT 1 FROM blocklist b WHERE b.network >>= dst_ip) | true
          JOIN intel ON dst_ip <<= ip WHERE ts > '2026-12-01' | true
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
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WHERE ($ AND dst_port = 1) OR ($ AND dst_port = 2) GROUP BY 1, 2 | true
          WHERE $ GROUP BY 1, 2 HAVING count(*) > 3 AND sum(bytes) >= 100 | true
          WHERE $ GROUP BY 1, 2 ORDER BY count(*) DESC LIMIT 5 | true
          WHERE $ GROUP BY 1, 2 HAVING count(DISTINCT dst_port) > 3 | true
          WHERE $ GROUP BY 1, 2 HAVING count(DISTINCT ip) > 1 | false
          WHERE $ GROUP BY 1, 2 HAVING count(*) < 3 | false
          WHERE $ GROUP BY 1, 2 HAVING avg(bytes) > 3 | false
          WHERE $ GROUP BY 1, 2 HAVING sum(bytes - 500) > 3 | false
          WHERE $ GROUP BY 1, 2 HAVING min(ts) > now() - INTERVAL '1 minute' | false
          WHERE $ GROUP BY 1, 2 ORDER BY 1 LIMIT 5 OFFSET 5 | false
          WHERE $ AND NOT EXISTS (SELECT 1 FROM flows o WHERE o.src_ip = f.src_ip AND o.ts < now() - INTERVAL '5 minutes') | false
          WHERE ts > (SELECT now() - INTERVAL '5 minutes') AND ts <= now() | false
          WHERE extract(epoch FROM ts) > extract(epoch FROM now()) - 300 | false
          WHERE $ AND bytes > (SELECT max(bytes) FROM flows WHERE $) | false
          """)
  void aShapeIsSweptOnlyIfThatFindsAllAndOtherwiseSaysSo(String clauses, boolean isSwept) {
    WatchShape shape =
        shape(
            "SELECT src_ip, dst_ip FROM flows f JOIN intel ON dst_ip <<= ip "
                + clauses.replace("$", RECENT));

    assertThat(isSwept ? shape.sweepable() : shape.unsweepable()).containsExactly("intel");
    assertThat(isSwept ? shape.unsweepable() : shape.sweepable()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip WHERE $ GROUP BY 1 HAVING count(*) > 3",
        "SELECT src_ip FROM flows WHERE $ AND dst_ip IN (SELECT ip FROM intel GROUP BY 1 HAVING count(*) > 1)",
        "SELECT * FROM (SELECT dst_ip FROM flows WHERE $ ORDER BY bytes LIMIT 9) f JOIN intel ON dst_ip <<= ip",
        "SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip GROUP BY 1 HAVING min(ts) > now()",
        "SELECT dst_ip FROM flows WHERE $ EXCEPT SELECT ip FROM intel",
        "SELECT dst_ip FROM flows WHERE $ EXCEPT ALL SELECT ip FROM intel"
      })
  void norAreThese(String sql) {
    assertThat(swept(sql.replace("$", RECENT))).isEmpty();
  }

  @Test
  void neitherAListOfExceptionsNorAQuestionWithoutAWindowNeedsASweep() {
    assertThat(shape("SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip").isDated()).isFalse();
    assertThat(shape("SELECT now() - ts FROM flows").isDated()).isFalse();
    for (String test :
        List.of(
            "NOT EXISTS (SELECT 1 FROM friends WHERE src_ip <<= ip)",
            "src_ip NOT IN (SELECT ip FROM friends)")) {
      assertThat(shape("SELECT 1 FROM flows WHERE %s AND %s".formatted(RECENT, test)).unsweepable())
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WHERE ts > now() - INTERVAL '5 minutes' | 299999 | 0 | true
          WHERE now() - ts <= INTERVAL '5 minutes' | 299999 | 0 | true
          WHERE ts BETWEEN now() - INTERVAL '15 minutes' AND now() - INTERVAL '1 second' | 899999 | 1000 | false
          WHERE ts + INTERVAL '5 minutes' > now() | 299999 | 0 | true
          WHERE ts - INTERVAL '10 minutes' > now() - INTERVAL '15 minutes' | 299999 | 0 | true
          WHERE date_trunc('minute', ts) = date_trunc('minute', now()) - INTERVAL '1 minute' | 60000 | 1 | false
          WHERE ts >= date_trunc('day', now()) | 46800000 | 0 | true
          WHERE ts::date = current_date | 46800000 | 0 | true
          WHERE ts > now() - INTERVAL '1 day' GROUP BY 1 HAVING min(ts) >= now() - INTERVAL '1 minute' | 59999 | 0 | false
          WHERE ts >= now() - INTERVAL '1 minute' GROUP BY 1 HAVING count(*) > 3 | 59999 | 0 | false
          WHERE ts >= now() - INTERVAL '1 minute' LIMIT 5 | 59999 | 0 | false
          WHERE ts >= (SELECT now() - INTERVAL '1 minute') | 59999 | 0 | false
          """)
  void theLatestWindowIsFound(String clauses, long firstAgo, long lastAgo, boolean isPerRecord) {
    WatchShape shape = shape("SELECT src_ip FROM flows " + clauses);
    long now = NOW.toEpochMilli();

    assertThat(shape.window().orElseThrow().first(now)).isEqualTo(now - firstAgo);
    assertThat(shape.window().orElseThrow().last(now)).isEqualTo(now - lastAgo);
    assertThat(shape.isObscure()).isFalse();
    assertThat(shape.isPerRecord()).isEqualTo(isPerRecord);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ts > $3600s AND src_ip NOT IN (SELECT src_ip FROM flows WHERE ts < $5s) | 5
          ts > $3600s EXCEPT SELECT src_ip FROM flows WHERE ts <= $5s | 5
          ts BETWEEN $35s AND $30s UNION SELECT src_ip FROM firewall WHERE ts > $25s | 5
          ts BETWEEN $60s AND $5s UNION SELECT src_ip FROM firewall WHERE ts BETWEEN $60s AND $5s | 55
          ts BETWEEN $60s AND now() AND src_ip IN (SELECT src_ip FROM firewall) | 60
          ts > $60s GROUP BY 1 HAVING max(ts) - min(ts) > INTERVAL '1 second' | 60
          src_ip NOT IN (SELECT src_ip FROM flows WHERE ts < $5s) | 5
          src_ip NOT IN (SELECT src_ip FROM flows WHERE ts < date_trunc('minute', now())) | 60
          ts > $3600s GROUP BY 1 HAVING count(*) FILTER (WHERE ts < $5s) = 0 | 5
          ts > $3600s GROUP BY 1 HAVING sum(CASE WHEN ts < $5s THEN 1 ELSE 0 END) = 0 | 5
          ts > $3600s GROUP BY 1 HAVING NOT bool_or(ts <= $5s) AND bool_or(ts >= $5s) | 5
          ts > $3600s AND (ts < $5s OR dst_port = 23) GROUP BY 1 HAVING min(dst_port) = 23 | 5
          ts > $600s AND src_ip NOT IN (SELECT src_ip FROM flows WHERE ts > $540s) | 60
          ts > $600s EXCEPT SELECT src_ip FROM flows WHERE ts > $540s | 60
          ts > $600s GROUP BY 1 HAVING count(*) FILTER (WHERE ts > $540s) = 0 | 60
          ts > $600s AND (SELECT count(*) FROM firewall WHERE ts > $540s) = 0 | 60
          ts BETWEEN (SELECT $35s) AND (SELECT $30s) | 5
          ts > $600s AND src_ip IN (SELECT src_ip FROM firewall WHERE ts > $605s) | 600
          ts > $600s AND src_ip NOT IN (SELECT src_ip FROM firewall WHERE ts > $605s) | 600
          ts BETWEEN $60s AND $5s GROUP BY 1 HAVING count(*) > 3 | 55
          ts > $60s AND extract(hour FROM ts::timestamptz AT TIME ZONE 'Europe/Berlin') < 6 | 60
          ts > $60s AND ts = (SELECT max(ts) FROM flows) ORDER BY ts DESC LIMIT 5 | 60
          ts > $60s AND ts < (SELECT min(ts) FROM firewall) + INTERVAL '1 hour' | 60
          ts > $60s AND NOT EXISTS (SELECT 1 FROM firewall w WHERE w.src_ip = flows.src_ip AND w.ts < flows.ts) | 60
          ts > $60s AND (SELECT count(*) FROM firewall w WHERE w.ts < flows.ts) = 0 | 60
          """)
  void noRecordCanFallBetweenTwoTicks(String clauses, int seconds) {
    WatchShape shape =
        shape(
            "SELECT src_ip FROM flows WHERE "
                + clauses.replaceAll("\\$(\\d+s)", "now() - INTERVAL '$1'"));

    assertThat(shape.isObscure()).isFalse();
    assertThat(shape.window().orElseThrow().stride())
        .isBetween(seconds * 1000L - 1, seconds * 1000L + 1);
  }

  @Test
  void aWindowThatBeginsAtAWholeHourLastReachesItJustBeforeTheNext() {
    Window window =
        shape("SELECT 1 FROM flows WHERE ts >= date_trunc('hour', now())").window().orElseThrow();

    assertThat(window.lastReaching(NOW.plusSeconds(7_300).toEpochMilli()))
        .isEqualTo(NOW.plusSeconds(10_800).toEpochMilli() - 1);
    assertThat(window.stride()).isEqualTo(3_600_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "extract(epoch FROM ts) > extract(epoch FROM now()) - 300",
        "date_trunc('hour', ts) > now() - INTERVAL '5 minutes'",
        "ts > (SELECT max(ts) FROM flows) - INTERVAL '5 minutes'",
        "ts >= (SELECT date_trunc('hour', max(ts)) FROM firewall)",
        "ts > (SELECT ts FROM flows ORDER BY ts DESC LIMIT 1) - INTERVAL '5 s'",
        "true GROUP BY src_ip HAVING max(ts) > (SELECT max(ts) FROM flows) - INTERVAL '5 s'",
        "extract(epoch FROM ts) > (SELECT max(extract(epoch FROM ts)) FROM flows) - 5",
        "date_trunc('minute', ts) = (SELECT date_trunc('minute', max(ts)) FROM flows)",
        "ts > (SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY ts) FROM flows)",
        "src_ip IN (SELECT src_ip FROM flows ORDER BY ts DESC LIMIT 100)",
        "src_ip IN (SELECT src_ip FROM (SELECT src_ip, rank() OVER (ORDER BY ts DESC) n FROM flows) r WHERE n < 9)",
        "EXISTS (SELECT 1 FROM (SELECT DISTINCT ON (site) ts FROM flows ORDER BY site, ts DESC) l WHERE flows.ts > l.ts - INTERVAL '5 s')",
        "NOT EXISTS (SELECT 1 FROM flows g WHERE g.site = flows.site AND g.ts > flows.ts + INTERVAL '5 s')",
        "(SELECT count(*) FROM flows g WHERE g.site = flows.site AND g.ts > flows.ts + INTERVAL '5 s') = 0",
        "src_ip IN (SELECT src_ip FROM (SELECT src_ip, count(*) OVER (ORDER BY ts DESC) n FROM flows) r WHERE n < 9)",
        "EXISTS (SELECT 1 FROM (SELECT date_trunc('minute', ts) m FROM flows) f WHERE m = (SELECT max(date_trunc('minute', ts)) FROM flows))",
        "ts > (SELECT now() - INTERVAL '1 hour') + INTERVAL '3595 s'",
        "ts::timestamptz AT TIME ZONE 'America/Lima' > now()::timestamptz AT TIME ZONE 'America/Lima' - INTERVAL '5 s'",
        "ts > now() - INTERVAL '61 minutes' AND src_ip NOT IN (SELECT src_ip FROM flows WHERE ts >= date_trunc('hour', now()))"
      })
  void aWindowThatCannotBeFoundIsObscure(String window) {
    assertThat(shape("SELECT 1 FROM flows WHERE " + window).isObscure()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN ports ON dst_ip = ip AND dst_port = port WHERE score > 5",
        "JOIN ports ON dst_ip <<= ip WHERE (dst_port = port OR score > 5)",
        "WHERE (dst_ip, dst_port) IN (SELECT ip, port FROM ports WHERE score > 5)",
        "WHERE EXISTS (SELECT 1 FROM ports WHERE ip = dst_ip AND port <= dst_port)",
        "JOIN (SELECT ip, port + 1 AS next, max(score) FROM ports GROUP BY 1, 2) p ON (dst_ip, dst_port) = (ip, next) WHERE true"
      })
  void onlyColumnsThatAreComparedWithRecordsAreMatched(String matching) {
    AttachedList ports =
        AttachedList.of(
            "ports",
            List.of(
                new AttachedList.Column("ip", "inet"),
                new AttachedList.Column("score", "bigint"),
                new AttachedList.Column("port", "bigint")),
            List.of(List.of("192.0.2.1", "7", "80")));
    WatchShape shape =
        new Planner()
            .shapeOf(
                "SELECT * FROM flows " + matching + " AND " + RECENT,
                new Attachments(List.of(ports), NetworkDirectory.NONE),
                NOW);
    assertThat(shape.matched().get("ports")).containsExactlyInAnyOrder(0, 2);
  }

  @ParameterizedTest
  @MethodSource("org.muster.sql.Cookbook#questions")
  void theCookbooksQuestionsNeedNoWarningAndNoShortInterval(String sql) {
    assertThat(shape(sql).isObscure()).isFalse();
    assertThat(shape(sql).window().map(Window::stride).orElse(Long.MAX_VALUE))
        .isGreaterThanOrEqualTo(299_999);
  }

  private static Set<String> swept(String sql) {
    return shape(sql).sweepable();
  }

  private static WatchShape shape(String sql) {
    return new Planner().shapeOf(sql, new Attachments(LISTS, NetworkDirectory.NONE), NOW);
  }

  private static Plan sweep(String sql) {
    return plan(sql, OptionalLong.of(Long.MIN_VALUE));
  }

  private static Plan plan(String sql, OptionalLong sweptFrom) {
    Attachments attachments =
        new Attachments(LISTS, NetworkDirectory.NONE, false, sweptFrom, OptionalLong.empty());
    return new Planner().planLocally(sql, attachments, NOW, CostEstimator.TYPICAL, _ -> {});
  }
}
