package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.explain.Explanation;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.SampleLogs;

/**
 * A value that hangs on the order of rows must be the same wherever the query reads it. Each
 * question here has one right answer, whatever that order is.
 */
@SuppressWarnings("NullAway.Init")
final class SharedSubtreesTest {
  private static final int SITES = 4;
  private static final int SOURCES = 40;
  private static final int FLOWS_PER_SITE = 600;

  /** Takes every hint that it can. */
  private static final PassPlanner EAGER =
      new PassPlanner(Margins.STANDARD, Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY);

  private static LoadedPact pact;

  @BeforeAll
  static void load() throws IOException {
    pact =
        new LoadedPact(
            new SampleLogs(IntStream.range(0, SITES).mapToObj(SharedSubtreesTest::site).toList()));
  }

  @AfterAll
  static void close() throws IOException {
    pact.close();
  }

  /** Each has a row for every source. The column {@code other} changes how the rows are grouped. */
  static Stream<String> profiles() {
    return Stream.of(
            "stddev(bytes::float8) AS score, count(DISTINCT site)",
            "avg(bytes::float8 / packets) AS score, count(DISTINCT dst_ip)",
            "avg(bytes * 1.0 / packets) AS score, count(DISTINCT dst_ip)",
            "corr(bytes, packets) AS score, length(string_agg(site, ''))",
            "sum(sqrt(bytes)) AS score, percentile_disc(0.5) WITHIN GROUP (ORDER BY packets)")
        .map("SELECT src_ip, %s AS other FROM flows GROUP BY 1"::formatted);
  }

  @ParameterizedTest
  @MethodSource("profiles")
  void aCorrelatedSubqueryFindsItsOuterRow(String profile) {
    String everySite = "SELECT count(*) AS n FROM sites WHERE length(site) + 1e12 > p.score";

    assertCount(
        SOURCES,
        "SELECT count(other) FROM (%s) p WHERE (%s) = %d".formatted(profile, everySite, SITES));
    assertCount(
        SOURCES,
        "SELECT count(other + n) FROM (%s) p, LATERAL (%s) x".formatted(profile, everySite));
  }

  @ParameterizedTest
  @MethodSource("profiles")
  void aWithQueryAgreesWithItself(String profile) {
    String start = "WITH t AS (" + profile + ") SELECT count(other) FROM t WHERE score ";

    assertCount(SOURCES, start + "IN (SELECT score FROM t)");
    assertCount(1, start + "= (SELECT max(score) FROM t)");
    assertCount(10, start + "IN (SELECT score FROM t ORDER BY score DESC LIMIT 10)");
  }

  @ParameterizedTest
  @MethodSource("profiles")
  void soDoesOneThatIsComputedFromAnother(String profile) {
    assertCount(
        SOURCES,
        """
        WITH t AS (%s), u AS (SELECT src_ip, other, score, sum(score) OVER (ORDER BY src_ip) AS run FROM t)
        SELECT count(other) FROM u WHERE run IN (SELECT run FROM u) AND score IN (SELECT score FROM t)"""
            .formatted(profile));
  }

  @Test
  void soDoesOneWithinACorrelatedSubquery() {
    assertCount(
        SITES * SOURCES,
        """
        SELECT sum((
          WITH t AS (SELECT avg(sqrt(bytes::float8)) AS score, mode() WITHIN GROUP (ORDER BY packets) AS other
                     FROM flows f WHERE f.site <> s.site GROUP BY src_ip)
          SELECT count(other) FROM t WHERE score IN (SELECT score FROM t)))
        FROM sites s""");
  }

  @Test
  void soDoesAnAggregateThatIsWrittenTwice() {
    assertCount(
        SOURCES,
        """
        SELECT count(other) FROM (
          SELECT mode() WITHIN GROUP (ORDER BY packets) AS other FROM flows GROUP BY src_ip
          HAVING avg(sqrt(bytes::float8)) IN (SELECT avg(sqrt(bytes::float8)) FROM flows GROUP BY src_ip)) t""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "last_value(bytes) OVER (PARTITION BY src_ip ORDER BY ts)",
        "nth_value(bytes, 2) OVER (PARTITION BY src_ip ORDER BY ts)",
        "first_value(bytes) OVER (PARTITION BY src_ip ORDER BY ts RANGE INTERVAL '1 second' PRECEDING)",
        "string_agg(bytes::text, ',') OVER (PARTITION BY src_ip ORDER BY ts)",
        "avg(bytes::float8 / packets) OVER (PARTITION BY src_ip)",
        "avg(bytes::float8 / packets) OVER (PARTITION BY site)"
      })
  void aWindowAgreesWithItself(String window) {
    assertCount(
        SITES * FLOWS_PER_SITE,
        """
        WITH t AS (SELECT dst_ip, %s AS v FROM flows)
        SELECT count(DISTINCT dst_ip) FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.v IS NOT DISTINCT FROM t.v)"""
            .formatted(window));
  }

  /** Such a join is split into one for each alternative, and each reads the window. */
  @Test
  void aJoinWithAListOnEitherOfTwoColumnsReadsAWindowOnce() {
    String list =
        IntStream.range(0, 40).mapToObj("(%d)"::formatted).collect(Collectors.joining(", "));

    assertCount(
        SITES * FLOWS_PER_SITE,
        """
        SELECT count(dst_ip) FROM (
          SELECT dst_ip, last_value(bytes %% 80) OVER (PARTITION BY src_ip ORDER BY ts) AS v FROM flows) t
        LEFT JOIN (VALUES %s) l(n) ON v = n OR v - 1000 = n"""
            .formatted(list));
  }

  @Test
  void aSumOverConstantsIsSharedToo() {
    assertCount(
        3,
        """
        WITH t AS (SELECT sum(sqrt(n)) AS v FROM generate_series(1, 500) n GROUP BY n % 3)
        SELECT count(*) FROM t WHERE v IN (SELECT v FROM t)""");
  }

  @Test
  void aHintAndItsProofReadTheSameSharedRows() {
    Pass.Scout scout =
        (Pass.Scout)
            firstPass(
                """
                WITH t AS (SELECT src_ip, avg(sqrt(bytes)) AS score FROM flows GROUP BY 1)
                SELECT count(DISTINCT dst_ip) FROM flows
                WHERE src_ip IN (SELECT src_ip FROM t WHERE score = (SELECT max(score) FROM t))""");
    List<Integer> findings =
        pact.run(scout.plan(), 2).rows().stream().map(row -> row.getFirst().asInt()).toList();
    Pass.Hinted hinted = (Pass.Hinted) scout.next().apply(findings);

    assertThat(pact.run(hinted.plan(), 3).lines().getLast())
        .isEqualTo("[" + SITES * FLOWS_PER_SITE / SOURCES + "]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT dst_ip FROM flows WHERE bytes > (SELECT avg(bytes%s) FROM flows)",
        "SELECT src_ip FROM flows GROUP BY 1 HAVING sum(bytes%s) < 9 ORDER BY count(*) DESC LIMIT 3"
      })
  void noProofRestsOnASecondSumOfDoubles(String template) {
    assertThat(firstPass(template.formatted(""))).isInstanceOf(Pass.Scout.class);
    assertThat(firstPass(template.formatted("::float8"))).isInstanceOf(Pass.Plain.class);
  }

  @Test
  void aConditionOfEveryReaderStillRunsAtTheSites() {
    Plan plan =
        new Planner()
            .plan(
                """
                SELECT (SELECT count(*) FROM sites WHERE length(site) < score)
                FROM (SELECT src_ip, avg(bytes::float8) AS score FROM flows GROUP BY 1) p
                WHERE src_ip = '198.51.100.7'""",
                SampleLogs.AS_OF);

    assertThat(Explanation.of(plan).getFirst()).contains("198.51.100.7");
  }

  private static Pass firstPass(String sql) {
    return new Planner().firstPass(sql, SampleLogs.AS_OF, CostEstimator.TYPICAL, EAGER);
  }

  private static void assertCount(int expected, String sql) {
    for (int partitions : List.of(1, 3)) {
      assertThat(pact.ask(sql, partitions).rows().getFirst().getFirst().asInt())
          .as(sql)
          .isEqualTo(expected);
    }
  }

  /** Each flow has a target of its own. Times are to the second, so many of them tie. */
  private static SampleLogs.Site site(int number) {
    Random random = new Random(number);
    StringBuilder flows = new StringBuilder("ts,src_ip,dst_ip,proto,packets,bytes\n");
    for (int row = 0; row < FLOWS_PER_SITE; row++) {
      flows.append(
          "%s,198.51.100.%d,10.%d.%d.%d,1,%d,%d\n"
              .formatted(
                  SampleLogs.AS_OF.minusSeconds(random.nextInt(5)),
                  row % SOURCES,
                  random.nextInt(200),
                  SITES * (row / 200) + number,
                  row % 200,
                  1 + random.nextInt(97),
                  40 + random.nextInt(5_000_000)));
    }
    return new SampleLogs.Site(
        new SiteProfile("site-%04d".formatted(number), "isp", "eu"),
        ImmutableMap.of(Table.FLOWS, flows.toString()));
  }
}
