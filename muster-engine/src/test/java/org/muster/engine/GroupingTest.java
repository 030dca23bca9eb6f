package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Plan;
import org.muster.core.query.Query;
import org.muster.engine.physical.PlanCounts;
import org.muster.engine.rows.Fallback;
import org.muster.sql.Planner;
import org.muster.testkit.synthetic.LogDesign;

/**
 * A flooded site, whose operators have too little room to hold its groups, must send DuckDB's bytes
 * without falling back.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GroupingTest {
  private static final long ORIGIN = 4_000_000_000_000L;
  private static final String FLOWS = "flows WHERE ts >= now() - INTERVAL '700 seconds'";

  /** With NULLs, negative numbers, constants, and sums of more than 64 bits. */
  private static final List<String> MEASURES =
      List.of(
          "count(*), sum(bytes), min(ts), max(duration_ms), count(tcp_flags), sum(3)",
          "sum(CASE WHEN bytes % 7 = 0 THEN 4611686018427387904 ELSE 1 END), sum(500 - bytes),"
              + " sum(bytes) FILTER (WHERE proto = 17), count(*) FILTER (WHERE reply), min(-tcp_flags),"
              + " sum(CASE WHEN bytes % 97 = 0 THEN -4611686018427387904 ELSE 1 END)");

  @AutoClose TwinSites twins;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {

    LogDesign design = new LogDesign(1, 0.2, ORIGIN, 13, new LogDesign.TwoWay(1, 120_000));
    twins = new TwinSites(directory, design, LogDesign.FIRST_FLOODED_SITE, 100 << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "src_ip",
        "src_ip, dst_port",
        "src_ip, dst_ip, direction",
        "src_ip, ts, bytes, src_port",
        "date_trunc('minute', ts), src_ip",
        "tcp_flags, src_ip",
        "subnet(src_ip, 24)",
        "subnet(src_ip, 3, 0), proto",
        "subnet(src_ip, 16, 72), src_ip",
        "subnet(dst_ip, 20)",
        "dst_ip",
        "dst_ip, dst_port",
        "dst_port, subnet(src_ip, 8), dst_ip",
        "CASE WHEN bytes < 99 THEN 'few' WHEN reply THEN CASE WHEN proto = 6 THEN 'few' END ELSE 'many' END",
        "dst_ip, CASE WHEN tcp_flags > 2 THEN 'set' WHEN proto = 6 THEN direction END",
        "src_ip, CASE WHEN tcp_flags > 2 THEN dst_ip END",
        "CASE WHEN proto = 17 THEN src_ip END",
        "CASE WHEN reply THEN dst_ip WHEN tcp_flags > 2 THEN src_ip ELSE dst_ip END",
        "least(src_ip, dst_ip), greatest(src_ip, dst_ip)",
        "dst_port",
        "proto, tcp_flags, reply",
        "direction, proto - 7",
        "bytes",
        "src_port, dst_port",
        "date_trunc('second', ts)"
      })
  void groupsAreThoseOfDuckDb(String keys) throws IOException {
    twins.ingestFor(3_000);
    for (String measures : MEASURES) {
      check("SELECT %1$s, %2$s FROM %3$s GROUP BY %1$s".formatted(keys, measures, FLOWS));
    }
    check(
        "SELECT site, %1$s, count(DISTINCT src_ip), sum(DISTINCT tcp_flags) FROM %2$s GROUP BY site, %1$s HAVING count(*) > 2"
            .formatted(keys, FLOWS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip, count(DISTINCT dst_ip), count(DISTINCT dst_port) FROM %s GROUP BY 1",
        "SELECT n, count(*) FROM (SELECT site, src_ip, count(*) AS n FROM %s GROUP BY 1, 2) s GROUP BY 1",
        "SELECT subnet(src_ip, 12), max(n) FROM (SELECT site, src_ip, dst_port, count(*) AS n FROM %s GROUP BY 1, 2, 3) s GROUP BY 1",
        "SELECT site, src_ip, count(*) FROM %s GROUP BY 1, 2 ORDER BY 3 LIMIT 9",
        "SELECT site, src_ip, dst_port, sum(bytes) FROM %s GROUP BY 1, 2, 3 ORDER BY 4 DESC LIMIT 5000",
        "SELECT site, subnet(src_ip, 24), min(tcp_flags) FROM %s GROUP BY 1, 2 ORDER BY 3 DESC, 2 DESC LIMIT 70",
        "SELECT site, src_ip, proto, count(*) FROM %s GROUP BY 1, 2, 3 HAVING count(*) > 150",
        "SELECT kind, src_ip, sum(n), max(m), count(*) FROM sites JOIN (SELECT site, src_ip, count(*) AS n, min(tcp_flags) AS m FROM %s GROUP BY 1, 2) s USING (site) GROUP BY 1, 2",
        "SELECT site, proto, count(DISTINCT src_ip), count(DISTINCT dst_ip) FROM %s GROUP BY 1, 2",
        "SELECT * FROM %s ORDER BY proto, direction DESC NULLS LAST, dst_ip DESC LIMIT 30",
        "SELECT * FROM %s ORDER BY tcp_flags NULLS FIRST, bytes LIMIT 30",
        "SELECT * FROM %s ORDER BY duration_ms DESC NULLS LAST LIMIT 1",
        "SELECT * FROM %s ORDER BY ts DESC LIMIT 100",
        "SELECT site, count(DISTINCT dst_port), sum(DISTINCT tcp_flags), count(DISTINCT dst_ip) FROM %s GROUP BY 1",
        "SELECT site, proto, count(DISTINCT (tcp_flags, dst_ip)), count(DISTINCT (src_ip, direction, reply)) FROM %s GROUP BY 1, 2",
        "SELECT proto, min(bytes * -0.25), max(extract(epoch FROM ts)) FILTER (WHERE reply) FROM %s GROUP BY 1",
        // These outgrow a bit for each value: by their groups, their size and their sign.
        "SELECT site, time_bucket(INTERVAL '5 seconds', ts), count(DISTINCT dst_port) FROM %s GROUP BY 1, 2",
        "SELECT site, proto, count(DISTINCT CASE WHEN ts > now() - INTERVAL '1 minute' THEN 999 * src_port ELSE dst_port END) FROM %s GROUP BY 1, 2",
        "SELECT site, sum(DISTINCT CASE WHEN ts > now() - INTERVAL '1 minute' THEN 400 - src_port ELSE dst_port END) FROM %s GROUP BY 1"
      })
  void groupsOfGroupsAndLeadersAreThoseOfDuckDb(String sql) {
    check(sql.formatted(FLOWS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LEFT", "RIGHT", "FULL"})
  void groupsAreJoinedToTheirRepliesOneRangeAtATime(String kind) {
    check(
        """
        WITH g AS (SELECT site, src_ip, dst_ip, src_port, dst_port, sum(bytes) AS n FROM %s GROUP BY 1, 2, 3, 4, 5)
        SELECT subnet(a.src_ip, 8), b.dst_ip, count(*), count(b.src_ip), sum(a.n - b.n), max(b.dst_port)
        FROM g a %s JOIN g b ON b.site = a.site AND b.src_ip = a.dst_ip AND b.dst_ip = a.src_ip AND b.dst_port = a.src_port
        GROUP BY 1, 2"""
            .formatted(FLOWS, kind));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT host, sum(n), count(port) FROM %s GROUP BY 1",
        "SELECT subnet(host, 12), other, min(side), count(*) FROM %s GROUP BY 1, 2",
        "SELECT site, side, count(DISTINCT host) FROM %s GROUP BY 1, 2",
        "SELECT * FROM %s ORDER BY n DESC, host LIMIT 40"
      })
  void aUnionOfTheLogsIsNeverHeld(String sql) {
    check(
        sql.formatted(
            """
            (SELECT site, src_ip AS host, dst_ip AS other, bytes AS n, dst_port AS port, direction AS side FROM %s
             UNION ALL SELECT site, dst_ip, src_ip, -packets, NULL, 'far' FROM %1$s) ends"""
                .formatted(FLOWS)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bytes % 9 > 0", "NOT src_ip <<= '64.0.0.0/4'"})
  void manyGroupsOfASourceOrNullAreMadeByRanges(String condition) {
    check(
        """
        SELECT site, CASE WHEN %s THEN src_ip END, ts, count(*), sum(bytes)
        FROM (SELECT * FROM %s) f JOIN (SELECT DISTINCT site, proto AS other FROM %2$s) p USING (site)
        GROUP BY 1, 2, 3, dst_port + other"""
            .formatted(condition, FLOWS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bytes * 1.0 / packets",
        "(500 - bytes) * 0.001 / nullif(duration_ms, 0)",
        "packets / (bytes * -1000000.5)",
        "7.25 / (tcp_flags - 0.5)",
        "bytes * 100000.0 / 3",
        "bytes * 8 / (nullif(duration_ms, 0) / 1000.0)",
        "(bytes / -7.0) * (3.0 / packets)"
      })
  void exactQuotientsAreAddedAndComparedInMemory(String quotient) {
    check(
        "SELECT dst_port %% 5, sum(%1$s), min(%1$s), max(%1$s) FROM %2$s AND bytes %% 50 = 7 GROUP BY 1"
            .formatted(quotient, FLOWS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DESC NULLS LAST", "DESC", "ASC", "ASC NULLS FIRST"})
  void aRankingByAQuotientPlacesItsNulls(String order) {
    check(
        "SELECT src_ip, bytes * 8.0 / CASE WHEN bytes %% 999 > 0 THEN packets END FROM %s ORDER BY 2 %s, 1 LIMIT 300"
            .formatted(FLOWS, order));
  }

  /** With the coarser scores, many groups tie although their totals differ. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(bytes) / 1000",
        "sum(bytes) / 100000000000",
        "sum(packets) / 50000",
        "sum(bytes) / 1048576.0",
        "8 * sum(bytes)::float / 60",
        "round(sum(bytes) / 1e9, 1)",
        "sum(bytes) / -3",
        "sum(duration_ms) / 1000",
        "sum(60 - bytes) / 2",
        "count(*) / 2"
      })
  void theLeadersByAFunctionOfATotalAreThoseOfDuckDb(String score) {
    for (String keys : List.of("src_ip, dst_ip", "least(src_ip, dst_ip), dst_port")) {
      check(
          "SELECT site, %s, %s, max(ts) - min(ts) FROM %s GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 20"
              .formatted(keys, score, FLOWS));
    }
  }

  @Test
  void partitionsOfPartitionsAreMadeInMemory() {
    check(
        """
        SELECT n, count(*), sum(a), sum(b), sum(c), sum(d), sum(e) FROM (
          SELECT max(n) AS n, min(a) AS a, sum(b) AS b, sum(c) AS c, max(d) AS d, max(e) AS e FROM (
            SELECT site, ts, src_port, count(*) AS n, sum(bytes) AS a, max(packets) AS b, min(dst_port) AS c,
              sum(duration_ms) AS d, count(DISTINCT proto) AS e
            FROM %s GROUP BY site, ts, src_port, bytes) fine
          GROUP BY site, ts, src_port) coarse
        GROUP BY 1"""
            .formatted(FLOWS));
  }

  @Test
  void groupsThatHaveNoRoomTogetherAreMadeInPartitions() {
    check(
        """
        SELECT n, count(*), sum(a), sum(b), sum(c), sum(d), sum(e), sum(f) FROM (
          SELECT count(*) AS n, sum(bytes) AS a, max(packets) AS b, min(dst_port) AS c,
            sum(duration_ms) AS d, count(tcp_flags) AS e, count(DISTINCT proto) AS f
          FROM %s GROUP BY site, ts, src_port, bytes) s
        GROUP BY 1"""
            .formatted(FLOWS));
  }

  @Test
  void rowsThatHaveNoRoomToBeSortedTogetherGiveTheSameBytes() {
    String measures =
        IntStream.range(0, 24)
            .mapToObj("max(bytes + %d)"::formatted)
            .collect(Collectors.joining(", "));
    String sql =
        "SELECT dst_port, src_ip, %s FROM %s GROUP BY 1, 2 ORDER BY sum(bytes), 2, 1 LIMIT 500"
            .formatted(measures, FLOWS);
    Plan plan = new Planner().plan(sql, Instant.ofEpochMilli(ORIGIN));
    PlanCounts counts = twins.inMemory.engine(0).planCounts();
    long before = counts.fallbacks(Fallback.Reason.HEAP_FULL);
    Query query = Query.newBuilder().setPlan(plan).build();
    Submission sent = twins.inMemory.submission(0, query);
    assertThat(counts.fallbacks(Fallback.Reason.HEAP_FULL)).isEqualTo(before);
    assertThat(sent.rows().getBatches(0).getRows()).isGreaterThan(100_000);
    twins.agreed(sql);
  }

  @Test
  void rowsThatWerePackedBeforeALateOverflowAreNotSentTwice() {
    String sql =
        """
        SELECT site, src_ip FROM %s GROUP BY 1, 2
        HAVING sum(CASE WHEN src_ip > '200.0.0.0' THEN 4611686018427387904 ELSE 1 END) %% 7 < 6"""
            .formatted(FLOWS);
    assertThat(twins.fallbacksOf(sql)).containsExactly(Fallback.Reason.UNUSUAL_VALUE);
  }

  private void check(String sql) {
    assertThat(twins.fallbacksOf(sql)).as(sql).isEmpty();
  }
}
