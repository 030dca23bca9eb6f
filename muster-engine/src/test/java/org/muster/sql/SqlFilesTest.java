package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.engine.rows.QueryException;
import org.muster.sql.lists.Attachments;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleLogs;

/**
 * Runs the SQL files and the cookbook without a network. With {@code -Dsql.record=true}, PostgreSQL
 * first fills in the files' rows; read the difference before committing it.
 */
@SuppressWarnings("NullAway.Init")
final class SqlFilesTest {
  private static final SampleLogs LOGS = SampleLogs.standard();
  private static final SampleLogs ONE_SITE = new SampleLogs(LOGS.sites().subList(0, 1));

  private static Postgres postgres;
  private static Postgres.Session reference;
  private static Postgres.Session oneSiteReference;
  private static LoadedPact pact;
  private static LoadedPact oneSite;

  @BeforeAll
  static void load() throws IOException, SQLException {
    postgres = new Postgres();
    reference = postgres.load(LOGS);
    oneSiteReference = postgres.load(ONE_SITE);
    pact = new LoadedPact(LOGS);
    oneSite = new LoadedPact(ONE_SITE);
    // Saves writing the expected rows by hand. It is off because the test then accepts whatever the
    // code does. Turn it on after an intended change, and read the difference. The gain was not
    // measured. See journal/agreeing-with-postgres.md.
    if (Boolean.getBoolean("sql.record")) {
      for (SqlFile file : SqlFile.all()) {
        List<SqlFile.Case> recorded = new ArrayList<>();
        for (SqlFile.Case each : file.cases()) {
          recorded.add(each.hasRows() ? each.expecting(reference.ask(each.sql())) : each);
        }
        file.write(recorded);
      }
    }
  }

  @AfterAll
  static void close() throws IOException {
    postgres.close();
    pact.close();
    oneSite.close();
  }

  @TestFactory
  Stream<DynamicTest> theExpectedRowsArePostgresRows() throws IOException {
    return SqlFile.tests(SqlFile.Case::hasRows, each -> each.check(reference.ask(each.sql())));
  }

  @TestFactory
  Stream<DynamicTest> onTwoCellsAndThreePartitions() throws IOException {
    return SqlFile.tests(
        _ -> true,
        each -> {
          try {
            each.check(pact.ask(each.sql(), 3));
          } catch (InvalidQueryException e) {
            each.check(SqlFile.Kind.REJECTED, e);
          } catch (QueryException e) {
            each.check(SqlFile.Kind.FAILS, e);
          }
        });
  }

  @TestFactory
  Stream<DynamicTest> theDescribedColumnsAreThePlannedOnes() throws IOException {
    Planner planner = new Planner();
    return SqlFile.tests(
        SqlFile.Case::hasRows,
        each ->
            assertThat(planner.columns(each.sql(), Attachments.none(), SampleLogs.AS_OF))
                .map(column -> column.getKey() + " " + column.getValue().erased())
                .isEqualTo(
                    planner.plan(each.sql(), SampleLogs.AS_OF).getColumnsList().stream()
                        .map(column -> column.getName() + " " + column.getTypeName())
                        .toList()));
  }

  @TestFactory
  Stream<DynamicTest> onOneSite() throws IOException {
    return SqlFile.tests(
        SqlFile.Case::hasRows,
        each -> each.expecting(oneSiteReference.ask(each.sql())).check(oneSite.ask(each.sql(), 1)));
  }

  @Test
  void anArraysElementsAreFoundAsPostgresFindsThem() throws SQLException {
    String arrays =
        """
        WITH a AS (
          SELECT site, proto, array_agg(dst_port ORDER BY dst_port DESC) AS ports,
            array_agg(DISTINCT dst_port) FILTER (WHERE proto = 6) AS tcp,
            array_agg('a,%2C' || packets ORDER BY packets) AS texts
          FROM flows GROUP BY 1, 2)
        """;
    for (String select :
        List.of(
            "SELECT site, proto, ports[1] a, ports[4] b, ports[0] c, ports[-1] d, ports[9999] e, tcp[2] + 1 f, texts[2] g FROM a",
            "SELECT site, proto, ports @> ARRAY[22, 443] a, ports @> ARRAY[2] b, tcp @> ARRAY[22] c,"
                + " coalesce(tcp, '{}') @> ARRAY[NULL::integer] g, (coalesce(tcp, '{}'))[1] h,"
                + " ports @> ARRAY[NULL::integer] d, texts @> ARRAY[texts[1]] e, texts @> ARRAY['a'] f FROM a",
            "SELECT site, proto FROM flows GROUP BY 1, 2 HAVING array_agg(DISTINCT dst_port) @> ARRAY[22]")) {
      String sql = arrays + select + " ORDER BY 1, 2";
      assertThat(pact.ask(sql, 3).differenceFrom(reference.ask(sql), true)).as(select).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dst_port > 22",
        "round(bytes / 7.0, 2)",
        "bytes::numeric * 1000000000000",
        "(bytes - 500) * 1e200::float8 / 7e12",
        "ts",
        "ts + interval '2000000 days 1 microsecond'",
        "ts - interval '30000 days'",
        "ts::date",
        "ts - timestamp '2027-01-01'",
        "src_ip",
        "subnet(src_ip, 20)::inet",
        "subnet(src_ip, 24)"
      })
  void anArrayOfAnyTypeGivesItsElementsBack(String value) throws SQLException {
    assertAgrees(
        """
        SELECT site, a, a[1] b, a[2] = most c, a[9999] d, a @> ARRAY[a[2], a[1]] e, a @> ARRAY[lag(a[1]) OVER (ORDER BY site)] f
        FROM (SELECT site, array_agg(x ORDER BY x DESC) a, (array_agg(x ORDER BY x))[1] most
              FROM (SELECT site, %s AS x FROM flows) f GROUP BY 1) t ORDER BY 1"""
            .formatted(value));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "percentile_cont(ARRAY[0.9, 0, 0.333, 1, 0.9]) WITHIN GROUP (ORDER BY bytes)",
        "percentile_cont('{0.25,0.5}'::float8[]) WITHIN GROUP (ORDER BY dst_port DESC)",
        "percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY ts - timestamp '2027-01-04')",
        "percentile_disc(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY src_ip) FILTER (WHERE dst_port = 22)",
        "percentile_disc(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY ts DESC)",
        "percentile_disc(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY site || ',')",
        "(percentile_cont(ARRAY[0.5, 0.95]) WITHIN GROUP (ORDER BY bytes))[2] / 2",
        "((array_agg(ts::timestamptz ORDER BY ts))[1] AT TIME ZONE 'Asia/Tokyo')::text",
        "((array_agg(ts ORDER BY ts))[1] AT TIME ZONE 'Asia/Tokyo')::text",
        "subnet((array_agg(src_ip ORDER BY src_ip))[1], 24)",
        "array_agg(round(packets, 1)) @> ARRAY[1.00], array_agg(round(packets, 1)) @> ARRAY[1.04]",
        "array_agg(src_ip) @> ARRAY['203.0.113.7'::inet]"
      })
  void severalPercentilesAndTheirLikeAgreeWithPostgres(String value) throws SQLException {
    assertAgrees("SELECT proto, " + value + " AS x FROM flows GROUP BY 1 ORDER BY 1");
  }

  @Test
  void everyFifthPercentileFitsInOneQuestion() throws SQLException {
    assertAgrees(
        "SELECT percentile_cont(ARRAY%s) WITHIN GROUP (ORDER BY bytes) FROM flows"
            .formatted(IntStream.rangeClosed(0, 20).mapToObj(i -> i / 20.0).toList()));
  }

  private static void assertAgrees(String sql) throws SQLException {
    assertThat(pact.ask(sql, 3).differenceFrom(reference.ask(sql), true)).as(sql).isEmpty();
  }

  /** PostgreSQL has no such function, so the files cannot hold it. */
  @Test
  void theMedianIsTheMiddlePercentile() throws SQLException {
    String sql =
        "SELECT proto, median(packets) a, median(duration_ms) FILTER (WHERE dst_port > 22) b FROM flows GROUP BY 1 ORDER BY 1";
    ResultRows expected =
        reference.ask(sql.replace("median(", "percentile_cont(0.5) WITHIN GROUP (ORDER BY "));
    assertThat(pact.ask(sql, 3).differenceFrom(expected, true)).isEmpty();
    assertThatThrownBy(() -> pact.ask("SELECT median(bytes) OVER () FROM flows", 3))
        .isInstanceOf(InvalidQueryException.class);
  }

  /** These logs have NULLs and extreme values, and something for every recipe to find. */
  @Test
  void theCookbookFindsWhatPostgresFinds() throws IOException, SQLException {
    assertThat(Cookbook.questions()).hasSizeGreaterThanOrEqualTo(20);
    SampleLogs logs = AttackedLogs.of(LOGS);
    SoftAssertions all = new SoftAssertions();
    try (LoadedPact attacked = new LoadedPact(logs);
        Postgres.Session attackedReference = postgres.load(logs)) {
      for (String sql : Cookbook.questions()) {
        ResultRows expected = attackedReference.ask(sql);
        all.assertThat(expected.rows()).as(sql).isNotEmpty();
        all.assertThat(attacked.ask(sql, 3).differenceFrom(expected, true)).as(sql).isEmpty();
        all.assertThat(pact.ask(sql, 3).differenceFrom(reference.ask(sql), true)).as(sql).isEmpty();
      }
    }
    all.assertAll();
  }

  /** Testing the networks in turn would outlast a deadline, so the list must be joined with. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip, count(*) FROM flows WHERE src_ip <<= ANY (ARRAY[%s]::inet[]) GROUP BY 1",
        "SELECT DISTINCT src_ip, src_ip << ANY (ARRAY[NULL, %s]::cidr[]) FROM flows",
        "SELECT count(*) FILTER (WHERE NOT src_ip <<= ANY (ARRAY[%s]::cidr[])) FROM flows",
        "SELECT network FROM blocklist WHERE network && ANY (ARRAY[%s]::cidr[])"
      })
  void looksUpFiveThousandNetworks(String template) throws SQLException {
    String sql =
        template.formatted(
            Stream.concat(
                    Stream.of("203.0.0.0/16", "203.0.113.7", "2001:db8::/32"),
                    IntStream.range(3, 5_000)
                        .mapToObj(i -> "45.%d.%d.0/24".formatted(i / 256, i % 256)))
                .collect(Collectors.joining("', '", "'", "'")));

    assertThat(pact.ask(sql, 3).differenceFrom(reference.ask(sql), false)).isEmpty();
    assertThat(pact.ask("EXPLAIN " + sql, 1).lines()).anyMatch(line -> line.contains("Join"));
  }

  @Test
  void aPlannerThatHasSeenNoLogsPredictsNoWait() throws Exception {
    assertThat(pact.ask("EXPLAIN SELECT count(*) FROM flows", 1).lines())
        .anyMatch(line -> line.contains("Estimated wait: unknown"));
  }

  @Test
  void testsFortyRulesOnACappedRatio() throws SQLException {
    String sql =
        IntStream.range(0, 40)
            .mapToObj(
                n ->
                    "(dst_port = %d AND round(least(bytes / (packets + 1.0), 1500)) > %d)"
                        .formatted(n + 20, n))
            .collect(Collectors.joining(" OR ", "SELECT count(*) FROM flows WHERE ", ""));

    assertThat(pact.ask(sql, 3).differenceFrom(reference.ask(sql), false)).isEmpty();
  }

  @Test
  void joinsWithTenThousandIndicators() throws SQLException {
    String indicators =
        Stream.concat(
                SampleLogs.SOURCES.stream().limit(4),
                IntStream.range(4, 10_000)
                    .mapToObj(i -> "2001:db8:ffff:ffff:abcd:ef01:%x:%x".formatted(i, i)))
            .map(address -> "('" + address + "'::inet, 'campaign')")
            .collect(Collectors.joining(", "));
    for (String join : List.of("JOIN", "LEFT JOIN")) {
      String sql =
          "SELECT ip, count(site) FROM (VALUES %s) i(ip, label) %s flows ON src_ip = ip GROUP BY ip"
              .formatted(indicators, join);
      assertThat(pact.ask(sql, 3).differenceFrom(reference.ask(sql), false)).isEmpty();
    }
  }
}
