package org.muster.peer.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.LocalPact;
import org.muster.peer.policy.AnnouncedRows;
import org.muster.peer.policy.Policy;
import org.muster.sql.Planner;
import org.muster.sql.cost.Cost;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.cost.TableSample;
import org.muster.sql.explain.TooExpensive;
import org.muster.sql.passes.PassPlanner;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;

/** Estimates from the logs of three very different sites, against what a mean site really sends. */
class EstimatesTest {
  private static final Instant NOW = Instant.ofEpochMilli(4_000_000_000_000L);
  private static final LogDesign LOGS =
      new LogDesign(1, 1, NOW.toEpochMilli(), 5, new LogDesign.TwoWay(1, 1_000_000));

  /** A site of about the mean size, a small one under a flood, and one of the largest. */
  private static final List<String> SITES = List.of("site-0005", "site-0001", "site-0004");

  private static final String PAIRS =
      "SELECT count(*) FROM flows f JOIN firewall w ON w.src_ip = f.src_ip AND f.ts + w.dst_port"
          + " * INTERVAL '1 second' > w.ts";

  private static final List<SiteStatistics> STATISTICS = new ArrayList<>();

  @SuppressWarnings("NullAway.Init")
  private static LocalPact pact;

  @BeforeAll
  static void load(@TempDir Path folder) throws IOException, SQLException {
    pact = new LocalPact(folder, SITES.size());
    for (int site = 0; site < SITES.size(); site++) {
      Feeder.start(pact.store(site), LOGS, SITES.get(site)).close();
      try (Snapshot snapshot = pact.store(site).pin()) {
        STATISTICS.add(LogSampler.sample(snapshot, Pseudonyms.NONE, NOW));
      }
    }
  }

  @AfterAll
  static void close() {
    pact.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip, sum(bytes) FROM flows GROUP BY 1",
        "SELECT src_ip, dst_ip, dst_port, count(*) FROM flows GROUP BY 1, 2, 3",
        "SELECT subnet(src_ip, 24), count(*) FROM flows WHERE direction = 'inbound' GROUP BY 1",
        "SELECT src_ip, dst_ip, max(ts) FROM firewall WHERE action IN ('deny', 'drop') GROUP BY 1, 2",
        "SELECT dst_ip, count(*) FROM flows WHERE dst_port = 22 AND ts > now() - INTERVAL '1 minute'"
            + " GROUP BY 1"
      })
  void everySiteEstimatesWhatTheMeanSiteSendsWithinAFactorOfThree(String sql) {
    Plan plan = new Planner().plan(sql, NOW);
    Bundle sent =
        pact.contribute(0, Query.newBuilder().setPlan(plan).build()).getRows().getBundle();
    double rows = sent.getBatchesList().stream().mapToLong(Batch::getRows).sum();
    for (SiteStatistics own : STATISTICS) {
      Cost.Volume estimate = new CostEstimator(own, 3000).estimate(plan, NOW).perSite();
      assertThat(estimate.rows() / rows).isBetween(1 / 3.0, 3.0);
      assertThat(estimate.bytes() / sent.getSerializedSize()).isBetween(1 / 3.0, 3.0);
    }
  }

  @Test
  void pairsAcrossSitesAreTurnedAwayInALargePactButNotInASmallOne() {
    for (SiteStatistics own : STATISTICS) {
      assertThat(check(PAIRS, own, 3000).orElseThrow().advice()).contains("join on site too");
      assertThat(check(PAIRS, own, 3)).isEmpty();
      assertThat(check(PAIRS + " AND w.site = f.site", own, 3000)).isEmpty();
    }
  }

  @Test
  void aLargePactTurnsAwayWhatIsLikelyToMissItsDeadlineAndIsHeavyAtBest() {
    Plan plan =
        new Planner()
            .plan(
                "SELECT max(gap) FROM (SELECT ts - lag(ts) OVER (PARTITION BY src_ip, dst_ip ORDER BY ts) AS gap FROM flows) g",
                NOW);
    var estimator = new CostEstimator(STATISTICS.getFirst(), 3000);
    double best = estimator.bestCase(plan, NOW).workSeconds();
    double likely = estimator.estimate(plan, NOW).waitSeconds();

    assertThat(TooExpensive.check(plan, NOW, estimator, Duration.ofMillis((long) (1100 * best))))
        .isPresent();
    assertThat(TooExpensive.check(plan, NOW, estimator, Duration.ofMillis((long) (1100 * likely))))
        .isEmpty();
  }

  @Test
  void theHostsOfOneScannerAreSeenToMeetAtOneReducer() {
    Plan plan =
        new Planner()
            .plan(
                "SELECT src_ip, count(DISTINCT dst_ip) FROM flows WHERE tcp_flags = 2 GROUP BY 1",
                NOW);
    Cost cost = new CostEstimator(STATISTICS.getFirst(), 3000).estimate(plan, NOW);
    Cost.Step reducing = cost.reducers().getFirst();

    assertThat(reducing.intake().rows())
        .isGreaterThan(3 * cost.perSite().rows() * 3000 / reducing.peers());
  }

  @Test
  void anAnswerWithARowForEachSiteIsAnnouncedAtItsLengthSoThatItIsAskedOnce() {
    String perSite =
        "SELECT site, count(*) FROM flows f WHERE src_ip IN"
            + " (SELECT src_ip FROM firewall w WHERE w.site <> f.site) GROUP BY 1";
    var estimator = new CostEstimator(STATISTICS.getFirst(), 3000);

    assertThat(AnnouncedRows.guess(new Planner().plan(perSite, NOW), estimator, NOW))
        .isBetween(3_000, 3_100);
    assertThat(
            AnnouncedRows.guess(
                new Planner().plan(perSite + " HAVING count(*) > 9", NOW), estimator, NOW))
        .isEqualTo(100);
  }

  @Test
  void maskedSitesRankTheirOwnConversationsInOnePassAndAFailedProofLeadsToAScout() {
    String sql =
        "SELECT src_ip, dst_ip, sum(bytes) FROM flows GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 9";
    var masked = new CostEstimator(new SiteStatistics(STATISTICS.getLast().samples(), true), 3000);
    var first = (Pass.Hinted) new Planner().firstPass(sql, NOW, masked, PassPlanner.suiting(1));

    assertThat(masked.estimate(first.plan(), NOW).perSite().rows()).isLessThan(100);
    assertThat(first.retry().get()).isInstanceOf(Pass.Scout.class);
  }

  @Test
  void rowsThatMustMeetAtOnePeerAreTurnedAway() {
    String sql =
        "SELECT max(gap) FROM (SELECT ts - lag(ts) OVER (ORDER BY ts) AS gap FROM flows) g";
    assertThat(check(sql, STATISTICS.getFirst(), 3000).orElseThrow().reason()).contains("one peer");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " AND f.src_ip = '203.0.113.9'",
        " AND f.site = 'site-0001' AND w.site = 'site-0002'",
        " AND w.rule LIKE 'rare%' AND host(f.dst_ip) LIKE '%.7'"
      })
  void aQuestionGetsTheBenefitOfTheDoubt(String condition) {
    assertThat(check(PAIRS + condition, STATISTICS.getFirst(), 3000)).isEmpty();
  }

  @Test
  void aLookUpOverAWeekOfALargeSitesLogsIsLetThrough() {
    TableSample week =
        TableSample.ofLog(Table.FLOWS, List.<long[]>of(new long[14]), 2_000_000, 0, Long.MAX_VALUE);
    String sql = "SELECT site, count(*) FROM flows WHERE src_ip = '203.0.113.9' GROUP BY 1";
    assertThat(check(sql, new SiteStatistics(Map.of(Table.FLOWS, week), false), 3000)).isEmpty();
  }

  @Test
  void oneOldRowDoesNotPassForAWeekOfLogs(@TempDir Path folder) throws IOException, SQLException {
    StringBuilder flows = new StringBuilder("ts,src_ip,dst_ip,proto,packets,bytes\n");
    for (int row = 0; row <= 20_000; row++) {
      Instant time = row == 0 ? NOW.minus(Duration.ofDays(6)) : NOW.minusMillis(40L * row);
      flows.append("%s,198.51.100.%d,10.0.0.%d,6,1,60\n".formatted(time, row % 251, row % 199));
    }
    String sql =
        "SELECT a.dst_ip, b.dst_ip, count(*) FROM flows a JOIN flows b ON a.src_ip = b.src_ip AND a.ts < b.ts GROUP BY 1, 2";
    try (LocalPact alone = new LocalPact(folder, 1)) {
      SiteStore store = alone.store(0);
      store.appendCsv(
          Table.FLOWS, new ByteArrayInputStream(flows.toString().getBytes(UTF_8)), null);
      try (Snapshot snapshot = store.pin()) {
        assertThat(check(sql, LogSampler.sample(snapshot, Pseudonyms.NONE, NOW), 3)).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "src_ip <<= '198.51.100.0/25'",
        "dst_port = 1",
        "dst_ip = '10.0.0.1'",
        "dst_ip <<= '10.0.0.0/25'",
        "rule = 'to 10.0.0.1'"
      })
  void anEstimateTellsNothingOfARuledColumnOrAMaskedHost(String test, @TempDir Path folder)
      throws IOException, SQLException {
    Pseudonyms mask = new Pseudonyms(new byte[] {7}, List.of(IpNetwork.parse("10.0.0.0/8")));
    Policy policy =
        Policy.STANDARD.with("firewall.src_ip", "/24 /48").with("firewall.dst_port", "never");
    Plan plan = new Planner().plan("SELECT proto FROM firewall WHERE " + test, NOW);
    ToDoubleFunction<SiteStatistics> rows =
        own -> new CostEstimator(own, 3).estimate(plan, NOW).perSite().rows();
    Set<Double> forPact = new HashSet<>();
    Set<Double> local = new HashSet<>();
    for (int secret : List.of(1, 200)) {
      String event =
          "%s,198.51.100.%d,10.0.0.%<d,%<d,6,deny,to 10.0.0.%<d\n".formatted(NOW, secret);
      String csv = "ts,src_ip,dst_ip,dst_port,proto,action,rule\n" + event.repeat(50);
      try (LocalPact alone = new LocalPact(folder.resolve("of-" + secret), 1)) {
        alone
            .store(0)
            .appendCsv(Table.FIREWALL, new ByteArrayInputStream(csv.getBytes(UTF_8)), null);
        try (Snapshot snapshot = alone.store(0).pin()) {
          forPact.add(
              rows.applyAsDouble(
                  LogSampler.sample(snapshot, mask, NOW).without(policy::hasRuleFor)));
          local.add(rows.applyAsDouble(LogSampler.samples(snapshot, mask, NOW).asLogged()));
        }
      }
    }
    assertThat(forPact).hasSize(1);
    assertThat(local).hasSize(2);
  }

  @Test
  void aSiteWithoutLogsTurnsNothingAway() {
    assertThat(check(PAIRS, SiteStatistics.NONE, 3000)).isEmpty();
  }

  private static Optional<TooExpensive> check(String sql, SiteStatistics own, int sites) {
    return TooExpensive.check(
        new Planner().plan(sql, NOW), NOW, new CostEstimator(own, sites), Duration.ofSeconds(20));
  }
}
