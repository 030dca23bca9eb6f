package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rules.PhysicalPlanner;
import org.muster.sql.Planner;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Holds the in-memory engine to the bytes that DuckDB sends.
 *
 * <p>For a long run: {@code -Dtest=InMemoryEngineTest -Dhunt.rounds=10 -Dhunt.scale=0.3}.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class InMemoryEngineTest {
  private static final int ROUNDS = Integer.getInteger("hunt.rounds", 1);
  private static final double SCALE = Double.parseDouble(System.getProperty("hunt.scale", "0.1"));

  private final LogDesign design =
      new LogDesign(1, SCALE, 4_000_000_000_000L, 25, new LogDesign.TwoWay(0, 0));
  @AutoClose TwinSites twins;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    twins = new TwinSites(directory, design, 0, 512 << 20);
  }

  /** The spellings of a question share conjuncts and totals, and logs arrive between them. */
  @Test
  void everyQuestionOfTheHuntSendsTheSameBytes() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < ROUNDS; round++) {
      for (Shape shape : new HuntQuestions(design, 3000).shapes()) {
        for (BenchQuestion question : shape.draw(random)) {
          twins.ingestFor(random.nextInt(4000));
          assertThat(twins.agreed(question.sql()).hasRows()).as(question.sql()).isTrue();
        }
      }
    }
    assertThat(twins.inMemory.workers().memory().copiedBytes()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(bytes / (proto - 6)) FROM flows WHERE %s",
        "SELECT count(*) FROM flows WHERE %s AND bytes %% (proto - 6) = 1",
        "SELECT max(dst_port * 1000000) FROM flows WHERE %s",
        "SELECT max(bytes + 9223372036854775800) FROM flows WHERE %s",
        "SELECT max(-9223372036854775800 - bytes) FROM flows WHERE %s",
        "SELECT max(bytes * 4611686018427387904) FROM flows WHERE %s",
        "SELECT max((bytes + 2147483640)::integer) FROM flows WHERE %s",
        "SELECT max(action::integer) FROM firewall WHERE %s"
      })
  void aValueThatFailsInDuckDbFailsInMemory(String sql) {
    assertThat(twins.agreed(recent(sql)).hasFailure()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(bytes / (proto - 6)) FROM flows WHERE %s AND proto <> 6",
        "SELECT count(*) FROM flows WHERE %s AND proto <> 6 AND bytes / (proto - 6) > 9",
        "SELECT sum(CASE WHEN proto <> 6 THEN bytes / (proto - 6) END) FROM flows WHERE %s",
        "SELECT max(dst_port * 1000000) FROM flows WHERE %s AND dst_port < 1024",
        "SELECT sum(bytes / nullif(proto - 6, 0)) FROM flows WHERE %s",
        "SELECT max(CASE WHEN action = '1' THEN action::integer END) FROM firewall WHERE %s"
      })
  void aRowThatIsExcludedFailsInNeither(String sql) {
    assertThat(twins.agreed(recent(sql)).hasRows()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM flows WHERE %s AND dst_port IN (4294967318, 443)",
        "SELECT count(*) FROM flows WHERE %s AND (src_ip <<= '::/0' OR dst_ip <<= '128.0.0.0/1')",
        "SELECT count(*) FROM flows WHERE %s AND src_ip > '8000::' AND -dst_port < -22",
        "SELECT count(*) FROM flows WHERE %s AND ip_in(subnet(src_ip, 0), subnet(src_ip, 1))",
        "SELECT count(*) FROM flows WHERE %s AND duration_ms * 0 IS NOT DISTINCT FROM tcp_flags",
        "SELECT count(*) FROM flows WHERE %s AND (tcp_flags = 2 OR reply) IS NULL",
        "SELECT sum(bytes::numeric * bytes * 1000000), sum(-packets / 2) FROM flows WHERE %s",
        "SELECT upper(rule), count(*) FROM firewall WHERE %s AND rule LIKE '%%1%%' GROUP BY 1",
        "SELECT site, tcp_flags, count(DISTINCT direction), sum(DISTINCT packets) FROM flows WHERE %s GROUP BY 1, 2",
        "SELECT kind, src_ip, region, max(bytes), count(DISTINCT proto) FROM sites JOIN flows USING (site) WHERE %s GROUP BY 1, 2, 3",
        "SELECT kind, count(*) FROM sites JOIN flows USING (site) WHERE %s AND bytes < 0 GROUP BY 1",
        "SELECT * FROM flows WHERE %s ORDER BY tcp_flags DESC LIMIT 7",
        "SELECT DISTINCT src_ip, nullif(dst_ip, src_ip), greatest(src_ip, dst_ip) FROM firewall WHERE %s",
        "SELECT * FROM flows WHERE %s ORDER BY tcp_flags NULLS LAST LIMIT 7",
        """
        SELECT * FROM (
          SELECT proto, tcp_flags, rank() OVER (PARTITION BY site, reply ORDER BY tcp_flags DESC) AS place
          FROM flows WHERE %s) ranked
        WHERE place < 3"""
      })
  void oddValuesMeanTheSameInBoth(String sql) {
    assertThat(twins.agreed(recent(sql)).hasRows()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "upper(rule) || '-' || action",
        "length(rule || 'é😀') * 100 + octet_length(rule || 'é😀')",
        "md5(rule)",
        "ascii(substr(rule, 40)) + ascii(action)",
        "lpad(action, 9, 'é') || rpad(rule, 3)",
        "split_part(rule, '-', 2)",
        "regexp_replace(rule, '[a-f]', '', 'g')",
        "strpos(rule, 'o')::text",
        "rule ~ '^[a-m]' OR action ILIKE 'D%'",
        "action || '😀' > action || '～'",
        "action <= 'allow'",
        "('-0' || length(rule))::integer",
        "initcap(reverse(btrim(rule, 'a')))"
      })
  void functionsOfTextsNeedNoDuckDb(String expression) {
    String sql = "SELECT " + expression + recent(", count(*) FROM firewall WHERE %s GROUP BY 1");
    assertThat(PhysicalPlanner.plan(new Planner().plan(sql, Instant.EPOCH), 0).inMemory()).isTrue();
    assertThat(twins.fallbacksOf(sql)).isEmpty();
  }

  @Test
  void aPlanThatFallsBackIsCountedOnceWithItsReason() {
    assertThat(twins.fallbacksOf(recent("SELECT proto, sum(bytes) FROM flows WHERE %s GROUP BY 1")))
        .isEmpty();
    assertThat(
            twins.fallbacksOf(
                recent("SELECT proto, sum(bytes / (proto - 6)) FROM flows WHERE %s GROUP BY 1")))
        .containsExactly(Fallback.Reason.UNUSUAL_VALUE);
    assertThat(twins.fallbacksOf(recent("SELECT * FROM flows WHERE %s ORDER BY proto LIMIT 3")))
        .isEmpty();
    assertThat(twins.inDuckDb.engine(0).planCounts().fallbacks(Fallback.Reason.ROWS_ON_DISK))
        .isPositive();
  }

  /** The second pass finds the totals of the first, and extremes cannot be taken out of those. */
  @ParameterizedTest
  @ValueSource(strings = {"src_ip", "src_ip, dst_port", "direction, subnet(dst_ip, 24)"})
  void keptTotalsFollowTheWindowAndNewRows(String keys) throws IOException {
    Random random = new Random(2);
    for (String measure : List.of("sum(bytes) FILTER (WHERE reply)", "min(ts), max(bytes)")) {
      for (int pass = 0; pass < 8; pass++) {
        twins.ingestFor(random.nextInt(12_000));
        String sql =
            "SELECT %1$s, %2$s FROM flows WHERE ts >= now() - INTERVAL '%3$d seconds' GROUP BY %1$s"
                .formatted(keys, measure, 900 + random.nextInt(100));
        assertThat(twins.agreed(sql).hasRows()).isTrue();
      }
    }
  }

  /** Among the weights are NULLs, negative numbers, ties, and sums of more than 64 bits. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(bytes)",
        "count(*)",
        "count(DISTINCT dst_port)",
        "sum(1000 - bytes)",
        "sum(bytes % 1001 - 500)",
        "sum(bytes % 2)",
        "sum(CASE WHEN bytes % 997 = 0 THEN 9223372036854775807 ELSE bytes END)",
        "sum(CASE WHEN bytes % 997 <> 0 THEN bytes END)",
        "sum(bytes) FILTER (WHERE proto = 17)",
        "sum(CASE WHEN bytes % 97 = 0 THEN 4611686018427387904 ELSE 1 END)"
      })
  void theSketchKeepsEveryLeadingGroup(String measure) {
    for (String order : List.of("DESC", "DESC NULLS LAST", "ASC")) {
      for (String limit : List.of("1", "40", "300 OFFSET 20")) {
        String sql =
            """
            SELECT site, src_ip, dst_ip, %s FROM flows WHERE ts >= now() - INTERVAL '20 minutes'
            GROUP BY 1, 2, 3 ORDER BY 4 %s LIMIT %s"""
                .formatted(measure, order, limit);
        assertThat(twins.agreed(sql).hasRows()).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "flows WHERE %s",
        "(SELECT DISTINCT site, dst_port, dst_ip, src_ip, direction FROM flows WHERE %s) f",
        "(SELECT site, dst_ip AS src_ip, src_ip AS dst_ip, direction FROM flows WHERE %s GROUP BY 1, 2, 3, 4) f",
        """
        (SELECT *, row_number() OVER (PARTITION BY site, src_ip, dst_ip ORDER BY ts) AS n
         FROM flows WHERE %s) f WHERE n > 1""",
        """
        (SELECT *, count(*) OVER (PARTITION BY site, src_ip) AS n
         FROM flows WHERE %s) f WHERE n > 20"""
      })
  void theSketchKeepsEveryFrequentGroup(String rows) {
    for (String keys : List.of("src_ip, dst_ip", "dst_ip, direction")) {
      for (String test :
          List.of("count(*) > 2", "count(*) >= 4", "count(*) = 3", "count(*) < 4", "sum(2) >= 4")) {
        String sql =
            "SELECT site, %1$s, count(*) FROM %2$s GROUP BY site, %1$s HAVING %3$s"
                .formatted(keys, recent(rows), test);
        assertThat(twins.agreed(sql).hasRows()).isTrue();
      }
    }
  }

  /** Each column of addresses has its own codes, and either side may be the larger. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "f.src_ip = w.src_ip AND f.src_port = w.src_port",
        "f.src_ip = w.dst_ip AND f.dst_ip = w.src_ip AND f.dst_port = w.src_port",
        "f.src_ip = w.src_ip AND f.dst_ip = w.dst_ip AND f.ts > w.ts AND f.ts < w.ts + INTERVAL '9 seconds'",
        "f.src_port = w.src_port AND f.dst_port = w.dst_port AND f.src_ip < w.src_ip AND f.src_port > 60000",
        "subnet(f.src_ip, 24) = subnet(w.src_ip, 24) AND f.src_port = w.src_port",
        "f.src_ip = w.src_ip AND nullif(f.src_port % 500, 7) = nullif(w.src_port % 500, 7)"
      })
  void joinsOnCodesPairTheSameRows(String condition) {
    for (String sides : List.of("flows f JOIN firewall w", "firewall w JOIN flows f")) {
      String sql =
          """
          SELECT f.site, f.src_ip, w.dst_ip, w.action, count(*), sum(f.bytes) FROM %s ON f.site = w.site AND %s
          WHERE f.ts >= now() - INTERVAL '15 minutes' AND w.ts >= now() - INTERVAL '15 minutes'
          GROUP BY 1, 2, 3, 4"""
              .formatted(sides, condition);
      assertThat(TwinSites.rowCounts(twins.agreed(sql))).as(sql).anyMatch(rows -> rows > 0);
    }
  }

  private static String recent(String sql) {
    return sql.formatted("ts >= now() - INTERVAL '10 minutes'");
  }
}
