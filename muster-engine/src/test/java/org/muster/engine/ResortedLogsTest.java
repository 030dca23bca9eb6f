package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.testkit.synthetic.LogDesign;

/** What is read in the order of destinations must give DuckDB's bytes, while the logs grow. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ResortedLogsTest {
  private static final long ORIGIN = 4_000_000_000_000L;
  private static final String FLOWS = "flows WHERE ts >= now() - INTERVAL '700 seconds'";

  @AutoClose TwinSites twins;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    LogDesign design = new LogDesign(1, 0.25, ORIGIN, 13, new LogDesign.TwoWay(1, 1_000));
    twins = new TwinSites(directory, design, 4, 300 << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT dst_ip, count(*), sum(bytes), max(ts), min(direction) FROM %s GROUP BY 1",
        "SELECT dst_ip, dst_port, sum(packets) FROM %s AND tcp_flags & 18 = 2 GROUP BY 1, 2",
        "SELECT subnet(dst_ip, 12, 40), proto, count(*) FROM %s GROUP BY 1, 2",
        "SELECT site, dst_ip, count(DISTINCT src_ip) FROM %s GROUP BY 1, 2",
        "SELECT dst_ip, count(DISTINCT src_ip) FROM %s GROUP BY 1",
        "SELECT dst_ip, count(DISTINCT src_ip), count(DISTINCT dst_port), max(direction) FROM %s GROUP BY 1",
        "SELECT dst_ip, count(*) FROM %s AND src_ip <<= '64.0.0.0/6' GROUP BY 1",
        "SELECT src_ip, sum(bytes) FROM %s AND dst_ip <<= '64.0.0.0/6' GROUP BY 1",
        "SELECT src_ip, dst_ip, count(*) FROM %s AND dst_ip <<= '224.0.0.0/3' AND NOT src_ip <<= '0.0.0.0/2' GROUP BY 1, 2",
        "SELECT * FROM %s AND dst_ip <<= '128.0.0.0/5' ORDER BY bytes DESC LIMIT 40",
        "SELECT site, src_ip, dst_ip, sum(bytes) FROM %s AND dst_ip <<= '0.0.0.0/3' GROUP BY 1, 2, 3 ORDER BY 4 DESC LIMIT 9",
        "SELECT site, dst_ip, max(gap) FROM (SELECT site, dst_ip, ts - lag(ts) OVER (PARTITION BY site, dst_ip ORDER BY ts) AS gap FROM %s) g GROUP BY 1, 2",
        "SELECT least(src_ip, dst_ip), greatest(src_ip, dst_ip), sum(bytes) FROM %s GROUP BY 1, 2",
        "SELECT proto, CASE WHEN dst_ip < src_ip THEN src_ip ELSE dst_ip END, count(*) FROM %s GROUP BY 1, 2",
        "SELECT site, CASE WHEN reply THEN dst_ip ELSE src_ip END, count(DISTINCT src_ip) FROM %s GROUP BY 1, 2",
        "SELECT host, port, sum(n) FROM (SELECT src_ip AS host, src_port AS port, bytes AS n FROM %1$s UNION ALL SELECT dst_ip, dst_port, -packets FROM %1$s) ends GROUP BY 1, 2",
        "SELECT site, dst_ip, percentile_disc(0.5) WITHIN GROUP (ORDER BY gap), max(most) FROM (SELECT site, dst_ip, t - lag(t, 1, 0.5) OVER w AS gap, max(t) OVER w AS most FROM (SELECT *, extract(epoch FROM ts) AS t FROM %s) f WINDOW w AS (PARTITION BY site, dst_ip ORDER BY t)) g GROUP BY 1, 2",
        "SELECT site, dst_ip, percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes) FROM %s GROUP BY 1, 2"
      })
  void groupsSearchesAndWindowsAreThoseOfDuckDb(String sql) throws IOException {
    check(sql.formatted(FLOWS));
    twins.ingestFor(11_000);
    check(sql.formatted(FLOWS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0, 48", "1, 0", "3, 3", "9, 64", "16, 65", "31, 127"})
  void subnetsAreListedWithoutReadingAllTheirRows(String lengths) {
    for (String address : List.of("src_ip", "dst_ip")) {
      for (String condition : List.of("true", "bytes % 9973 = 1")) {
        check(
            "SELECT DISTINCT subnet(%s, %s) FROM %s AND %s"
                .formatted(address, lengths, FLOWS, condition));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LEFT", "FULL"})
  void groupsAreJoinedToTheirReplies(String kind) {
    check(
        """
        WITH g AS (SELECT site, src_port, src_ip, dst_ip, ts, min(direction) AS side, sum(bytes) AS n FROM %s GROUP BY 1, 2, 3, 4, 5)
        SELECT subnet(a.src_ip, 8), b.side, count(*), count(b.src_ip), sum(a.n - b.n), max(b.src_port)
        FROM g a %s JOIN g b ON b.site = a.site AND b.src_ip = a.dst_ip AND b.dst_ip = a.src_ip AND b.ts = a.ts
        GROUP BY 1, 2"""
            .formatted(FLOWS, kind));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "NOT"})
  void theLogsAreJoinedByDestination(String negation) {
    for (String more :
        List.of(
            "",
            "AND b.dst_port = a.src_port",
            "AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '1 second'")) {
      check(
          """
          SELECT proto, count(*), sum(bytes) FROM (SELECT * FROM %s) a WHERE %s EXISTS (
            SELECT 1 FROM (SELECT * FROM %1$s) b WHERE b.site = a.site AND b.dst_ip = a.src_ip %s)
          GROUP BY 1"""
              .formatted(FLOWS, negation, more));
    }
  }

  private void check(String sql) {
    assertThat(twins.fallbacksOf(sql)).as(sql).isEmpty();
  }
}
