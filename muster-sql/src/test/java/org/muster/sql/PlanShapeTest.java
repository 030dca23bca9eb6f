package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Table;
import org.muster.core.testing.ExpectedFailure;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.explain.Explanation;
import org.muster.sql.explain.TooExpensive;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;

/** What plans send, and over how many hops. That their rows are right is tested elsewhere. */
final class PlanShapeTest {
  private static final String FLAGSHIP =
      """
      WITH widespread AS (
        SELECT src_ip FROM flows WHERE ts >= now() - INTERVAL '15' MINUTE
        GROUP BY src_ip HAVING count(DISTINCT site) > 40)
      SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip) AS sources, sum(f.bytes) AS total
      FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
      WHERE f.ts >= now() - INTERVAL '15' MINUTE
        AND EXISTS (SELECT 1 FROM blocklist b WHERE %s ip_in(f.src_ip, b.network))
      GROUP BY 1 ORDER BY total DESC, net LIMIT 100
      """;

  @Test
  void theFlagshipScansOnceAndSendsSizesOnlyForListedSources() {
    Plan plan = plan(FLAGSHIP.formatted("b.site = f.site AND"));

    assertThat(sentBySites(plan))
        .containsExactlyInAnyOrder(
            "[src_ip, 1] by the prefix of src_ip, merged on the way",
            "[src_ip, sum(bytes)] by the prefix of src_ip, merged on the way");
    assertThat(scansOf(plan, Table.FLOWS)).isEqualTo(1);
    assertThat(Explanation.of(plan).getFirst())
        .contains("only select rows, and stay: blocklist.network, flows.ts");
    assertThat(plan.getStagesCount()).isEqualTo(3);
    assertThat(Explanation.of(plan).get(1)).contains("First 100");
  }

  @Test
  void pairsAreSortedSoThatTheyPackWellHoweverTheyAreSpelled() {
    assertThat(
            sentBySites(
                plan("SELECT count(*) FROM (SELECT DISTINCT dst_port, src_ip FROM flows) p")))
        .containsExactly("[src_ip, dst_port] by src_ip, dst_port, merged on the way");
    assertThat(sentBySites(plan("SELECT dst_port, count(DISTINCT src_ip) FROM flows GROUP BY 1")))
        .containsExactly("[src_ip, dst_port] by src_ip, merged on the way");
    assertThat(
            sentBySites(
                plan(
                    "SELECT dst_port, count(*) FROM (SELECT DISTINCT dst_port, src_ip FROM flows) p GROUP BY 1")))
        .containsExactly("[src_ip, dst_port] by src_ip, merged on the way");
  }

  @Test
  void aSourceIsSentOnceForAllItsMinutes() {
    Plan plan =
        plan("SELECT date_trunc('minute', ts), count(DISTINCT src_ip) FROM flows GROUP BY 1");

    assertThat(sentBySites(plan))
        .singleElement()
        .asString()
        .startsWith("[src_ip, time_bucket('1800 seconds', ")
        .contains("bit_or(")
        .endsWith("] by src_ip, merged on the way");
    assertThat(plan.getStagesCount()).isEqualTo(3);
  }

  @Test
  void groupsThatAreRehashedOnceTakeNoFurtherHop() {
    for (String sql :
        List.of(
            "SELECT src_ip, count(dst_port) FROM (SELECT DISTINCT src_ip, dst_port FROM flows) p GROUP BY 1",
            """
            SELECT * FROM (SELECT src_ip, count(*) AS n FROM flows GROUP BY 1) t
            CROSS JOIN (SELECT count(*) FROM sites) pact ORDER BY n DESC LIMIT 10""",
            """
            SELECT * FROM (SELECT proto, src_ip, rank() OVER (PARTITION BY proto ORDER BY count(*) DESC) AS place
            FROM flows GROUP BY 1, 2) t WHERE place <= 3""")) {
      assertThat(plan(sql).getStagesCount()).as(sql).isEqualTo(3);
    }
  }

  @Test
  void aJoinWithAShortListIsScoutedHoweverManySitesThereAre() {
    String sql =
        """
        SELECT site, src_ip, dst_ip, count(*) FROM flows WHERE ts >= now() - INTERVAL '15' MINUTE
          AND dst_ip <<= ANY (SELECT network FROM blocklist WHERE network >>= '192.0.2.1')
        GROUP BY 1, 2, 3
        """;
    Instant now = Instant.parse("2030-01-01T00:00:00Z");

    assertThat(new Planner().firstPass(sql, now, CostEstimator.TYPICAL, PassPlanner.suiting(1)))
        .isInstanceOf(Pass.Scout.class);
  }

  @Test
  void againstAllBlocklistsEachSourceTravelsOnceAndOnlyWideNetworksAreCopied() {
    Plan plan = plan(FLAGSHIP.formatted(""));

    assertThat(sentBySites(plan))
        .containsExactlyInAnyOrder(
            "[src_ip, sum(bytes), 1] by the prefix of src_ip, merged on the way",
            "[network] by the prefix of network, merged on the way",
            "[network] to all partitions, merged on the way");
    assertThat(scansOf(plan, Table.FLOWS)).isEqualTo(1);
    assertThat(plan.getStagesCount()).isEqualTo(3);
  }

  @Test
  void bothSidesOfAJoinAreGroupedBeforeTheyLeave() {
    Plan plan =
        plan(
            "SELECT f.src_ip, count(*), sum(f.bytes) FROM flows f JOIN firewall w ON w.src_ip = f.src_ip AND w.site <> f.site GROUP BY 1");

    assertThat(sentBySites(plan))
        .containsExactlyInAnyOrder(
            "[src_ip, site, count(*), sum(bytes)] by src_ip, merged on the way",
            "[src_ip, site, count(*)] by src_ip, merged on the way");
  }

  @Test
  void pairsOfDifferentSitesAreCountedWithoutBeingFormed() {
    Plan plan =
        plan(
            "SELECT w.action, count(*), count(DISTINCT w.site), sum(f.bytes) FROM flows f JOIN firewall w ON w.src_ip = f.src_ip AND w.site <> f.site GROUP BY 1");

    assertThat(sentBySites(plan)).hasSize(2);
    assertThat(plan.toString()).doesNotContain("NOT_EQUAL");
  }

  @Test
  void rowsThatCannotMergeSpreadTheirHotKeys() {
    Plan plan = plan("SELECT f.ts, w.ts FROM flows f JOIN firewall w ON w.src_ip = f.src_ip");

    assertThat(plan.getExchangesList()).filteredOn(Exchange::hasSpreadAgainst).hasSize(1);
  }

  @Test
  void aJoinAtHomeDoesNotWaitForOneAcrossSites() {
    Plan plan =
        plan(
            "SELECT f.ts FROM flows f JOIN firewall w ON w.src_ip = f.src_ip JOIN sites s ON s.site = f.site WHERE s.kind = 'isp'");

    assertThat(sentBySites(plan)).hasSize(2).noneMatch(sent -> sent.contains("site"));
  }

  @Test
  void aConstantOnOneSideOfAJoinFiltersTheOther() {
    Plan plan =
        plan(
            "SELECT f.ts FROM flows f JOIN firewall w USING (src_ip) WHERE f.src_ip = '192.0.2.1'");

    assertThat(Explanation.of(plan).getFirst().lines())
        .filteredOn(line -> line.contains("Filter (src_ip = '192.0.2.1')"))
        .hasSize(2);
  }

  @Test
  void sitesSendOnlyTheirFirstRows() {
    assertThat(
            Explanation.of(plan("SELECT ts FROM flows ORDER BY bytes DESC LIMIT 10 OFFSET 5"))
                .getFirst())
        .contains("First 15 by bytes DESC", "merged on the way");
    assertThat(Explanation.of(plan("SELECT * FROM flows")).getFirst()).contains("First 100001");
    assertThat(
            Explanation.of(
                    plan("SELECT DISTINCT ON (src_ip) src_ip, ts FROM flows ORDER BY src_ip, ts"))
                .getFirst())
        .contains("row_number()", "merged on the way");
  }

  @Test
  void sitesSendOnlyRowsThatAreOnAList() {
    Plan plan =
        plan(
            "SELECT ip, ts FROM (VALUES ('192.0.2.1'::inet), ('192.0.2.2')) i(ip) LEFT JOIN flows ON src_ip = ip");

    assertThat(Explanation.of(plan).getFirst()).contains("Join (semi)");
  }

  @Test
  void aLeftJoinThatKeepsOnlyUnmatchedRowsHasItsListsMergedOnTheWay() {
    Plan plan =
        plan(
            "SELECT src_ip FROM (SELECT DISTINCT src_ip FROM flows) f"
                + " LEFT JOIN blocklist ON src_ip <<= network WHERE network IS NULL");

    assertThat(plan.getExchangesList())
        .filteredOn(exchange -> exchange.getStage() == 0)
        .hasSize(3)
        .allMatch(Exchange::hasMerge);
  }

  @Test
  void aSubqueryForEachLeaderHasItsHintTestedAtTheSites() {
    String sql =
        """
        SELECT src_ip, (SELECT count(DISTINCT site) FROM blocklist WHERE ip_in(l.src_ip, network))
        FROM (SELECT src_ip FROM flows WHERE ts >= now() - INTERVAL '15' MINUTE
              GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 5) l
        """;
    PassPlanner eager = new PassPlanner(Margins.STANDARD, 0, Double.POSITIVE_INFINITY);
    Pass.Scout scout =
        (Pass.Scout) new Planner().firstPass(sql, Instant.EPOCH, CostEstimator.TYPICAL, eager);

    Plan hinted = scout.next().apply(List.of()).plan();

    assertThat(Explanation.of(hinted).getFirst()).contains("hinted(subnet(network");
  }

  @Test
  void distinctSourcesAreNotSentOnceForEachSite() {
    Plan plan = plan("SELECT count(DISTINCT src_ip), count(DISTINCT site) FROM flows");

    assertThat(sentBySites(plan))
        .containsExactlyInAnyOrder(
            "[src_ip] by src_ip, merged on the way", "[1] to one peer, merged on the way");
  }

  @Test
  void fewGroupsAreFinishedWhenTheyReachOnePeer() {
    assertThat(
            plan("SELECT time_bucket('1 minute', ts), avg(bytes) FROM flows GROUP BY 1")
                .getStagesCount())
        .isEqualTo(2);
    assertThat(plan("SELECT site, count(DISTINCT src_ip) FROM flows GROUP BY 1").getStagesCount())
        .isEqualTo(2);
    assertThat(plan("SELECT src_ip, count(*) FROM flows GROUP BY 1").getStages(1).getSingle())
        .isFalse();
  }

  @Test
  void statementsThatWouldGrowWithoutBoundAreRejected() {
    String doublingQueries =
        IntStream.range(1, 40)
            .mapToObj(i -> ", w%d AS (SELECT a.n FROM w%d a, w%2$d b)".formatted(i, i - 1))
            .collect(Collectors.joining("", "WITH w0 AS (SELECT 1 AS n)", " SELECT * FROM w39"));
    String doublingTerm =
        "SELECT " + "sign(".repeat(60) + "bytes * 1.5" + ")".repeat(60) + " FROM flows";
    String deepTerm = "SELECT bytes" + " + packets".repeat(400) + " FROM flows";
    String deepBrackets = "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000);

    for (String sql :
        List.of(
            doublingQueries,
            doublingTerm,
            deepTerm,
            deepBrackets,
            "SELECT 1" + " ".repeat(2_000_000))) {
      assertThatThrownBy(() -> plan(sql)).isInstanceOf(InvalidQueryException.class);
    }
  }

  @Test
  void aStepThatSitesWouldDeclineAsTooWideIsRejected() {
    String sql =
        IntStream.range(2, 4_200)
            .mapToObj("src_port %% %d"::formatted)
            .collect(Collectors.joining(", ", "SELECT src_ip FROM flows ORDER BY ", " LIMIT 1"));

    assertThatThrownBy(() -> plan(sql)).hasMessageContaining("more than 4096 columns");
  }

  /** At 3,000 sites the listings are millions of rows, which cannot all go to every reducer. */
  @Test
  void aJoinWithEveryListingIsNotBroadcastOrIsTurnedAwayAtOnce() {
    assertNoListingIsBroadcast("f.dst_port, count(DISTINCT b.site)");
    assertNoListingIsBroadcast("b.site, count(*), sum(bytes)");
    assertNoListingIsBroadcast(
        "b.network, count(DISTINCT b.site), count(DISTINCT src_ip), sum(bytes)");
  }

  @Test
  @ExpectedFailure(
      value = "join-with-all-blocklists-is-refused-late",
      showing = "distribution: BROADCAST")
  void aJoinWithEveryListingByAddressIsNotBroadcastOrIsTurnedAwayAtOnce() {
    assertNoListingIsBroadcast("f.dst_ip, count(DISTINCT b.site)");
  }

  @Test
  @ExpectedFailure(value = "busy-source-overloads-its-reducer", showing = "by src_ip, merged")
  void noReducerGetsAllTheDestinationsOfABusySource() {
    Plan plan =
        plan(
            """
            SELECT src_ip, count(DISTINCT dst_ip), count(DISTINCT dst_port), count(DISTINCT site)
            FROM flows WHERE ts >= now() - INTERVAL '19' MINUTE
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 21""");

    assertThat(sentBySites(plan))
        .filteredOn(rows -> rows.contains("dst_ip"))
        .isNotEmpty()
        .allMatch(rows -> rows.matches(".*] by .*dst_ip.*"));
  }

  /** Each of these would gain a stage for nothing, or bring a wide network's rows to one peer. */
  @Test
  void listingsAreJoinedInOneStepIfTheyMergeOrTheirMatchesDoNot() {
    String joined =
        "SELECT %s FROM flows f JOIN blocklist b ON f.dst_ip <<= b.network %s GROUP BY 1";

    for (String sql :
        List.of(
            joined.formatted("b.reason, count(*), min(b.added_at)", ""),
            joined.formatted("b.site, count(*)", "AND b.site = f.site"),
            joined.formatted("b.site, count(*)", "AND b.added_at < f.ts"),
            joined.formatted("b.site, count(DISTINCT src_ip)", ""))) {
      assertThat(Explanation.of(plan(sql)))
          .as(sql)
          .noneMatch(stage -> stage.contains("network = network"));
    }
  }

  private static void assertNoListingIsBroadcast(String columns) {
    Plan plan =
        plan(
            """
        SELECT %s FROM flows f JOIN blocklist b ON f.dst_ip <<= b.network
        WHERE f.ts >= now() - INTERVAL '15' MINUTE GROUP BY 1"""
                .formatted(columns));
    boolean isTurnedAway =
        TooExpensive.check(plan, Instant.EPOCH, CostEstimator.TYPICAL, Duration.ofSeconds(20))
            .isPresent();

    assertThat(plan.getExchangesList())
        .allMatch(
            exchange ->
                isTurnedAway
                    || exchange.getTypesCount() == 1
                    || exchange.getDistribution() != Exchange.Distribution.BROADCAST);
  }

  private static Plan plan(String sql) {
    return new Planner().plan(sql, Instant.EPOCH);
  }

  private static List<String> sentBySites(Plan plan) {
    return Explanation.of(plan)
        .getFirst()
        .lines()
        .filter(line -> line.contains(" sends "))
        .map(line -> line.replaceFirst(".* sends ", ""))
        .toList();
  }

  private static long scansOf(Plan plan, Table table) {
    return Stream.concat(
            plan.getStages(0).getSharedList().stream(),
            plan.getExchangesList().stream().map(Exchange::getSource))
        .mapToLong(relation -> scansOf(relation, table))
        .sum();
  }

  private static long scansOf(Relation relation, Table table) {
    return (relation.hasScan() && relation.getScan().getTable() == table ? 1 : 0)
        + RelationTrees.inputs(relation).stream().mapToLong(input -> scansOf(input, table)).sum();
  }
}
