package org.muster.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.query.Layout;
import org.muster.core.schema.Direction;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.duckdb.sql.HomeSite;
import org.muster.engine.duckdb.sql.Statements;
import org.muster.engine.duckdb.sql.StoredLogs;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.SampleList;
import org.muster.store.SampleRows;
import org.muster.store.Snapshot;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Summary;

/**
 * The index, the summaries, slices and late masking must change no answer. The reference site has
 * no segments and logged the pseudonyms, and reads its rows through a LIMIT, which hides the
 * question's filters and aggregates from the scan.
 */
class StoredHistoryTest {
  private static final Instant NOW = Instant.parse("2026-01-10T12:20:00Z");
  private static final Pseudonyms MASK =
      new Pseudonyms(
          new byte[] {7},
          List.of(IpNetwork.parse("10.1.0.0/16"), IpNetwork.parse("2001:db8::/32")));
  private static final IpAddress HOST = shown(IpAddress.parse("10.1.0.3"));
  private static final String TOTALS = "count(*), sum(bytes), sum(packets), min(ts), max(ts)";
  private static final String LIST =
      "(VALUES ('20.0.1.0/24'::cidr), ('20.0.0.7'), ('20.0.0.0/30'), (NULL), ('%s')) i (n)"
          .formatted(HOST);
  private static final String HIDDEN = "WITH logs AS (SELECT * FROM flows LIMIT 1000000) ";
  private static final String EITHER_LISTED =
      "EXISTS (SELECT FROM iocs WHERE src_ip <<= ip OR dst_ip <<= ip)";
  private static final String EITHER_JOINED = "logs JOIN iocs ON src_ip <<= ip OR dst_ip <<= ip";
  private static final String SPELT_OUT =
      IntStream.range(0, 40)
          .mapToObj("('20.0.1.%d'::inet)"::formatted)
          .collect(joining(", ", "(VALUES ", ") v (ip)"));

  @TempDir private static Path folder;
  private static LocalPact compacted;
  private static LocalPact reference;

  @BeforeAll
  static void fill() throws IOException {
    compacted =
        new LocalPact(
            folder.resolve("a"), List.of(new SiteProfile("site-0000", "isp", "eu", MASK)), 1 << 24);
    reference = new LocalPact(folder.resolve("b"), 1, 0);
    // The second batch comes late and overlaps the first, and the third stays out of segments.
    for (int rows : List.of(60_000, 9_000, 500)) {
      compacted.store(0).append(flows(rows, Pseudonyms.NONE));
      reference.store(0).append(flows(rows, MASK));
      SampleRows.compact(compacted.store(0), 2_000);
    }
  }

  @AfterAll
  static void close() {
    compacted.close();
    reference.close();
  }

  static List<String> questions() {
    List<String> questions = new ArrayList<>();
    for (String window :
        List.of(
            "true",
            "ts > now() - INTERVAL '5 hours'",
            "ts BETWEEN '2026-01-10 06:00' AND '2026-01-10 09:00'",
            "ts > '2026-01-10 06:00' AND '2026-01-10 09:00' > ts",
            "ts = '2026-01-10 08:00'",
            "ts >= '2026-01-10 08:10' AND ts < '2026-01-10 08:50'",
            "ts < '2020-01-01'")) {
      questions.add("SELECT %s FROM logs WHERE %s".formatted(TOTALS, window));
      questions.add(
          "SELECT src_ip, %s FROM logs WHERE %s GROUP BY 1 ORDER BY 1".formatted(TOTALS, window));
    }
    for (String first :
        List.of(
            "ORDER BY 1 DESC, 2, 3 LIMIT 7",
            "ORDER BY 1, 2, 3 LIMIT 40 OFFSET 30000",
            "ORDER BY 1 DESC, 2, 3 LIMIT 40 OFFSET 69480",
            "ORDER BY 1, 2, 3 LIMIT 9223372036854775807 OFFSET 69490",
            "WHERE ts <= '2026-01-10 08:00' ORDER BY 1 DESC, 2, 3 LIMIT 50",
            "WHERE '" + HOST + "' IN (src_ip, dst_ip) ORDER BY 1 DESC, 2, 3 LIMIT 2000",
            "WHERE src_ip = '20.0.3.9' ORDER BY 1 DESC, 2, 3 LIMIT 500",
            "ORDER BY date_trunc('day', ts) DESC, 3, 2, 1 LIMIT 9")) {
      questions.add("SELECT ts, dst_ip, bytes FROM logs " + first);
    }
    String many = IntStream.range(0, 40).mapToObj("'20.0.0.%d'"::formatted).collect(joining(", "));
    for (String test :
        List.of(
            "src_ip = '20.0.3.9' OR dst_ip = '20.0.3.9'",
            "src_ip = '%1$s' OR dst_ip = '%1$s'".formatted(HOST),
            "src_ip = '20.0.0.1' OR dst_ip = '%s'".formatted(HOST),
            "src_ip = '10.1.0.3' OR dst_ip = '10.1.0.3'",
            "src_ip IN (%1$s, NULL) OR dst_ip IN (%1$s) OR src_ip <<= '2a00::/16'".formatted(many),
            "src_ip <<= '0.0.0.0/1' OR dst_ip <<= '0.0.0.0/1'",
            "dst_ip <<= '%s'".formatted(IpNetwork.holding(HOST, 112)),
            "dst_ip <<= '%s'".formatted(IpNetwork.holding(HOST, 114)),
            "src_ip <<= '2000::/3' AND dst_ip <<= '::/0'",
            "(src_ip = '20.0.0.1' AND dst_port = 22) OR dst_ip = '20.0.0.2'",
            "src_ip = '20.0.0.1' OR dst_port IS NULL",
            "direction = 'inbound' AND bytes > 500")) {
      questions.add("SELECT %s FROM logs WHERE %s".formatted(TOTALS, test));
      questions.add(
          "SELECT dst_ip, dst_port, count(*) FROM logs WHERE %s GROUP BY 1, 2 ORDER BY 1, 2"
              .formatted(test));
    }
    questions.addAll(
        List.of(
            "SELECT date_trunc('hour', ts), count(*) FILTER (WHERE dst_port = 22), count(dst_port),"
                + " max(ts) FILTER (WHERE proto = 6) FROM logs GROUP BY 1 ORDER BY 1",
            "SELECT time_bucket(INTERVAL '90 minutes', ts), count(*) FROM logs GROUP BY 1 ORDER BY 1",
            "SELECT proto, max(bytes), sum(dst_port), sum(bytes / 2) FROM logs GROUP BY 1 ORDER BY 1",
            "SELECT subnet(dst_ip, 24), count(DISTINCT dst_ip), min(dst_ip) FROM logs GROUP BY 1 ORDER BY 1",
            "SELECT src_ip, max(src_ip), count(DISTINCT dst_port) FROM logs GROUP BY 1 ORDER BY 1",
            "SELECT src_ip, count(*) FROM logs WHERE src_ip > '30.0.0.0' GROUP BY 1 ORDER BY 1",
            "SELECT n, count(*) FROM logs JOIN "
                + LIST
                + " ON src_ip <<= n OR dst_ip <<= n GROUP BY 1 ORDER BY 1",
            "SELECT n, max(bytes) FROM "
                + LIST
                + " JOIN logs ON dst_ip <<= n GROUP BY 1 ORDER BY 1",
            "SELECT count(*), count(n) FROM logs LEFT JOIN " + LIST + " ON dst_ip <<= n",
            "SELECT count(*) FROM logs WHERE EXISTS (SELECT FROM " + LIST + " WHERE src_ip <<= n)",
            "SELECT count(*) FROM logs WHERE NOT EXISTS (SELECT FROM "
                + LIST
                + " WHERE src_ip <<= n)",
            "SELECT ts, dst_ip, bytes FROM logs WHERE src_ip = '20.0.3.9' ORDER BY 1, 2, 3"));
    return questions;
  }

  @ParameterizedTest
  @MethodSource("questions")
  void theAnswerIsThatOfAPlainScan(String sql) {
    assertThat(compacted.run(plan(sql.replace("logs", "flows")), 1))
        .isEqualTo(reference.run(plan(HIDDEN + sql), 1));
  }

  static Stream<String> sweepsOfTotals() {
    return Stream.of(
        "SELECT site, %s FROM logs WHERE %s GROUP BY 1".formatted(TOTALS, EITHER_LISTED),
        "SELECT direction, %s FROM logs WHERE src_ip <<= ANY (SELECT ip FROM iocs)"
                .formatted(TOTALS)
            + " OR dst_ip <<= ANY (SELECT ip FROM others) GROUP BY 1 ORDER BY 1",
        "SELECT ip, count(DISTINCT site), %s FROM %s GROUP BY 1 ORDER BY 1"
            .formatted(TOTALS, EITHER_JOINED),
        "SELECT ip, %s FROM iocs JOIN logs ON dst_ip <<= ip GROUP BY 1 ORDER BY 1"
            .formatted(TOTALS),
        "SELECT ip, %s FROM logs JOIN %s ON ip IN (src_ip, dst_ip) GROUP BY 1 ORDER BY 1"
            .formatted(TOTALS, SPELT_OUT),
        "SELECT %s FROM logs WHERE %s".formatted(TOTALS, EITHER_LISTED.replace("iocs", SPELT_OUT)),
        "SELECT ip FROM iocs WHERE EXISTS (SELECT FROM logs WHERE src_ip <<= ip) ORDER BY 1");
  }

  static Stream<String> sweeps() {
    String onSource = "EXISTS (SELECT FROM others WHERE src_ip <<= ip)";
    Stream<String> ofRecords =
        Stream.of(
            "SELECT %s FROM logs WHERE ts > now() - INTERVAL '5 hours' AND %s"
                .formatted(TOTALS, EITHER_LISTED),
            "SELECT src_ip, max(ts) FROM logs WHERE %s GROUP BY 1 ORDER BY 1"
                .formatted(EITHER_LISTED),
            "SELECT %s, count(*) FROM logs WHERE %s GROUP BY 1 ORDER BY 1"
                .formatted(onSource, EITHER_LISTED),
            "SELECT count(*) FROM logs WHERE (%s OR proto = 6) AND %s"
                .formatted(onSource, EITHER_LISTED),
            "SELECT ip, %s FROM logs JOIN %s ON ip IN (src_ip, dst_ip) GROUP BY 1 ORDER BY 1"
                .formatted(TOTALS, SPELT_OUT.replace("20.0.1.1'", HOST + "'")),
            "SELECT count(*) FROM logs WHERE NOT " + EITHER_LISTED,
            "SELECT ts, dst_ip, bytes FROM logs WHERE %s ORDER BY 1 DESC, 2, 3 LIMIT 900"
                .formatted(EITHER_LISTED),
            "SELECT ip, count(DISTINCT dst_ip), max(bytes) FROM %s GROUP BY 1 ORDER BY 1"
                .formatted(EITHER_JOINED),
            "SELECT ip, count(site), max(ts) FROM iocs LEFT JOIN logs ON src_ip <<= ip OR dst_ip <<= ip GROUP BY 1 ORDER BY 1");
    return Stream.concat(sweepsOfTotals(), ofRecords)
        .flatMap(sql -> Stream.of(sql, sql.replace("iocs", "with_hosts")))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("sweeps")
  void aSweepGivesTheRowsOfAPlainScan(String sql) {
    assertThat(sweep(compacted, sql.replace("logs", "flows")))
        .isEqualTo(sweep(reference, HIDDEN + sql));
  }

  @Test
  void aSweepTakesItsTotalsFromTheSummariesAlone(@TempDir Path own)
      throws IOException, SQLException {
    try (LocalPact pact = new LocalPact(own, 1, 0)) {
      pact.store(0).append(flows(9_000, Pseudonyms.NONE));
      List<String> questions = sweepsOfTotals().map(sql -> sql.replace("logs", "flows")).toList();
      List<String> expected = questions.stream().map(sql -> sweep(pact, sql)).toList();
      SampleRows.compact(pact.store(0), 2_000);
      try (Snapshot snapshot = pact.store(0).pin();
          Statement statement = snapshot.connection().createStatement()) {
        assertThat(statement.executeUpdate("DELETE FROM flows_1")).isPositive();
      }
      assertThat(questions.stream().map(sql -> sweep(pact, sql)))
          .containsExactlyElementsOf(expected);
    }
  }

  @Test
  void aSweepFindsNothingThatWasWithdrawn(@TempDir Path own) throws IOException {
    try (LocalPact pact = new LocalPact(own, 1, 0)) {
      pact.store(0).append(flows(9_000, Pseudonyms.NONE));
      pact.store(0).append(flows(500, Pseudonyms.NONE));
      SampleRows.compact(pact.store(0), 2_000);
      String sql = "SELECT ip, %s FROM %s GROUP BY 1 ORDER BY 1".formatted(TOTALS, EITHER_JOINED);
      for (Withdrawal withdrawal :
          List.of(
              new Withdrawal.Before(NOW.minus(Duration.ofHours(6)).toEpochMilli()),
              Withdrawal.ofAddress(IpAddress.parse("20.0.0.7")),
              Withdrawal.ofBatches(List.of(2L)))) {
        String before = sweep(pact, HIDDEN + sql);
        pact.store(0).withdraw(withdrawal);
        assertThat(sweep(pact, sql.replace("logs", "flows")))
            .isEqualTo(sweep(pact, HIDDEN + sql))
            .isNotEqualTo(before);
      }
    }
  }

  private static String sweep(LocalPact pact, String sql) {
    Attachments lists =
        new Attachments(
            List.of(
                list(
                    "iocs",
                    "20.0.1.0/24",
                    "20.0.1.5",
                    "20.0.0.7",
                    "20.0.3.9",
                    "2a00::/16",
                    "9.9.9.9"),
                list("others", "20.0.0.0/29", "20.0.2.0/24"),
                // Some records then have a listed address on both sides.
                list("with_hosts", "20.0.0.0/28", "20.0.0.7", HOST.toString(), "10.1.0.4")),
            NetworkDirectory.NONE);
    Plan plan =
        new Planner().firstPass(sql, lists, NOW, CostEstimator.TYPICAL, PassPlanner.NEVER).plan();
    return pact.run(SampleList.query(plan, lists), Layout.newBuilder().setPartitions(1).build());
  }

  private static AttachedList list(String name, String... networks) {
    return AttachedList.of(
        name,
        List.of(new AttachedList.Column("ip", "inet")),
        Stream.of(networks).<List<@Nullable String>>map(List::of).toList());
  }

  @Test
  void aLookUpReachesTheStoreWithTheAddressThatWasLogged() {
    assertThat(statement("SELECT max(bytes) FROM flows WHERE dst_ip = '" + HOST + "'"))
        .contains("dst_ip_low BETWEEN " + 0x0a010003);
    assertThat(statement("SELECT count(*) FROM flows JOIN " + LIST + " ON src_ip <<= n"))
        .contains("src_ip_low BETWEEN " + 0x0a010003);
  }

  @Test
  void totalsComeFromASummaryAndOnlyTheirGroupsAreMasked() {
    String sql = statement("SELECT src_ip, sum(bytes) FROM flows GROUP BY 1");
    assertThat(sql).contains("BY_SOURCE");
    assertThat(sql.substring(sql.indexOf("sum("))).doesNotContain("masked_address");
    assertThat(statement("SELECT dst_port, count(*) FROM flows GROUP BY 1")).contains("BY_PORT");
  }

  /**
   * A hundred hosts talk only inside the site, so that their own addresses decide where rows lie.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT site, src_ip FROM flows",
        "SELECT site, src_ip, count(*) FROM flows GROUP BY 1, 2",
        "SELECT site, src_ip, max(bytes) FROM flows GROUP BY 1, 2",
        "SELECT site, src_ip, count(*), max(src_ip) FROM flows GROUP BY 1, 2"
      })
  void theOrderOfRowsDoesNotRankTheHostsByTheirRealAddresses(String rows, @TempDir Path own)
      throws IOException {
    List<IpAddress> hosts =
        IntStream.range(0, 100).mapToObj(i -> IpAddress.ipv4(0x0a010000 + i)).toList();
    List<Flow> flows = new ArrayList<>();
    for (IpAddress host : hosts) {
      long millis = NOW.minus(Duration.ofDays(1)).toEpochMilli();
      flows.add(
          new Flow(
              millis, null, host, host, null, null, 6, 1, 1, null, Direction.INTERNAL, null, null));
    }
    Collections.shuffle(flows, new Random(1));
    try (LocalPact pact =
        new LocalPact(own, List.of(new SiteProfile("site-0000", "isp", "eu", MASK)), 0)) {
      pact.store(0).append(LogBatch.of(Table.FLOWS, flows));
      pact.store(0).append(SampleRows.flows(NOW.toEpochMilli(), 1));
      SampleRows.compact(pact.store(0), 1);
      String ranking =
          "SELECT src_ip FROM (SELECT src_ip, row_number() OVER (PARTITION BY site) AS place FROM ("
              + rows
              + ") r) n ORDER BY place";
      String answer = pact.run(plan(ranking), 1);
      List<Integer> places =
          hosts.stream().map(host -> answer.indexOf("\"" + shown(host) + "\"")).toList();
      long ascents =
          IntStream.range(1, hosts.size()).filter(i -> places.get(i) > places.get(i - 1)).count();
      assertThat(places).doesNotContain(-1);
      assertThat(ascents).as("about half, in a random order").isBetween(25L, 75L);
    }
  }

  /** With what it asks of the store written where the store's SQL would be. */
  private static String statement(String question) {
    StoredLogs describing =
        new StoredLogs() {
          @Override
          public String rows(Table table, Optional<Summary> summary, Restriction wanted) {
            return summary + " " + wanted;
          }

          @Override
          public int addNetworkSet(List<IpNetwork> networks) {
            return 0;
          }

          @Override
          public Optional<List<IpNetwork>> networkSet(int number) {
            return Optional.empty();
          }
        };
    Exchange sent = plan(question).getExchanges(0);
    return Statements.render(
            List.of(),
            List.of(),
            List.of(new Statements.Output(sent.getSource(), sent.getTypesList())),
            new HomeSite("isp", "eu", MASK, describing))
        .sql();
  }

  /** Eight hours, with many records exactly on the hour, and some whose sum overflows a BIGINT. */
  private static LogBatch flows(int count, Pseudonyms beforehand) {
    Random random = new Random(count);
    List<Flow> flows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      boolean version6 = random.nextInt(10) == 0;
      int rank = random.nextInt(1 << random.nextInt(11));
      IpAddress outside =
          version6 ? IpAddress.ipv6(0x2a00L << 48, -rank) : IpAddress.ipv4(0x14000000 + rank);
      IpAddress host =
          version6
              ? IpAddress.parse("2001:db8::1")
              : IpAddress.ipv4(0x0a010000 + random.nextInt(8));
      host = beforehand.pseudonymOf(host).orElse(host);
      int way = random.nextInt(20);
      flows.add(
          new Flow(
              NOW.toEpochMilli() - 10_000L * random.nextInt(8 * 360),
              null,
              way < 8 ? host : outside,
              way >= 8 || way == 0 ? host : outside,
              null,
              random.nextInt(9) == 0 ? null : 20 + random.nextInt(5),
              random.nextBoolean() ? 6 : 17,
              1 + random.nextInt(3),
              random.nextInt(200) == 0 ? Long.MAX_VALUE : random.nextInt(1000),
              null,
              way == 0 ? null : way < 8 ? Direction.OUTBOUND : Direction.INBOUND,
              null,
              null));
    }
    return LogBatch.of(Table.FLOWS, flows);
  }

  private static IpAddress shown(IpAddress host) {
    return MASK.pseudonymOf(host).orElseThrow();
  }

  private static Plan plan(String sql) {
    return new Planner().plan(sql, NOW);
  }
}
