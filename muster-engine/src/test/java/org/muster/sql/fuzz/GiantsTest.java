package org.muster.sql.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleLogs;

/**
 * Holds plans that spare giants to PostgreSQL. Any sites may be called giants, including one that
 * is lost or arrives between the passes, and any candidates may be dropped from the hint.
 *
 * <p>For a long run: {@code ./test -Dquick -DskipITs -Dtest=GiantsTest -Dfuzz.count=3000}.
 */
final class GiantsTest {
  private static final int COUNT = Integer.getInteger("fuzz.count", 90);
  private static final int QUESTIONS_PER_PACT = 15;
  private static final int FALSE_HINTS = 4;
  private static final CostEstimator FIVE_SITES = new CostEstimator(SiteStatistics.NONE, 5);
  private static final String LEADER = "192.0.2.1";
  private static final String RUNNER_UP = "192.0.2.2";
  private static final int TCP = 6;
  private static final int UDP = 17;

  private final Random random = new Random(1);
  private final List<String> wrong = new ArrayList<>();
  private int proved;
  private int unproved;

  @Test
  void aPassThatSparesGiantsAgreesWithPostgresOrFailsItsProof() throws Exception {
    compare(this::question);
    assertThat(Math.min(proved, unproved)).isGreaterThan(COUNT / 2);
  }

  @Test
  void soDoesOneWithUnusualRowsKeysTestsAndOrders() throws Exception {
    compare(this::unusualQuestion);
    assertThat(Math.min(proved, unproved)).isGreaterThan(COUNT / 9);
  }

  /**
   * The giant's best source has a negative sum, which would pull the bound below the leader.
   * Without a HAVING, the planner would never try a probe.
   */
  @Test
  void aGiantsNegativeSumDoesNotLowerTheBoundOnOtherSources() throws Exception {
    compareUnderEveryHint(
        "SELECT src_ip, sum(bytes - 100) AS m FROM flows GROUP BY 1 HAVING count(*) < 5",
        List.of(
            List.of(packet("192.0.2.3", 80, TCP, 10)),
            List.of(packet(LEADER, 80, TCP, 150)),
            List.of(packet(RUNNER_UP, 80, TCP, 120))));
  }

  /** No part can decide the inner HAVING. Without it, the anti join would drop the leader. */
  @Test
  void anAntiJoinIsNotMadeAgainstMoreRowsThanThereAre() throws Exception {
    compareUnderEveryHint(
        """
        SELECT src_ip, count(DISTINCT dst_port) AS m FROM flows f WHERE NOT EXISTS (
          SELECT 1 FROM (SELECT src_ip FROM flows GROUP BY 1 HAVING count(*) > 5) w
          WHERE w.src_ip = f.src_ip) GROUP BY 1""",
        List.of(
            List.of(packet(RUNNER_UP, 1, TCP, 40), packet(RUNNER_UP, 2, TCP, 40)),
            List.of(packet(LEADER, 1, TCP, 40), packet(LEADER, 2, TCP, 40)),
            List.of(packet(LEADER, 3, TCP, 40))));
  }

  /** The leader passes the test only with the row that the giant keeps. */
  @Test
  void aCountThatMustBeOneIsNotTestedWithoutTheGiantsRows() throws Exception {
    compareUnderEveryHint(
        """
        SELECT src_ip, count(DISTINCT site) AS m FROM flows
        GROUP BY 1 HAVING count(*) FILTER (WHERE proto = 17) = 1""",
        List.of(
            List.of(packet(LEADER, 53, UDP, 40)),
            List.of(packet(LEADER, 80, TCP, 40), packet(RUNNER_UP, 53, UDP, 40)),
            List.of(packet(LEADER, 80, TCP, 40), packet(RUNNER_UP, 80, TCP, 40))));
  }

  private static String packet(String source, int port, int protocol, int bytes) {
    return "%s,%s,10.1.0.1,%d,%d,1,%d\n"
        .formatted(SampleLogs.AS_OF.minusSeconds(60), source, port, protocol, bytes);
  }

  /** Asks for the group with the greatest {@code m}, in a pact whose first site is a giant. */
  private void compareUnderEveryHint(String groups, List<List<String>> flowsBySite)
      throws Exception {
    List<SampleLogs.Site> sites = new ArrayList<>();
    for (List<String> flows : flowsBySite) {
      String csv = "ts,src_ip,dst_ip,dst_port,proto,packets,bytes\n" + String.join("", flows);
      SiteProfile profile = new SiteProfile("site-%04d".formatted(sites.size()), "isp", "eu");
      sites.add(new SampleLogs.Site(profile, ImmutableMap.of(Table.FLOWS, csv)));
    }
    SampleLogs logs = new SampleLogs(sites);
    String sql = groups + " ORDER BY m DESC NULLS LAST, 1 LIMIT 1";
    try (LoadedPact pact = new LoadedPact(logs);
        Postgres postgres = new Postgres();
        Postgres.Session reference = postgres.load(logs)) {
      ResultRows expected = reference.ask(sql);
      Pass first = firstPass(sql, List.of("site-0000"));
      if (first instanceof Pass.Scout scout) {
        for (Set<Integer> hint :
            Sets.powerSet(ImmutableSet.copyOf(HintsTest.findings(pact, scout)))) {
          check(scout.next().apply(List.copyOf(hint)), pact, expected, hint + ": " + sql);
        }
      } else {
        check(first, pact, expected, sql);
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(proved).isPositive();
  }

  private void compare(Supplier<String> questions) throws Exception {
    try (Postgres postgres = new Postgres()) {
      for (int pact = 0; pact < COUNT / QUESTIONS_PER_PACT; pact++) {
        RankedLogs logs = RankedLogs.lopsided(pact);
        try (LoadedPact before = new LoadedPact(logs.before());
            LoadedPact after = new LoadedPact(logs.after());
            Postgres.Session reference = postgres.load(logs.after())) {
          for (int question = 0; question < QUESTIONS_PER_PACT; question++) {
            String sql = questions.get();
            ask(sql, reference.ask(sql), before, after);
          }
        }
      }
    }
    System.out.printf("%d proved, %d not, %d wrong%n", proved, unproved, wrong.size());
    assertThat(wrong.stream().limit(3)).isEmpty();
  }

  private void ask(String sql, ResultRows expected, LoadedPact before, LoadedPact after) {
    List<String> giants =
        random
            .ints(Math.max(1, random.nextInt(4)), 0, 6)
            .distinct()
            .mapToObj("site-%04d"::formatted)
            .toList();
    if (!(firstPass(sql, giants) instanceof Pass.Scout scout)) {
      return;
    }
    List<List<Integer>> hints = new ArrayList<>(List.of(HintsTest.findings(before, scout)));
    List<Integer> fresh = HintsTest.findings(after, scout);
    for (int lie = 0; lie < FALSE_HINTS; lie++) {
      // A key that two probes find has the same low bits in both.
      int dropped = lie;
      hints.add(fresh.stream().filter(finding -> finding % FALSE_HINTS != dropped).toList());
    }
    for (List<Integer> hint : hints) {
      if (scout.next().apply(hint) instanceof Pass.Hinted hinted) {
        check(hinted, after, expected, "%s %s: %s".formatted(giants, hint, sql));
      }
    }
  }

  private static Pass firstPass(String sql, List<String> giants) {
    return new Planner()
        .firstPass(sql, SampleLogs.AS_OF, FIVE_SITES, HintsTest.EAGER.sparing(giants));
  }

  private void check(Pass pass, LoadedPact pact, ResultRows expected, String description) {
    try {
      pact.run(pass.plan(), 1)
          .differenceFrom(expected, true)
          .ifPresentOrElse(
              difference -> wrong.add("%s%n%s".formatted(description, difference)), () -> proved++);
    } catch (QueryException failure) {
      assertThat(failure.reason().getUnproved()).as("%s: %s", description, failure).isTrue();
      unproved++;
    }
  }

  private String question() {
    String groups =
        pick(
            "SELECT src_ip AS k, count(DISTINCT dst_port) AS m FROM recent f WHERE %s GROUP BY 1"
                .formatted(
                    "NOT EXISTS (SELECT 1 FROM (SELECT src_ip FROM recent GROUP BY 1 HAVING count(*) > 25) w WHERE w.src_ip = f.src_ip)"),
            "SELECT src_ip AS k, count(DISTINCT dst_port) AS m FROM recent GROUP BY 1 HAVING count(DISTINCT site) = "
                + (2 + random.nextInt(2)),
            "SELECT %s AS k, %s AS m FROM recent f WHERE %s GROUP BY 1"
                .formatted(key(), measure(), testOfSource()),
            "SELECT %s AS k, %s AS m FROM recent f WHERE %s AND %s GROUP BY 1 HAVING %s"
                .formatted(key(), measure(), testOfSource(), testOfSource(), having()),
            "SELECT %s AS k, count(DISTINCT %s) AS m FROM recent GROUP BY 1 HAVING %s AND %s"
                .formatted(key(), pick("site", "site", "dst_port"), having(), having()),
            """
            SELECT %s AS k, %s AS m FROM (SELECT src_ip, %s AS n FROM recent GROUP BY src_ip%s HAVING %s) f
            WHERE %s GROUP BY 1"""
                .formatted(
                    key(),
                    pick("sum(n)", "sum(n)", "count(*)", "sum(n * n)"),
                    measure(),
                    pick("", "", ", site", ", proto"),
                    having(),
                    testOfSource()),
            """
            SELECT f.src_ip AS k, count(*) AS m FROM recent f
            LEFT JOIN firewall w ON w.src_ip = f.src_ip AND action = 'reject' WHERE w.%s IS NULL GROUP BY 1"""
                .formatted(pick("src_ip", "rule")));
    return "WITH recent AS (SELECT * FROM flows WHERE ts > now() - INTERVAL '1 hour') "
        + "SELECT * FROM (%s) g ORDER BY m DESC%s, k LIMIT %s"
            .formatted(
                groups, pick("", " NULLS LAST"), pick("1", "1", "2", "3", "1 OFFSET 1", "50"));
  }

  private String unusualQuestion() {
    String rows =
        pick(
            "recent",
            "recent",
            "(SELECT * FROM recent UNION ALL SELECT * FROM recent WHERE proto = 17)",
            "(SELECT r.* FROM (VALUES (6), (6), (17)) v(p) JOIN recent r ON proto = p)",
            "(SELECT r.* FROM (VALUES (6), (1)) v(p) LEFT JOIN recent r ON proto = p)",
            "(SELECT r.* FROM firewall w %s JOIN recent r ON r.site = w.site AND r.src_ip = w.src_ip)"
                .formatted(pick("", "LEFT", "RIGHT", "FULL")),
            "(SELECT r.* FROM sites s %s JOIN recent r USING (site))".formatted(pick("", "LEFT")),
            "(SELECT r.* FROM recent r JOIN (SELECT src_ip FROM recent GROUP BY 1 HAVING %s) w USING (src_ip))"
                .formatted(unusualHaving()),
            "(SELECT * FROM recent WHERE src_ip %s IN (SELECT src_ip FROM recent GROUP BY 1 HAVING %s))"
                .formatted(pick("", "", "NOT"), unusualHaving()),
            "(SELECT * FROM (SELECT *, rank() OVER (PARTITION BY site, src_ip ORDER BY bytes) n FROM recent) r WHERE n < 4)");
    return """
        WITH recent AS %s (SELECT * FROM flows WHERE ts > now() - INTERVAL '1 hour')
        SELECT * FROM (SELECT %s AS k, %s AS j, %s AS m FROM %s f GROUP BY 1, 2 HAVING %s) g
        ORDER BY %s, k, j LIMIT %s"""
        .formatted(
            pick("", "", "MATERIALIZED"),
            pick(
                key(),
                key(),
                "CASE WHEN proto = 6 THEN src_ip END",
                "CASE WHEN packets = 1 THEN src_ip ELSE dst_ip END"),
            pick("0", "0", "0", "proto", "duration_ms"),
            pick(
                measure(),
                measure(),
                "count(duration_ms)",
                "count(DISTINCT site) FILTER (WHERE proto = 17)",
                "count(DISTINCT CASE WHEN proto = 17 THEN site END)",
                "count(DISTINCT site || proto)",
                "sum(bytes - 3000)",
                "sum(coalesce(duration_ms, 1) * packets)"),
            rows,
            pick("true", unusualHaving(), unusualHaving()),
            pick("m DESC", "m DESC NULLS LAST", "m DESC NULLS LAST", "m / 2 DESC NULLS LAST", "m"),
            pick("1", "1", "2", "1 OFFSET 2", "50"));
  }

  private String unusualHaving() {
    return pick(
        having(),
        "NOT (%s)".formatted(having()),
        "(%s OR %s)".formatted(having(), having()),
        "2 < count(DISTINCT site)",
        "count(DISTINCT site) BETWEEN 2 AND 3",
        "count(DISTINCT site) FILTER (WHERE packets = 1) > 2",
        "count(duration_ms) = 0",
        "min(duration_ms) FILTER (WHERE proto = 17) > 0",
        "max(ts) <= now() - INTERVAL '1 minute'",
        "min(site) > 'site-0001'",
        "(min(duration_ms) > 0) IS NOT FALSE");
  }

  private String testOfSource() {
    return pick("", "", "NOT ")
        + pick(
            "EXISTS (SELECT 1 FROM (SELECT src_ip FROM recent GROUP BY 1 HAVING %s) w WHERE w.src_ip = f.src_ip)"
                .formatted(having()),
            "EXISTS (SELECT 1 FROM blocklist WHERE f.src_ip <<= network)",
            "EXISTS (SELECT 1 FROM recent g WHERE g.src_ip = f.src_ip AND g.proto = 17 AND g.packets = 1)");
  }

  private String having() {
    String reach = "count(DISTINCT site) %s %d".formatted(pick(">", ">="), 1 + random.nextInt(4));
    return pick(
        reach,
        reach,
        reach + ".5",
        "count(*) >= 3",
        "count(*) FILTER (WHERE proto = 17) = " + random.nextInt(2),
        "%s(%s) >= 10".formatted(pick("min", "max"), pick("bytes", "duration_ms")),
        "%s(duration_ms) < 10".formatted(pick("min", "max")));
  }

  private String key() {
    return pick("src_ip", "src_ip", "subnet(src_ip, 24)");
  }

  private String measure() {
    return pick(
        "count(*)",
        "sum(bytes)",
        "sum(bytes) FILTER (WHERE packets = 1)",
        "sum(duration_ms)",
        "sum(bytes * (11 - proto))",
        "count(DISTINCT site)");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
