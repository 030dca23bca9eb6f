package org.muster.peer.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.TestPact;

/** Real clients ask a running pact of five, of which one is down, and get what HTTP gets. */
@SuppressWarnings("TimeInStaticInitializer") // The logs end when this one run begins.
class PostgresClientsIT {
  private static final String NODE_POSTGRES = "pg@8.23.1";

  /** The script scripts/test-packages.sh installs it. */
  static final String PYTHON = System.getenv("HOME") + "/.cache/muster/python-clients/bin/python";

  private static final String COVERAGE = "covers 4 of 5 sites (80.0%); 1 missing: site-0004";

  /** The window ends at a fixed time too, so that logs which keep coming change nothing. */
  private static final String FLAGSHIP =
      """
      WITH widespread AS (
        SELECT src_ip FROM flows
        WHERE ts >= %1$s - INTERVAL '15' MINUTE AND ts < %1$s
        GROUP BY src_ip HAVING count(DISTINCT site) > %2$s)
      SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip) AS sources,
        sum(f.bytes) AS total_bytes
      FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
      WHERE f.ts >= %1$s - INTERVAL '15' MINUTE AND f.ts < %1$s
        AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
      GROUP BY 1 ORDER BY total_bytes DESC, net LIMIT %3$s""";

  private static final Instant END =
      Instant.now().minusSeconds(120).truncatedTo(ChronoUnit.MINUTES);
  private static final String PLAIN_FLAGSHIP = FLAGSHIP.formatted("TIMESTAMP '" + END + "'", 2, 20);

  @SuppressWarnings("NullAway.Init") // The field is set by startWithOneSiteDown.
  @AutoClose
  private static TestPact pact;

  @BeforeAll
  static void startWithOneSiteDown(@TempDir Path folder) throws IOException {
    pact = TestPact.up(folder, PactDesign.of(5).withLogs(0.01));
    pact.site(4).process().kill();
  }

  @Test
  void psqlSeesTheFlagshipItsCoverageAndARefusal() throws IOException {
    String output =
        psql()
            .run(
                "SET muster.min_coverage = 0.8",
                PLAIN_FLAGSHIP,
                "SELECT site, reason FROM muster_manifest() WHERE NOT covered",
                "SET muster.min_coverage = 1; SET statement_timeout = '2s'",
                PLAIN_FLAGSHIP,
                "SELECT\n  nonsense FROM flows");

    assertThat(output)
        .containsSubsequence(
            COVERAGE,
            "net|sources|total_bytes\n" + String.join("\n", byHttp(PLAIN_FLAGSHIP)),
            "site-0004|unreachable",
            "ERROR:  MU001: refused",
            "Reached 4 of 5 sites. Missing: site-0004 (unreachable).",
            "ERROR:  42601",
            "LINE 2:   nonsense FROM flows\n          ^");
  }

  @Test
  void jdbcSeesThemWithParameters() throws IOException, SQLException {
    try (var connection =
            DriverManager.getConnection(
                "jdbc:" + url(0) + "?prepareThreshold=1", "any", pact.site(0).token());
        Statement settings = connection.createStatement();
        PreparedStatement flagship =
            connection.prepareStatement(FLAGSHIP.formatted("CAST(? AS timestamp)", "?", "?"))) {
      settings.execute("SET muster.min_coverage = 0.8");
      assertThat(flagship.getMetaData().getColumnTypeName(3)).isEqualTo("numeric");
      for (int parameter : List.of(1, 2, 4, 5)) {
        flagship.setTimestamp(parameter, Timestamp.from(END));
      }
      flagship.setInt(3, 2);
      flagship.setLong(6, 20);
      for (int round = 0; round < 2; round++) {
        assertThat(lines(flagship.executeQuery())).isEqualTo(byHttp(PLAIN_FLAGSHIP));
        assertThat(flagship.getWarnings().getMessage()).contains(COVERAGE);
      }

      String id = flagship.getWarnings().toString().replaceFirst(".*answer ", "");
      assertThat(
              new Psql(url(2), pact.site(2).token())
                  .run("SELECT * FROM muster_answer('" + id + "')"))
          .contains(COVERAGE, String.join("\n", byHttp(PLAIN_FLAGSHIP)));

      settings.execute("SET muster.require_sites = 'site-0004'; SET statement_timeout = 2000");
      assertThatThrownBy(flagship::executeQuery)
          .hasMessageContaining("site-0004")
          .hasFieldOrPropertyWithValue("SQLState", "MU001");
    }
  }

  @Test
  void arraysArriveAsTextAndAsBinary() throws IOException, SQLException {
    String sql =
        """
        SELECT array_agg(DISTINCT port) AS ports, array_agg(word ORDER BY n) AS words,
          array_agg(DISTINCT inet '10.0.0.8' + n % 3) AS hosts, array_agg(DISTINCT TIMESTAMP '2027-01-04') AS times
        FROM (VALUES (1, 443, 'a, "b"\\'), (2, 22, ''), (3, 22, NULL), (4, NULL, 'null')) v(n, port, word)
        WHERE EXISTS (SELECT 1 FROM flows)""";

    assertThat(psql().run("SET muster.min_coverage = 0.8", sql))
        .contains(
            "{22,443,NULL}|{\"a, \\\"b\\\"\\\\\",\"\",NULL,\"null\"}|{10.0.0.8,10.0.0.9,10.0.0.10}|{\"2027-01-04 00:00:00+00\"}");
    try (var connection =
            DriverManager.getConnection(
                "jdbc:" + url(0) + "?prepareThreshold=1", "any", pact.site(0).token());
        Statement settings = connection.createStatement();
        PreparedStatement question = connection.prepareStatement(sql)) {
      settings.execute("SET muster.min_coverage = 0.8");
      // The driver asks for binary results once it has seen their types.
      for (int round = 0; round < 2; round++) {
        ResultSet rows = question.executeQuery();
        rows.next();
        assertThat((Object[]) rows.getArray("ports").getArray()).containsExactly(22, 443, null);
        assertThat((Object[]) rows.getArray("words").getArray())
            .containsExactly("a, \"b\"\\", "", null, "null");
        assertThat((Object[]) rows.getArray("times").getArray())
            .containsExactly(Timestamp.from(Instant.parse("2027-01-04T00:00:00Z")));
        // For this type the driver has to read the catalogue.
        assertThat((Object[]) ((Array) rows.getObject("hosts")).getArray())
            .extracting(Object::toString)
            .containsExactly("10.0.0.8", "10.0.0.9", "10.0.0.10");
      }
    }
  }

  /** A short array is written into the question, and a long one travels as a list. */
  @Test
  void arraysAreParametersInEveryDriver() throws Exception {
    String sql =
        "SELECT count(*) FROM flows WHERE ts < TIMESTAMP '"
            + END
            + "' AND src_ip <<= ANY (%s) AND dst_port <> ALL (%s)";
    List<String> few = List.of("0.0.0.0/2", "192.0.0.0/3");
    List<Integer> ports = List.of(22, 443);
    String count =
        pact.site(3)
            .client()
            .ask(
                Question.of(
                        sql.formatted(
                            "ARRAY['0.0.0.0/2', '192.0.0.0/3']::cidr[]", "ARRAY[22, 443]"))
                    .withMinCoverage(0.8))
            .rows()
            .getFirst()
            .getFirst()
            .asText();
    assertThat(Long.parseLong(count)).isPositive();

    try (var connection =
            DriverManager.getConnection(
                "jdbc:" + url(0) + "?prepareThreshold=1", "any", pact.site(0).token());
        Statement settings = connection.createStatement()) {
      settings.execute("SET muster.min_coverage = 0.8");
      for (Map.Entry<String, String> form :
          Map.of("?", "inet", "?::inet[]", "text", "CAST(? AS cidr[])", "varchar").entrySet()) {
        try (PreparedStatement question =
            connection.prepareStatement(sql.formatted(form.getKey(), "?"))) {
          assertThat(question.getMetaData().getColumnCount()).isOne();
          question.setObject(2, new int[] {22, 443});
          for (List<String> networks :
              List.of(few, padded(few, form.getValue().equals("inet") ? 100_000 : 2_000))) {
            question.setArray(
                1, connection.createArrayOf(form.getValue(), networks.toArray(String[]::new)));
            ResultSet rows = question.executeQuery();
            rows.next();
            assertThat(rows.getString(1)).isEqualTo(count);
          }
        }
      }
    }

    HostAndPort address = HostAndPort.fromString(pact.site(1).sqlAddress());
    Map<String, String> environment =
        Map.of(
            "NODE_PATH",
            installNodePostgres().toString(),
            "PGHOST",
            address.getHost(),
            "PGPORT",
            Integer.toString(address.getPort()),
            "PGUSER",
            "any",
            "PGPASSWORD",
            pact.site(1).token());
    String scripts = "muster-peer/src/test/resources/org/muster/peer/postgres/";
    String shortOnes = new ObjectMapper().writeValueAsString(List.of(few, ports));
    String longOnes = new ObjectMapper().writeValueAsString(List.of(padded(few, 2_000), ports));
    Launcher.Result node =
        Launcher.run(
            environment,
            List.of("node", scripts + "arrays.js", sql.formatted("$1", "$2"), shortOnes, longOnes));
    assertThat(node.out().lines()).as(node.err()).containsExactly(count, count);
    Launcher.Result python =
        Launcher.run(
            environment,
            List.of("/usr/bin/python3", scripts + "arrays.py", sql, shortOnes, longOnes));
    assertThat(python.out().lines()).as(python.err()).containsExactly(count, count, count, count);
  }

  /** The networks, after enough others that no log has. */
  private static List<String> padded(List<String> networks, int size) {
    return Stream.concat(
            IntStream.range(networks.size(), size)
                .mapToObj(n -> "240.%d.%d.%d".formatted(n >> 16, n >> 8 & 255, n & 255)),
            networks.stream())
        .toList();
  }

  @Test
  void pythonsDriversAndPandasWorkUnchanged() throws Exception {
    String url =
        "postgresql://any:%s@%s/muster?options=-cmuster.min_coverage%%3D0.8"
            .formatted(pact.site(1).token(), pact.site(1).sqlAddress());
    Launcher.Result run =
        Launcher.run(
            Map.of(),
            List.of(
                PYTHON, "muster-peer/src/test/resources/org/muster/peer/postgres/drivers.py", url));
    assertThat(run.exit()).as(run.err()).isZero();
  }

  @Test
  void nodePostgresSeesThemWithUntypedParameters() throws Exception {
    HostAndPort address = HostAndPort.fromString(pact.site(1).sqlAddress());
    Launcher.Result run =
        Launcher.run(
            Map.of(
                "NODE_PATH", installNodePostgres().toString(),
                "PGHOST", address.getHost(),
                "PGPORT", Integer.toString(address.getPort()),
                "PGUSER", "any",
                "PGPASSWORD", pact.site(1).token()),
            List.of(
                "node",
                "muster-peer/src/test/resources/org/muster/peer/postgres/ask.js",
                FLAGSHIP.formatted("$1::timestamp", "$2", "$3"),
                END.toString(),
                "2",
                "20"));

    assertThat(run.exit()).as(run.err()).isZero();
    JsonNode seen = new ObjectMapper().readTree(run.out());
    assertThat(seen.path("rows").valueStream().map(PostgresClientsIT::line))
        .isEqualTo(byHttp(PLAIN_FLAGSHIP));
    assertThat(seen.at("/notices/0").asText()).contains(COVERAGE);
    assertThat(seen.at("/missing/0/site").asText()).isEqualTo("site-0004");
    assertThat(seen.at("/refusal/code").asText()).isEqualTo("MU001");
    assertThat(seen.at("/refusal/detail").asText()).contains("site-0004");
  }

  /**
   * The statements have the forms that Grafana's health check, editor and time macros give them.
   */
  @Test
  void grafanasStatementsAreAnswered() throws IOException {
    String onSearchPath =
        """
        quote_ident(table_schema) IN (SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
          FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
              array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
            string_to_array(current_setting('search_path'), ',') s)""";
    String panel =
        """
        SELECT floor(extract(epoch from ts)/60)*60 AS "time", sum(bytes) AS bytes%s FROM flows
        WHERE ts BETWEEN '%s' AND '%s' GROUP BY 1 ORDER BY 1""";
    Instant start = END.minusSeconds(300);

    String output =
        psql()
            .run(
                ";",
                "-- ping",
                "SELECT current_setting('server_version_num')::int/100 as version",
                "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'",
                """
                SELECT CASE WHEN %1$s THEN quote_ident(table_name)
                  ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
                FROM information_schema.tables
                WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
                ORDER BY CASE WHEN %1$s THEN 0 ELSE 1 END, 1"""
                    .formatted(onSearchPath),
                """
                SELECT quote_ident(column_name) AS "column", data_type AS "type"
                FROM information_schema.columns
                WHERE CASE WHEN array_length(parse_ident('blocklist'), 1) = 2
                  THEN quote_ident(table_schema) = (parse_ident('blocklist'))[1]
                    AND quote_ident(table_name) = (parse_ident('blocklist'))[2]
                  ELSE quote_ident(table_name) = 'blocklist' AND %s END"""
                    .formatted(onSearchPath),
                "SET muster.min_coverage = 0.8",
                panel.formatted(", muster_coverage() AS coverage", start, END));

    assertThat(output)
        .doesNotContain("ERROR")
        .containsSubsequence(
            "version\n1500\n",
            "extversion\n(0 rows)",
            "table\nblocklist\nfirewall\nflows\nsites\n",
            "network|cidr\n",
            "added_at|timestamp with time zone\n",
            "time|bytes|coverage\n" + start.getEpochSecond(),
            byHttp(panel.formatted("", start, END)).getFirst().replaceFirst(".*\\|", "|")
                + "|0.8\n");
  }

  private static List<String> byHttp(String sql) throws IOException {
    List<List<JsonNode>> rows =
        pact.site(3).client().ask(Question.of(sql).withMinCoverage(0.8)).rows();
    assertThat(rows).hasSizeGreaterThan(3);
    return rows.stream().map(PostgresClientsIT::line).toList();
  }

  private static String line(Iterable<JsonNode> row) {
    return Streams.stream(row).map(JsonNode::asText).collect(joining("|"));
  }

  private static List<String> lines(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      lines.add(rows.getString(1) + "|" + rows.getLong(2) + "|" + rows.getBigDecimal(3));
    }
    return lines;
  }

  private static Path installNodePostgres() throws IOException, InterruptedException {
    Path folder = Path.of("target", NODE_POSTGRES).toAbsolutePath();
    if (!Files.exists(folder.resolve("node_modules/pg"))) {
      Launcher.Result npm =
          Launcher.run(
              Map.of(),
              List.of(
                  "npm",
                  "install",
                  "--ignore-scripts",
                  "--no-audit",
                  "--prefer-offline",
                  "--prefix",
                  folder.toString(),
                  NODE_POSTGRES));
      assertThat(npm.exit()).as(npm.err()).isZero();
    }
    return folder.resolve("node_modules");
  }

  private static Psql psql() {
    return new Psql(url(0), pact.site(0).token());
  }

  private static String url(int site) {
    return "postgresql://" + pact.site(site).sqlAddress() + "/muster";
  }
}
