package org.muster.peer.policy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.peer.policy.SampleQuestions.plan;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.core.plan.Union;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.protocol.query.question.AnnouncedSize;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.passes.PassPlanner;

/**
 * What questions are charged, honest ones and those that are written to carry more than it seems.
 */
class DisclosureTest {
  private static final int MANY = 100_000;

  /** An address's first number, as a plan can compute it. */
  private static final String OCTET = "split_part(host(src_ip), '.', 1)::bigint";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
           50 | 1200 | SELECT src_ip, sum(bytes) FROM flows GROUP BY 1 ORDER BY 2 DESC LIMIT 100
          100 | 1100 | SELECT src_ip, dst_ip, count(*) FROM flows GROUP BY 1, 2 ORDER BY 3 LIMIT 100
          150 | 1200 | SELECT ts, src_ip, dst_ip FROM flows ORDER BY ts LIMIT 100
           50 | 2000 | SELECT src_ip, round(avg(bytes::numeric / packets), 2) FROM flows GROUP BY 1 LIMIT 100
            0 |    3 | SELECT count(*) FROM flows WHERE src_ip <<= '203.0.113.0/24'
          """)
  void aLongContributionIsChargedForTheResult(long rows, long bytes, String sql) throws Declined {
    assertThat(cost(plan(sql), MANY))
        .isEqualTo(Map.of(Resource.DISCLOSED_ROWS, rows, Resource.DISCLOSED_BYTES, bytes));
  }

  @Test
  void aScoutIsChargedForTheBitsOfItsBuckets() throws Declined {
    String sql =
        "SELECT src_ip, dst_ip, sum(bytes) FROM flows GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 20";
    var scout =
        (Pass.Scout)
            new Planner()
                .firstPass(sql, SampleQuestions.NOW, CostEstimator.TYPICAL, PassPlanner.suiting(1));
    Plan hinted = scout.next().apply(List.of(7, 65_536 + 2_400)).plan();

    // As addresses, its 280 candidates would cost 280 rows.
    assertThat(rowsCharged(scout.plan(), MANY)).isBetween(75L, 100L);
    assertThat(hinted.hasCounterexamples()).isTrue();
    assertThat(cost(hinted, MANY)).isEqualTo(cost(plan(sql), MANY));
  }

  /** The order of a thousand bytes can spell as much again, unless their values decide it. */
  @Test
  void onlyIntegersThatAreSortedByThemselvesAreChargedAsASet() throws Declined {
    String bytes =
        "SELECT " + OCTET + " & 255 AS n FROM (SELECT * FROM flows LIMIT 1000) f ORDER BY %s";

    assertThat(cost(plan(bytes.formatted("ts")), MANY).get(Resource.DISCLOSED_BYTES))
        .isGreaterThanOrEqualTo(1_000);
    // There are C(1256, 256) such results, which is 114 bytes.
    assertThat(cost(plan(bytes.formatted("n")), MANY).get(Resource.DISCLOSED_BYTES))
        .isBetween(114L, 250L);
  }

  /** The asker's own logs give a number to each of four million addresses. */
  @Test
  void aSetIsChargedForAllTheValuesThatItsMaskAllows() throws Declined {
    String sql =
        """
        SELECT rule::integer & 4194303 FROM (
          SELECT rule FROM firewall WHERE src_ip IN (SELECT src_ip FROM flows) LIMIT 50000) w
        ORDER BY 1""";

    // There are more than C(2^22, 50,000) results, which is 48,900 bytes.
    assertThat(cost(plan(sql), MANY).get(Resource.DISCLOSED_BYTES)).isGreaterThan(48_900);
  }

  /** Each step makes some rows NULL, and turns that NULL into one more value of the column. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a, coalesce(max(n) FILTER (WHERE a %% 8 <> %1$d), %1$d) AS n FROM (%2$s) t GROUP BY a",
        "SELECT a, coalesce(max(n) FILTER (WHERE a %% 8 <> %1$d) OVER (PARTITION BY a), %1$d) AS n FROM (%2$s) t",
        "SELECT f.a, coalesce(n, %1$d) AS n FROM f LEFT JOIN (%2$s) t ON t.a = f.a AND t.a %% 8 <> %1$d"
      })
  void aColumnThatIsMadeNullAgainAndAgainIsChargedForAllItsValues(String step) throws Declined {
    String rows = "SELECT a, 0 AS n FROM f";
    for (int value = 1; value < 8; value++) {
      rows = step.formatted(value, rows);
    }
    String sql =
        "WITH f AS (SELECT %s AS a FROM flows) SELECT n FROM (%s) t ORDER BY a / 8 LIMIT 1000"
            .formatted(OCTET, rows);

    // Each row shows three bits of an address.
    assertThat(cost(plan(sql), MANY).get(Resource.DISCLOSED_BYTES)).isGreaterThanOrEqualTo(375);
  }

  @Test
  void aShortContributionIsChargedForItself() throws Declined {
    assertThat(rowsCharged(plan("SELECT src_ip, dst_ip FROM flows"), 7)).isEqualTo(8);
  }

  @Test
  void aSumOfRatiosIsChargedForItsBitsButNotAsAddresses() throws Declined {
    Plan plan = plan("SELECT src_ip, avg(bytes::numeric / packets) FROM flows GROUP BY 1");

    assertThat(cost(plan, 600))
        .isEqualTo(Map.of(Resource.DISCLOSED_ROWS, 301L, Resource.DISCLOSED_BYTES, 35_403L));
  }

  @Test
  void anAnswerIsChargedOnlyForTheRowsThatWereAnnounced() throws Declined {
    Plan plan = plan("SELECT src_ip FROM flows GROUP BY 1 HAVING count(DISTINCT site) > 2");
    Query.Builder query = Query.newBuilder().setPlan(plan);
    query
        .getTermsBuilder()
        .setAnnouncedRows(AnnouncedRows.guess(plan, CostEstimator.TYPICAL, SampleQuestions.NOW));

    assertThat(rowsCharged(plan, MANY)).isEqualTo(MANY / 2);
    assertThat(new Disclosure(query.build()).ofReleasing(bundle(plan, MANY)))
        .containsEntry(Resource.DISCLOSED_ROWS, 50L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT dst_port, count(*), avg(bytes) FROM flows WHERE ts >= now() - INTERVAL '1' HOUR GROUP BY 1",
        "SELECT date_trunc('minute', ts), count(DISTINCT dst_port) FROM flows GROUP BY 1",
        "SELECT dst_port, percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM flows GROUP BY 1",
        "SELECT action, count(*) FROM firewall GROUP BY 1"
      })
  void aQuestionThatLooksAtNoAddressIsStatistics(String sql) throws Declined {
    assertThat(cost(plan(sql), MANY)).containsOnlyKeys(Resource.STATISTICS_BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT dst_port, count(*) FROM flows WHERE src_ip <<= '128.0.0.0/1' GROUP BY 1",
        "SELECT dst_port, count(*) FILTER (WHERE src_ip < dst_ip) FROM flows GROUP BY 1",
        "SELECT dst_port, count(CASE WHEN src_ip <<= '128.0.0.0/1' THEN 1 END) FROM flows GROUP BY 1",
        "SELECT dst_port, count(DISTINCT nullif(subnet(src_ip, 1), '0.0.0.0/1')) FROM flows GROUP BY 1",
        "SELECT count(DISTINCT ip) FROM (SELECT src_ip FROM flows UNION ALL SELECT '192.0.2.1'::inet) u(ip)",
        "SELECT date_trunc('minute', ts), count(DISTINCT src_ip) FROM flows GROUP BY 1",
        "SELECT row_number() OVER () FROM (SELECT DISTINCT src_ip FROM flows) s",
        "SELECT dst_port FROM flows ORDER BY src_ip LIMIT 9",
        "SELECT dst_port, bytes, packets FROM flows",
        "SELECT dst_port, count(*) FROM firewall WHERE rule LIKE '%45.0.%' GROUP BY 1",
        "SELECT dst_port, sum(ascii(substr(rule, 9))) FROM firewall GROUP BY 1",
        "SELECT src_port, count(*) FROM flows GROUP BY 1",
        "SELECT time_bucket(INTERVAL '1' SECOND, ts), count(*) FROM flows GROUP BY 1",
        "SELECT dst_port, min(ts) FROM flows GROUP BY 1",
        "SELECT w.dst_port FROM flows f JOIN firewall w USING (src_ip)",
        "SELECT max(dst_port), min(dst_port) FROM flows GROUP BY src_ip",
        "SELECT rank() OVER (ORDER BY src_ip) FROM flows",
        "SELECT date_trunc('minute', now() + " + OCTET + " * INTERVAL '1' MINUTE) FROM flows"
      })
  void oneThatDependsOnAnAddressOrOnSingleRecordsIsNot(String sql) throws Declined {
    assertThat(cost(plan(sql), MANY)).doesNotContainKey(Resource.STATISTICS_BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT site, string_agg(host(src_ip), ',') FROM flows GROUP BY site",
        "SELECT string_agg(host(src_ip), ',') FROM flows",
        "SELECT array_agg(DISTINCT src_ip) FROM flows",
        "SELECT string_agg(DISTINCT host(src_ip), ',') FROM flows LIMIT 1",
        "SELECT string_agg('x', ',') FROM flows GROUP BY src_ip LIMIT 1"
      })
  void aListInOneValueIsChargedForAllThatWasSent(String sql) throws Declined {
    assertThat(rowsCharged(plan(sql), MANY)).isGreaterThanOrEqualTo(MANY / 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT site, reason FROM blocklist",
        "SELECT max(rule) FROM firewall",
        "SELECT upper(rule) FROM firewall LIMIT 1",
        "SELECT lag(rule) OVER (ORDER BY dst_port) FROM firewall LIMIT 1",
        "SELECT DISTINCT replace(reason, '.', '')::bigint FROM blocklist",
        "SELECT DISTINCT split_part(rule, ' ', 4)::inet FROM firewall",
        "SELECT src_ip, max(rule) FROM firewall GROUP BY 1 HAVING count(DISTINCT site) >= 10"
      })
  void freeTextIsChargedAsTheAddressesThatItCanHold(String sql) throws Declined {
    assertThat(rowsCharged(plan(sql), MANY)).isGreaterThanOrEqualTo(MANY / 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          100000 | 1600 | 100 | SELECT rule, count(DISTINCT src_ip) FROM firewall GROUP BY 1 ORDER BY 2 DESC LIMIT 30
          100000 | 3520 | 220 | SELECT rule, action, count(*), count(DISTINCT site) FROM firewall GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 80
          100000 | 1600 | 100 | SELECT rule, count(*) FROM firewall GROUP BY 1 ORDER BY 2 DESC LIMIT 1000
          100000 |  720 |  45 | SELECT rule, count(*) FROM firewall GROUP BY 1 ORDER BY 2 DESC LIMIT 10
          100000 |  720 |  50 | SELECT src_ip, rule, count(*) FROM firewall GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10
          100000 |  720 |  50 | SELECT src_ip, max(rule), count(*) FROM firewall GROUP BY 1 ORDER BY 3 DESC LIMIT 10
          100000 |  720 | 180 | SELECT replace(rule, '.', ''), count(*) FROM firewall GROUP BY 1 ORDER BY 2 DESC LIMIT 10
          100000 | 1600 | 400 | SELECT string_agg(rule, ',') FROM firewall
             100 |    0 | 151 | SELECT * FROM firewall ORDER BY ts DESC LIMIT 100
          """)
  void aShortAnswerWithFreeTextIsCheap(int rowsSent, int bytes, long rows, String sql)
      throws Declined {
    Plan plan = plan(sql);
    var announced =
        new AnnouncedSize(
            AnnouncedRows.guess(plan, CostEstimator.TYPICAL, SampleQuestions.NOW),
            AnnouncedBytes.guess(plan));
    Query.Builder query = Query.newBuilder().setPlan(plan);
    query.setTerms(announced.addTo(query.getTerms()));
    Map<Resource, Long> cost = new Disclosure(query.build()).ofReleasing(bundle(plan, rowsSent));

    assertThat(announced.bytes()).isEqualTo(bytes);
    assertThat(cost.get(Resource.DISCLOSED_ROWS)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
           500 | SELECT network, site, reason FROM blocklist
          1500 | SELECT ts, src_ip, dst_ip, rule FROM firewall
          1000 | SELECT src_ip, dst_ip, max(rule) FROM firewall GROUP BY 1, 2
          1000 | SELECT DISTINCT coalesce(host(src_ip), rule), coalesce(host(dst_ip), rule) FROM firewall
          1000 | SELECT DISTINCT concat(src_ip::text, rule), concat(dst_ip::text, rule) FROM firewall
          """)
  void addressesBesideFreeTextAreChargedHoweverWellTheyPack(long rows, String sql) throws Declined {
    Plan plan = plan(sql);
    Bundle.Builder sweep = bundle(plan, 1_000).toBuilder();
    sweep.getBatchesBuilder(0).setData(ByteString.copyFrom(new byte[250]));
    Disclosure disclosure = new Disclosure(Query.newBuilder().setPlan(plan).build());

    assertThat(disclosure.ofReleasing(sweep.build()))
        .containsEntry(Resource.DISCLOSED_ROWS, rows + 1);
    assertThat(disclosure.ofShowing(sweep.build()))
        .containsEntry(Resource.DISCLOSED_ROWS, rows + 1);
  }

  @Test
  void wideRowsAreChargedForEachColumn() throws Declined {
    String lags = repeated("lag(src_ip, %1$d) OVER w, lag(dst_ip, %1$d) OVER w", 20);
    String minima = repeated("min(src_ip) FILTER (WHERE src_port = %d)", 40);
    String flags = repeated("max(1) FILTER (WHERE src_ip <<= '%d.0.0.0/8')", 64);

    assertThat(
            rowsCharged(
                plan("SELECT " + lags + " FROM flows WINDOW w AS (ORDER BY ts) LIMIT 1"), MANY))
        .isGreaterThanOrEqualTo(20);
    assertThat(rowsCharged(plan("SELECT " + minima + " FROM flows"), 1)).isGreaterThanOrEqualTo(20);
    assertThat(rowsCharged(plan("SELECT " + flags + " FROM flows"), 1)).isGreaterThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(" + OCTET + " << src_port)",
        "sum(" + OCTET + " * 1099511627776)",
        "bit_or(" + OCTET + ")",
        "sum(CASE WHEN src_ip < dst_ip THEN 4611686018427387904 ELSE 1 END)"
      })
  void aNumberThatThePlanFillsIsChargedAsTheAddressesThatFitInIt(String sum) throws Declined {
    String sql = "SELECT " + sum + " FROM flows GROUP BY dst_port LIMIT 100";
    assertThat(rowsCharged(plan(sql), MANY)).isGreaterThanOrEqualTo(190);
  }

  @Test
  void constantsThatTheLogsPickAreChargedToo() throws Declined {
    String list = repeated("('%1$d.0.0.0/8'::cidr, %1$d)", 255);
    String sql =
        "SELECT n FROM flows JOIN (VALUES " + list + ") v(net, n) ON src_ip <<= net LIMIT 800";
    assertThat(rowsCharged(plan(sql), MANY)).isGreaterThanOrEqualTo(199);
  }

  @Test
  void aLimitInEachPartitionBoundsNothing() throws Declined {
    Plan.Builder plan =
        plan("SELECT src_ip, sum(bytes) FROM flows GROUP BY 1 ORDER BY 2 LIMIT 10").toBuilder();
    plan.getResultBuilder().getSortBuilder().clearLimit();
    assertThat(rowsCharged(plan.build(), MANY)).isGreaterThanOrEqualTo(MANY / 2);
  }

  /** A sum of doubled counts can spell any number, digit by digit. */
  @Test
  void aMergeThatDoublesItsTotalsIsChargedForTheWholeWidthOfThem() throws Declined {
    Plan honest =
        plan("SELECT count(*) FROM flows WHERE src_ip < dst_ip GROUP BY dst_port LIMIT 100");
    Plan.Builder crafted = honest.toBuilder();
    Aggregate.Builder merge =
        crafted.getExchangesBuilder(0).getMergeBuilder().getAggregateBuilder();
    merge.setInput(
        Relation.newBuilder()
            .setUnion(
                Union.newBuilder().addAllInputs(List.of(merge.getInput(), merge.getInput()))));

    assertThat(rowsCharged(honest, MANY)).isZero();
    assertThat(rowsCharged(crafted.build(), MANY)).isGreaterThanOrEqualTo(200);
  }

  /** Each constant beside the time would give further bits of a hash of it. */
  @Test
  void partitioningByAnExactTimeAndSomethingElseIsNotStatistics() throws Declined {
    Plan.Builder plan =
        plan("SELECT dst_port, count(DISTINCT ts) FROM flows GROUP BY 1").toBuilder();
    assertThat(cost(plan.build(), MANY)).containsOnlyKeys(Resource.STATISTICS_BYTES);

    plan.getExchangesBuilder(0).clearKeys().addKeys(0).addKeys(1);
    assertThat(cost(plan.build(), MANY)).doesNotContainKey(Resource.STATISTICS_BYTES);
  }

  @Test
  void totalsForWidespreadAddressesCostOnlyTheirOutcomeInDisclosure() throws Declined {
    Plan plan = plan("SELECT src_ip FROM flows GROUP BY 1 HAVING count(DISTINCT site) >= 10");

    assertThat(cost(plan, MANY))
        .containsOnlyKeys(Resource.STATISTICS_BYTES, Resource.WIDESPREAD_BYTES);
    assertThat(new Disclosure(Query.newBuilder().setPlan(plan).build()).ofRunning())
        .containsEntry(Resource.DISCLOSED_ROWS, 2L);
  }

  @Test
  void aListThatIsBuiltInAMergeIsFound() throws Declined {
    Plan.Builder plan =
        plan("SELECT max(host(src_ip)) FROM flows GROUP BY dst_port LIMIT 1").toBuilder();
    assertThat(rowsCharged(plan.build(), MANY)).isEqualTo(1);

    plan.getExchangesBuilder(0)
        .getMergeBuilder()
        .getAggregateBuilder()
        .getMeasuresBuilder(0)
        .setFunction(Measure.Function.STRING_AGG)
        .setType(Type.newBuilder().setKind(Type.Kind.TEXT));
    assertThat(rowsCharged(plan.build(), MANY)).isGreaterThanOrEqualTo(MANY / 2);
  }

  private static String repeated(String format, int times) {
    return IntStream.rangeClosed(1, times).mapToObj(format::formatted).collect(joining(", "));
  }

  private static long rowsCharged(Plan plan, int rowsSent) throws Declined {
    return cost(plan, rowsSent).getOrDefault(Resource.DISCLOSED_ROWS, 0L);
  }

  private static Map<Resource, Long> cost(Plan plan, int rowsSent) throws Declined {
    return new Disclosure(Query.newBuilder().setPlan(plan).build())
        .ofReleasing(bundle(plan, rowsSent));
  }

  /** So many rows on each exchange, at four bytes each. */
  private static Bundle bundle(Plan plan, int rows) {
    Bundle.Builder bundle = Bundle.newBuilder();
    for (int number = 0; number < plan.getExchangesCount(); number++) {
      Exchange exchange = plan.getExchanges(number);
      if (exchange.getStage() == 0) {
        bundle
            .addBatchesBuilder()
            .setExchange(number)
            .setRows(rows)
            .setData(ByteString.copyFrom(new byte[4 * rows]));
      }
    }
    return bundle.build();
  }

  /** An address with its total is 12 bytes. So the default budget holds 25,000 of them. */
  @Test
  void totalsThatASitesAbsenceWouldRevealAreChargedToTheirOwnBudget() throws Declined {
    Plan plan =
        plan(
            "SELECT src_ip, sum(bytes) FROM flows GROUP BY 1 HAVING count(DISTINCT site) >= 10 LIMIT 1000");
    long charged =
        new Disclosure(Query.newBuilder().setPlan(plan).build())
            .atMost()
            .getOrDefault(Resource.WIDESPREAD_BYTES, 0L);
    Policy.Allowance allowed = Policy.STANDARD.allowance(Resource.WIDESPREAD_BYTES);

    assertThat(charged).isPositive();
    assertThat(1000 * allowed.perQuery() / charged).isLessThanOrEqualTo(4_000);
    assertThat(1000 * allowed.perHour() / charged).isLessThanOrEqualTo(25_000);
  }

  @Test
  void totalsForWidespreadAddressesAreChargedInFullIfTheAskerPicksTheSites() throws Declined {
    Plan plan =
        new Planner()
            .plan(
                "SELECT src_ip, sum(bytes) FROM flows GROUP BY 1 HAVING count(DISTINCT site) >= 10 LIMIT 1000",
                SampleQuestions.NOW);
    Query.Builder query = Query.newBuilder().setPlan(plan);
    assertThat(new Disclosure(query.build()).atMost())
        .containsOnlyKeys(Resource.STATISTICS_BYTES, Resource.WIDESPREAD_BYTES);
    query.getTermsBuilder().getSitesBuilder().addKinds("hospital");
    assertThat(new Disclosure(query.build()).atMost().get(Resource.DISCLOSED_ROWS))
        .isGreaterThan(500);
  }
}
