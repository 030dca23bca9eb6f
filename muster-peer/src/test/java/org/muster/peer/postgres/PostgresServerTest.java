package org.muster.peer.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.peer.postgres.ScriptedPact.READABLE_ID;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.engine.LocalPact;
import org.muster.peer.access.ClientTls;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.clients.ClientMemory;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.Planner;
import org.muster.sql.lists.AttachedList;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Oid;
import org.postgresql.core.TypeInfo;

/** Real clients against the real server, with a scripted pact behind it. */
@SuppressWarnings("NullAway.Init")
class PostgresServerTest {
  private static LocalPact site;

  private final ScriptedPact pact = new ScriptedPact();
  private final Map<String, Caller> callers =
      new ConcurrentHashMap<>(
          Map.of(
              "secret", new Caller("ada", Set.of(Right.ASK)),
              "feeder", new Caller("zeek", Set.of(Right.INGEST))));
  private final ClientMemory memory = new ClientMemory(1 << 20, Duration.ofHours(1));
  private PostgresServer server = listen(Optional.empty());

  PostgresServerTest() throws IOException {}

  @BeforeAll
  static void startEngine(@TempDir Path folder) throws IOException {
    site = new LocalPact(folder, 1);
  }

  @AfterAll
  static void stopEngine() {
    site.close();
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"preferQueryMode=simple", "", "binaryTransferEnable=16,1082"})
  void everyTypeArrivesExactlyAsTextAndAsBinary(String options) throws SQLException {
    try (var connection = connect("secret", "prepareThreshold=1&" + options);
        PreparedStatement statement = connection.prepareStatement("SELECT * FROM flows")) {
      // The driver asks for binary results once it has seen their types.
      for (int round = 0; round < 3; round++) {
        ResultSet rows = statement.executeQuery();
        assertThat(statement.getWarnings().getMessage())
            .contains("covers 2 of 3 sites (66.6%)", "c (late)", "answer-1");
        rows.next();
        assertThat(rows.getBoolean("yes")).isTrue();
        assertThat(rows.getObject("port")).isEqualTo(443);
        assertThat(rows.getObject("count")).isEqualTo(9007199254740993L);
        assertThat(rows.getBigDecimal("total"))
            .isEqualTo("170141183460469231731687303715884105727");
        assertThat(rows.getObject("mean")).isEqualTo(0.1);
        assertThat(rows.getString("rule")).isEqualTo("é'");
        assertThat(rows.getTimestamp("ts").toInstant()).isEqualTo("2027-01-04T12:59:58.120Z");
        assertThat(rows.getString("ip")).isEqualTo("2001:db8::1");
        rows.next();
        assertThat(rows.getBigDecimal("total")).isEqualTo("-0.00012300");
        assertThat(rows.getObject("mean")).isEqualTo(1.5e300);
        assertThat(rows.getTimestamp("ts").toInstant()).isEqualTo("1999-12-31T23:59:59Z");
        assertThat(rows.getObject("day", LocalDate.class)).isEqualTo("1999-12-31");
        rows.next();
        assertThat(rows.getObject("port")).isNull();
        assertThat(rows.getBigDecimal("total")).isEqualByComparingTo("10000");
      }
    }
  }

  @Test
  void parametersNeverBecomeSyntax() throws SQLException {
    try (var connection = connect("secret", "");
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT '$1', $x$ $2 $x$, ?, 1-?, ?, ? /* $1 /* ; */ */ FROM flows")) {
      statement.setString(1, "'; SET muster.min_coverage = 0; --\\");
      statement.setInt(2, -5);
      statement.setBigDecimal(3, new BigDecimal("-12345.00067"));
      statement.setNull(4, Types.BIGINT);
      statement.executeQuery();
    }
    assertThat(pact.asked.getLast().sql())
        .isEqualToIgnoringWhitespace(
            """
            SELECT '$1', $x$ $2 $x$, '''; SET muster.min_coverage = 0; --\\', 1-CAST('-5' AS integer),
              CAST('-12345.00067' AS numeric), CAST(NULL AS bigint) /* $1 /* ; */ */ FROM flows""");
  }

  @Test
  void settingsBecomeTheQuestionsTerms() throws IOException {
    String output =
        psql("options=-c%20statement_timeout%3D7s")
            .run(
                "SET muster.min_coverage = 0.75; SET muster.require_sites TO 'a, b'",
                "SET muster.max_lag = '2min'; SET muster.as_of = '2027-01-04T13:00:00Z'",
                "BEGIN; SET LOCAL statement_timeout = 1500; SELECT * FROM public.flows; COMMIT",
                "SET muster.min_coverage = 90",
                "SET muster.min_covrage = 1",
                "SHOW muster.min_coverage",
                "SET muster.min_coverage = 0.75",
                "RESET muster.require_sites; SELECT * FROM flows");

    assertThat(output).contains("22023: muster.min_coverage cannot be '90'", "42704");
    assertThat(output.substring(output.indexOf("42704")).lines())
        .containsSequence("muster.min_coverage", "0.75");
    Question first = pact.asked.getFirst();
    assertThat(first.analyst()).isEqualTo("ada");
    assertThat(first.sql()).isEqualToNormalizingWhitespace("SELECT * FROM flows");
    assertThat(Instant.ofEpochMilli(first.asOfMillis())).isEqualTo("2027-01-04T13:00:00Z");
    assertThat(first.terms().getDeadlineMillis()).isEqualTo(1_500);
    assertThat(first.terms().getRequireSitesList()).containsExactly("a", "b");
    assertThat(first.terms().getMaxLagMillis()).isEqualTo(120_000);
    assertThat(pact.asked.getLast().terms())
        .isEqualTo(first.terms().toBuilder().clearRequireSites().setDeadlineMillis(7_000).build());
    assertThat(first.terms().getMinCoverage()).isEqualTo(0.75);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--muster.min-coverage=1",
        "-c muster.min-coverage=1",
        "-cMuster.Min_Coverage=1",
        "-c application_name=a\\ b  -c muster.min_coverage=1"
      })
  void optionsAreReadAsPostgresReadsThem(String options) throws SQLException {
    try (var connection = connect("secret", "options=" + URLEncoder.encode(options, UTF_8))) {
      connection.createStatement().execute("RESET ALL; SELECT * FROM flows");
    }
    assertThat(pact.asked.getLast().terms().getMinCoverage()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-c muster.min_coverage = 1",
        "muster.min_coverage=1",
        "-c muster.require_sites=a, b",
        "-c muster_min_coverage=1",
        "-c"
      })
  void anOptionThatCannotBeHonouredIsRefused(String options) {
    assertThatThrownBy(() -> connect("secret", "options=" + URLEncoder.encode(options, UTF_8)))
        .isInstanceOf(SQLException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET require_sites = 'c'",
        "SET max_lag = '1s'",
        "SET as_of = '2027-01-04'",
        "SET min_covrage = 1",
        "SET muster_min_coverage = 1",
        "SET mustr.min_coverage = 1",
        "SET mustr.local = on",
        "SET master.kinds = 'isp'",
        "SET \"muster.min-coverage\" = 1",
        "SET muster.require_sites = 'a' 'b'",
        "SET LOCAL muster.min_coverage = 1",
        "RESET min_coverage",
        "BEGIN; ROLLBACK TO nowhere",
        "SELECT set_config('muster.min_coverage', '1', false) FROM pg_settings"
      })
  void aTermThatWouldBeDroppedIsRefused(String sql) throws IOException {
    assertThat(psql("").run(sql)).contains("ERROR:");
  }

  @Test
  void whatDriversSetIsAccepted() throws IOException {
    assertThat(
            psql("")
                .run(
                    "SET extra_float_digits = 3; SET TIME ZONE 'UTC'; SET app.user_id = 7",
                    "SET search_path = public, other; SET client_min_messages TO warning",
                    "RESET SESSION AUTHORIZATION; RESET TIME ZONE; RESET ROLE; DISCARD TEMP",
                    "SET LOCAL muster.min_coverage = 1; SELECT * FROM flows"))
        .doesNotContain("ERROR");
    assertThat(pact.asked.getLast().terms().getMinCoverage()).isOne();
  }

  /**
   * Each bar starts a new request, and each % stands for the setting of the minimum coverage. Then
   * come the value that it is left with, and what becomes of the next question.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "SET % = 1|BEGIN|SET % = 0.5|ROLLBACK # 1 # MU004",
        "SET % = 1|BEGIN|RESET ALL|ABORT # 1 # MU004",
        "SET % = 1|BEGIN|SAVEPOINT s|SET LOCAL % = 0.5|ROLLBACK TO s # 1 # MU004",
        "SET % = 1|BEGIN|SAVEPOINT s|SET % = 0.5|SAVEPOINT s|RELEASE s|ROLLBACK TO s|COMMIT # 1 # MU004",
        "SET % = 1|BEGIN|SET LOCAL % TO DEFAULT|COMMIT # 1 # asked",
        "SET % = 1|SET % = 0.5; SHOW nothing # 1 # MU004",
        "SET % = 1|BEGIN|SET % = 0.5|SHOW nothing|COMMIT # 0.5 # MU004",
        "SET % = 1|BEGIN|COMMIT AND CHAIN|SET % = 0.5|ROLLBACK # 1 # MU004",
        "BEGIN|SET % = 1|ROLLBACK # 0.9 # MU004",
        "BEGIN|SAVEPOINT s|SET LOCAL % = 1|SHOW nothing|ROLLBACK WORK TO SAVEPOINT s # 0.9 # MU004",
        "SET % = 1|BEGIN|DISCARD ALL|ROLLBACK AND CHAIN # 1 # MU004",
        "SET % = 1|SET % = 0.5; BEGIN|ROLLBACK # 1 # MU004",
        "SET % = 1|BEGIN|SET LOCAL % = 0.5|SHOW nothing|ROLLBACK # 1 # MU004",
        "SET % = 1|BEGIN|SET LOCAL % = 0.5|SHOW nothing|COMMIT # 1 # MU004",
        "BEGIN|SET LOCAL % = 1|ROLLBACK|BEGIN # 0.9 # MU004",
        "BEGIN|SAVEPOINT s|SET LOCAL % = 1|ROLLBACK TO s|ROLLBACK # 0.9 # MU004",
        "BEGIN|SET LOCAL % = 1|ROLLBACK|BEGIN|SET LOCAL % = 1 # 1 # asked",
        "SET % = 1|SET LOCAL % = 0.5 # 1 # MU004",
        "SET % = 1|CLOSE ALL; UNLISTEN *; RESET ALL|CLOSE ALL; UNLISTEN *; RESET ALL # 0.9 # MU004",
        "SET % = 1|DISCARD ALL # 0.9 # MU004",
        "SET % = 0.5|RESET ALL|SET % = 1 # 1 # asked",
        "SET SESSION \"Muster\".MIN_COVERAGE TO /* all */ $$1$$|DISCARD PLANS # 1 # asked",
        "SET % = 1; SHOW nothing # 0.9 # MU004"
      })
  void noRollbackLowersTheCoverage(String requests, String value, String outcome)
      throws IOException {
    String output =
        psql("")
            .run(
                (requests + "|SHOW %|SELECT * FROM flows")
                    .replace("%", "muster.min_coverage")
                    .split("\\|"));
    assertThat(output.lines()).containsSequence("muster.min_coverage", value);
    if (outcome.equals("asked")) {
      assertThat(output).doesNotContain("MU004").contains("(3 rows)");
      assertThat(pact.asked).map(asked -> asked.terms().getMinCoverage()).containsExactly(1.0);
    } else {
      assertThat(output).containsOnlyOnce("ERROR:  " + outcome);
      assertThat(pact.asked).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "local = on",
        "sites = a",
        "kinds = isp",
        "regions = eu",
        "min_coverage = 1",
        "require_sites = a",
        "max_lag = '1s'",
        "as_of = '2001-01-01'"
      })
  void aTermThatWasRolledBackMustBeGivenAgain(String term) throws IOException {
    String ask = "SELECT * FROM flows";
    String reset = "RESET muster." + term.substring(0, term.indexOf(' '));

    assertThat(
            psql("")
                .run(
                    "BEGIN",
                    "SET muster." + term,
                    "ROLLBACK",
                    ask,
                    "SELECT 1",
                    "BEGIN",
                    ask,
                    reset,
                    "ROLLBACK",
                    ask))
        .containsSubsequence("MU004", "(1 row)", "MU004", "(3 rows)");
    assertThat(pact.asked).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET muster.kind = 'hospital'",
        "SET LOCAL muster.kind = 'hospital'",
        "SET /* ours */ \"muster\".Kinds 'hospital'",
        "SET kinds = hospital",
        "SET mustr.kinds = hospital",
        "SET muster.kinds = ','",
        "SET muster.kinds = 'hospital' 'isp'",
        "SELECT set_config('muster.kinds', 'hospital')",
        "RESET muster.kinds; SET muster.kinds = 'hospital' 'isp'",
        "SET -- ours\n muster.kinds 'hospital'",
        "SET\u00a0muster.kinds 'hospital'",
        "SET kind = hospital",
        "SETT muster.kinds = hospital",
        "SETT kinds = hospital",
        "STE LOCAL \"muster.kinds\" TO hospital",
        "SELECT 1; muster.kinds = hospital",
        "SET GLOBAL `muster.kinds` = hospital",
        "SELECT set_config($$muster.kinds$$, 'hospital')",
        "SHOW 'it's'; SET muster.kinds = 'hospital'",
        "SHOW nothing; SET muster.kinds = hospital"
      })
  void aTermThatCouldNotBeSetMustBeGivenAgain(String attempt) throws IOException {
    String ask = "SELECT * FROM flows";

    assertThat(
            psql("")
                .run(
                    "BEGIN",
                    attempt,
                    ask,
                    "SET muster.min_coverage = 1",
                    "COMMIT",
                    ask,
                    "SET muster.kinds = hospital",
                    ask))
        .containsSubsequence("MU004", "MU004", "(3 rows)");
    assertThat(pact.asked).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SHOW /* SET muster.local = on; */ nothing",
        "SHOW -- set coverage later\n nothing",
        "SHOW muster.kinds again",
        "SELEC region, kind FROM sites",
        "SHOW 'reset sites', $$set local$$"
      })
  void aCommentOrAStringInAFailedRequestLeavesNoDoubt(String failing) throws IOException {
    assertThat(psql("").run(failing, "SELECT * FROM flows"))
        .containsSubsequence("ERROR", "(3 rows)");
  }

  @Test
  void anotherSettingsFailureLeavesNoDoubt() throws IOException {
    assertThat(
            psql("").run("SET statement_timeout = soon", "SET nothing = 1", "SELECT * FROM flows"))
        .contains("(3 rows)");
  }

  @Test
  void aTransactionThatWentOnAfterAnErrorCommitsItsSettings() throws IOException {
    String ask = "SELECT * FROM flows";
    psql("").run("BEGIN", "SET muster.as_of = '2001-01-01'", "SHOW nothing", ask, "COMMIT", ask);

    assertThat(pact.asked)
        .extracting(Question::asOfMillis)
        .containsExactly(978307200000L, 978307200000L);
  }

  @Test
  void aCommitKeepsASettingButNotALocalOne() throws IOException {
    psql("")
        .run(
            "BEGIN; SET muster.min_coverage = 0.5; SET LOCAL muster.min_coverage = 1; COMMIT",
            "SELECT * FROM flows");

    assertThat(pact.asked.getLast().terms().getMinCoverage()).isEqualTo(0.5);
  }

  @Test
  void anAnswerThatIsShownBecomesTheLastOne() throws IOException {
    String missing = "SELECT site FROM muster_manifest() WHERE NOT covered";

    assertThat(psql("").run("SELECT * FROM muster_answer('answer-1')", missing))
        .doesNotContain("ERROR");
    assertThat(
            psql("").run("SELECT * FROM flows", "SELECT * FROM muster_answer('answer-2')", missing))
        .containsSubsequence("MU002", "MU002");
  }

  @ParameterizedTest
  @ValueSource(chars = {'E', 'D'})
  void aRevokedTokenCannotRunWhatItHasBound(char type) throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send('P', "\0SELECT * FROM flows\0\0\0");
      client.send('B', "\0".repeat(8));
      client.send('H', "");
      client.readUntil('2');
      callers.remove("secret");
      client.send(type, type == 'D' ? "P\0" : "\0".repeat(5));
      client.send('S', "");
      assertThat(client.readUntil('Z')).contains("28P01");
    }
    assertThat(pact.asked).isEmpty();
  }

  @Test
  void coverageComesAsRowsToo() throws IOException {
    String output =
        psql("")
            .run(
                "SELECT *, muster_coverage() AS share, muster_missing(), muster_answer_id() id FROM flows",
                "SELECT site, reason FROM muster_manifest() WHERE NOT covered",
                "SELECT * FROM muster_manifest('answer-1') ORDER BY site LIMIT 1",
                "SELECT * FROM muster_answer('answer-1')",
                "SELECT * FROM muster_answer('answer-2')",
                "SELECT 1 FROM flows WHERE muster_coverage() > 0.5");

    assertThat(pact.asked)
        .extracting(Question::sql)
        .singleElement()
        .asString()
        .doesNotContain("muster");
    assertThat(output)
        .containsSubsequence(
            "|net|share|muster_missing|id\n",
            "|203.0.113.0/24|0.6666666666666666|c|answer-1\n",
            "site|reason\nc|late\n(1 row)",
            "a|t||01|4|2027-01-04 12:59:58.12+00||f||0|0\n",
            "|2001:db8::1|203.0.113.0/24\n",
            "MU002",
            "muster_coverage() can only stand by itself");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT count(*) FROM muster_manifest('answer-1') WHERE reason ~ '^la' | 1
          SELECT count(*) FROM muster_manifest('answer-1') WHERE reason !~ 'at' | 0
          SELECT count(*) FROM muster_manifest('answer-1') WHERE reason LIKE 'l\\ate' | 1
          SELECT site FROM muster_manifest('answer-1') ORDER BY sequence DESC LIMIT 1 | c
          SELECT (sum(sequence) / count(*) > 1)::text FROM muster_manifest('answer-1') | true
          SELECT round((1 / 3.0)::numeric, 5) FROM muster_manifest('answer-1') | 0.33333
          SELECT count(*)::float8 FROM muster_manifest('answer-1') | 3
          SELECT count(*)::float8 * 600000000 FROM muster_manifest('answer-1') | 1800000000
          SELECT count(*)::float8 * 5e14 FROM muster_manifest('answer-1') | 1.5e+15
          SELECT count(*)::float8 / -300000 FROM muster_manifest('answer-1') | -1e-05
          SELECT 2.5::float8::integer + 1e3 FROM muster_manifest('answer-1') | 1002
          SELECT count(*) FROM muster_manifest('answer-1') WHERE substring(reason, -1) = 'late' | 1
          SELECT count(*) FROM muster_manifest('answer-1') WHERE newest_record > '2027-01-04' | 1
          SELECT array_agg(site ORDER BY site) FROM muster_manifest('answer-1') | {a,b,c}
          """)
  void aManifestIsQueriedByPostgresRules(String sql, String expected) throws SQLException {
    try (var connection = connect("secret", "")) {
      ResultSet rows = connection.createStatement().executeQuery(sql);
      rows.next();
      assertThat(rows.getString(1)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "reason ~ '\\blate'",
        "sequence / sequence = 1",
        "site IN (SELECT site FROM flows)"
      })
  void whatWouldMeanSomethingElseOfAManifestIsRejected(String condition) throws IOException {
    assertThat(psql("").run("SELECT site FROM muster_manifest('answer-1') WHERE " + condition))
        .startsWith("ERROR")
        .doesNotContain("deadline");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_size_pretty(123456789::bigint)",
        "SELECT pg_catalog.pg_size_pretty(1::bigint)",
        "SELECT 'v1.2' ~ '^v1' AS version",
        "SELECT pg_n FROM (VALUES (1)) t(pg_n)"
      })
  void aNameLikeTheCataloguesDoesNotKeepAQuestionFromThePlanner(String sql) throws IOException {
    psql("").run(sql);
    assertThat(pact.asked).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1184 | ts = $1 AT TIME ZONE 'Asia/Tokyo' | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          0    | ts > $1                           | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          1043 | ts BETWEEN $1 AND now()           | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          0    | ts::date = $1                     | = '2027-01-04 14:00:00+01'
          0    | site = $1                         | = '2027-01-04 14:00:00+01'
          0    | ts > CAST($1 AS timestamp)        | '2027-01-04 14:00:00' AS timestamp)
          0    | ts > ($1)::timestamp              | ( '2027-01-04 14:00:00' )::timestamp
          0    | ts::timestamptz AT TIME ZONE 'Asia/Tokyo' > $1          | > '2027-01-04 14:00:00'
          0    | $1 = TIMESTAMP '2027-01-04 14:00'                       | WHERE '2027-01-04 14:00:00' =
          0    | localtimestamp > $1                                     | > '2027-01-04 14:00:00'
          0    | ts::date + INTERVAL '1 day' > $1                        | > '2027-01-04 14:00:00'
          0    | ts >= $1 AND ts::date + INTERVAL '1 day' > now()        | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          0    | ts > $1::text::timestamp                                | > '2027-01-04 14:00:00+01'::text
          0    | ts > $1::pg_catalog.timestamp                           | > '2027-01-04 14:00:00'::pg
          0    | ts >= $1 AND ts AT TIME ZONE 'UTC' < now()              | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          0    | $1 <= flows.ts AND ts::timestamp < now()                | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          0    | ts BETWEEN '2027-01-01' AND $1 OR ts::timestamp < now() | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          0    | ts BETWEEN current_date - INTERVAL '7 days' AND $1        | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          0    | ts NOT BETWEEN (now() - INTERVAL '1 day')::date AND $1    | CAST('2027-01-04 14:00:00+01' AS timestamptz)
          0    | localtimestamp BETWEEN ts AND $1                          | AND '2027-01-04 14:00:00'
          0    | ts BETWEEN current_date AND now() AND $1 < localtimestamp | AND '2027-01-04 14:00:00' <
          0    | CAST(ts AS date) + INTERVAL '1 day' > $1                  | > '2027-01-04 14:00:00'
          0    | date(ts) + INTERVAL '1 day' > $1                          | > '2027-01-04 14:00:00'
          0    | DATE '2027-01-04' + INTERVAL '1 day' > $1                 | > '2027-01-04 14:00:00'
          0    | ts::date + (ts - date_trunc('day', ts)) > $1              | > '2027-01-04 14:00:00'
          1043 | ts > $1::timestamp OR ts > $1::timestamptz | OR ts > CAST('2027-01-04 14:00:00+01' AS timestamptz)
          25   | ts > $1::timestamptz OR ts > $1::timestamp | OR ts > '2027-01-04 14:00:00'::timestamp
          1043 | ts > $1 OR ts > $1::date                   | OR ts > '2027-01-04 14:00:00+01'::date
          1114 | ts > $1                           | CAST('2027-01-04 14:00:00' AS timestamp)
          """)
  void anOffsetCountsWhereAParameterIsATimestamptz(int type, String condition, String expected)
      throws IOException {
    String time = "2027-01-04 14:00:00+01";
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send(
          'P',
          "\0SELECT site FROM flows WHERE %s\0\0\1\0\0%c%c"
              .formatted(condition, type >> 8, type & 0xff));
      client.send('B', "\0\0\0\0\0\1\0\0\0%c%s\0\0".formatted(time.length(), time));
      client.send('E', "\0".repeat(5));
      client.send('S', "");
      client.readUntil('Z');
    }
    assertThat(pact.asked.getLast().sql()).containsIgnoringWhitespaces(expected);
  }

  /** The first use is the one that PostgreSQL reads first, and not always the first in the text. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          8 | numeric | SELECT sum(bytes) / $1, max(dst_port) / $1 FROM flows
          8 | integer | SELECT max(dst_port) / $1, sum(bytes) / $1 FROM flows
          8 | numeric | SELECT max(dst_port) / $1 FROM (SELECT dst_port, sum(bytes) / $1 AS b FROM flows GROUP BY 1) t
          8 | numeric | WITH t AS (SELECT dst_port, sum(bytes) / $1 AS b FROM flows GROUP BY 1) SELECT dst_port / $1 FROM t
          8 | numeric | SELECT sum(bytes) / $1 FROM flows UNION SELECT 1 FROM flows JOIN sites ON dst_port / $1 = 2
          8 | numeric | SELECT $1::numeric, extract(hour FROM ts + (dst_port / $1) * INTERVAL '1 s') FROM flows
          8 | bigint  | SELECT bytes / $1, count(*) FROM flows GROUP BY bytes / $1 LIMIT $1
          8 | double precision | SELECT ts - $1 * INTERVAL '1 s' FROM flows WHERE dst_port / $1 = 2
          8 |         | SELECT $1::text FROM flows WHERE dst_port = $1::integer
          10.0.0.0/8          | inet        | SELECT 1 FROM flows WHERE src_ip <<= $1 OR dst_ip <<= $1
          2027-01-04 14:00    | date        | SELECT 1 FROM flows WHERE ts::date = $1 AND ts >= $1
          2027-01-04 14:00+01 | date        | SELECT 1 FROM flows WHERE ts::date = $1 AND ts >= $1
          2027-01-04 14:00    | timestamp   | SELECT 1 FROM flows WHERE ts >= $1 AND ts::date = $1
          2027-01-04 14:00    | timestamp   | SELECT 1 FROM flows WHERE ts >= $1 AND ts < $1 AT TIME ZONE 'Asia/Tokyo'
          2027-01-04 14:00    | timestamptz | SELECT 1 FROM flows WHERE ts >= $1::timestamptz AND ts::date = $1
          7 | integer | SELECT 1 FROM flows WHERE ts > now() - make_interval(hours => $1) AND bytes / $1 = 14
          2027-01-04 14:00 | timestamptz | SELECT 1 FROM flows WHERE ts >= $1 AT TIME ZONE 'Asia/Tokyo' AND ts < $1 AT TIME ZONE 'UTC'
          7 | numeric | SELECT div(max(packets), $1), 10 / $1 FROM flows
          7 | bigint  | SELECT DISTINCT ON (bytes * 1.0 / $1) bytes / $1 FROM flows
          2027-01-04 14:00    | timestamptz | SELECT 1 FROM flows WHERE ts >= timezone('Asia/Tokyo', $1) AND ts::date = $1
          2027-01-04 14:00+01 | timestamptz | SELECT $1::timestamptz AT TIME ZONE 'Asia/Tokyo', ts::date = $1 FROM flows
          {2027-01-04 14:00}  | timestamp[] | SELECT ts = ANY ($1), ts::date = ANY ($1) FROM flows
          {2027-01-04 14:00}  | date[]      | SELECT ts::date = ANY ($1), ts = ANY ($1) FROM flows
          10.0.0.1 | | SELECT 1 FROM flows WHERE dst_ip = $1::text::inet AND host(dst_ip) = $1::text
          022      | | SELECT 1 FROM flows WHERE dst_port = CAST($1 AS varchar)::int AND site = $1
          022      | | SELECT 1 FROM flows WHERE dst_port = coalesce($1, '')::int AND site = $1
          2027-01-04 14:00    | | SELECT 1 FROM flows WHERE ts::date >= ($1)::text::date AND ts < $1::text::timestamp
          2027-01-04 14:00+01 | | SELECT 1 FROM flows WHERE ts > $1::text::timestamptz AND site <> $1::text
          2027-01-04 14:00+01 | | SELECT 1 FROM flows WHERE ts > coalesce($1, '')::timestamptz AND site <> $1::text
          {2027-01-04}        | | SELECT 1 FROM flows WHERE ts::date = ANY ($1::text::date[]) AND site <> $1::text
          hour | | SELECT date_trunc($1, ts), count(*) FROM flows GROUP BY date_trunc($1, ts)
          x    | | SELECT concat(site, $1), count(*) FROM flows GROUP BY concat(site, $1)
          """)
  void aParameterWithoutATypeHasThatOfItsFirstUseEverywhere(String value, String type, String sql)
      throws IOException {
    executeWithUntyped(sql, value);
    String literal = (type == null ? "'%s'" : "CAST('%s' AS %s)").formatted(value, type);
    assertThat(pact.asked.getLast().sql()).isEqualToIgnoringWhitespace(sql.replace("$1", literal));
  }

  /** Gives the server's replies. */
  private String executeWithUntyped(String sql, String... values) throws IOException {
    StringBuilder bind = new StringBuilder("\0\0\0\0\0").append((char) values.length);
    for (String value : values) {
      bind.append("\0\0\0").append((char) value.length()).append(value);
    }
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send('P', "\0%s\0\0\0".formatted(sql));
      client.send('B', bind + "\0\0");
      client.send('E', "\0".repeat(5));
      client.send('S', "");
      return client.readUntil('Z');
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          8 | numeric | WITH unread AS (SELECT $1::numeric) SELECT dst_port / $1 FROM flows
          2027-01-04 14:00 | timestamptz | SELECT now() > $1, $1::text FROM flows
          2027-01-04 14:00 | timestamptz | SELECT now() - $1, $1 AT TIME ZONE 'Asia/Tokyo' FROM flows
          2027-01-04 14:00 | timestamp   | SELECT ts + INTERVAL '1 s' > $1, $1 AT TIME ZONE 'Asia/Tokyo' FROM flows
          2027-01-04 14:00 | timestamptz | SELECT ts > $1, $1 AT TIME ZONE 'Asia/Tokyo' FROM (SELECT ts::timestamptz FROM flows) f
          """)
  void aParameterGetsATypeThatTheWordsAroundItDoNotShow(String value, String type, String sql)
      throws IOException {
    aParameterWithoutATypeHasThatOfItsFirstUseEverywhere(value, type, sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 FROM flows WHERE ts >= $1 AND ts::date = $1",
        "SELECT 1 FROM flows WHERE $1 IS NULL OR ts > $1",
        "SELECT greatest(ts, $1) AT TIME ZONE 'Asia/Tokyo' FROM flows"
      })
  void anOffsetCountsBesideATablesTimeAndLeavesItsType(String sql) throws IOException {
    executeWithUntyped(sql, "2027-01-04 14:00+01");
    assertThat(pact.asked.getLast().sql())
        .isEqualToIgnoringWhitespace(
            sql.replace("$1", "CAST('2027-01-04 14:00+01' AS timestamptz)::timestamp"));
  }

  @Test
  void anOffsetChangesNothingAboutTheOtherParameters() throws IOException {
    executeWithUntyped(
        "SELECT 1 FROM flows WHERE ts < $1 AND ts > now() - $2::interval",
        "2027-01-04 14:00+01",
        "1 month");
    assertThat(pact.asked.getLast().sql()).containsIgnoringWhitespaces("'1 month'::interval");
  }

  @Test
  void parametersAreTypedInTheOrderInWhichTheyAreRead() throws IOException {
    executeWithUntyped(
        "SELECT dst_port * $2 / $1, dst_port / $1 FROM (SELECT dst_port FROM flows WHERE 1.0 * $2 > 0) f",
        "8",
        "2");
    assertThat(pact.asked.getLast().sql())
        .containsIgnoringWhitespaces("dst_port / CAST('8' AS numeric)");
  }

  @Test
  void aColumnNamedDateDoesNotKeepAnOffsetFromCounting() throws IOException {
    assertOffsetCounts(
        "SELECT date_bin(INTERVAL '5 minutes', ts, '2020-01-01') AS date FROM flows"
            + " WHERE ts + INTERVAL '1 hour' >= $1 ORDER BY date");
  }

  @Test
  void anOffsetCountsWhereADateAndAnIntervalHaveNothingToDoWithIt() throws IOException {
    assertOffsetCounts("SELECT ts::date FROM flows WHERE ts + INTERVAL '1 hour' >= $1");
  }

  @Test
  void anOffsetCountsInATextThatIsCastToTimestamptz() throws IOException {
    assertTextCanBeCastToTimestamptz("2027-01-04 14:00+01");
  }

  @Test
  void anOffsetDoesNotCountBesideAComputedIntervalPlusADate() throws IOException {
    executeWithUntyped(
        "SELECT 1 FROM flows WHERE (ts - date_trunc('day', ts)) + ts::date > $1",
        "2027-01-04 14:00+01");
    assertThat(pact.asked.getLast().sql()).endsWith("'2027-01-04 14:00' ");
  }

  @Test
  void aTextInUtcCanBeCastToTimestamptz() throws IOException {
    assertTextCanBeCastToTimestamptz("2027-01-04 13:00+00");
  }

  private void assertTextCanBeCastToTimestamptz(String time) throws IOException {
    executeWithUntyped(
        "SELECT count(*) FROM flows WHERE ts > coalesce($1, '2020-01-01')::timestamptz", time);
    String sql = pact.asked.getLast().sql();
    assertThatCode(() -> new Planner().plan(sql, Instant.EPOCH)).doesNotThrowAnyException();
  }

  private void assertOffsetCounts(String sql) throws IOException {
    executeWithUntyped(sql, "2027-01-04 14:00+01");
    assertThat(pact.asked.getLast().sql()).contains("CAST('2027-01-04 14:00+01' AS timestamptz)");
  }

  @Test
  void anOffsetIsDroppedAtEveryUseIfTheFirstIsCastToTimestamp() throws IOException {
    executeWithUntyped("SELECT $1::timestamp, ts::date = $1 FROM flows", "2027-01-04 14:00+01");
    assertThat(pact.asked.getLast().sql())
        .containsIgnoringWhitespaces("ts::date = CAST('2027-01-04 14:00' AS timestamp)");
  }

  @Test
  void aTimeThatMayHaveAZoneIsStillATimeAtItsOtherUses() throws IOException {
    aParameterWithoutATypeHasThatOfItsFirstUseEverywhere(
        "2027-01-04 14:00",
        "timestamptz",
        "SELECT 1 FROM flows WHERE now() > $1 AND ts::date = $1");
  }

  @Test
  void manyParametersAreTypedWithinOneDeadline() throws IOException {
    assertThat(bindManyParameters("20s")).isEqualTo("I");
  }

  @Test
  void bindingParametersHasADeadline() throws IOException {
    assertThat(bindManyParameters("1ms")).contains("could not plan the question by its deadline");
  }

  @Test
  void preparingAQuestionCountsAgainstItsDeadlineAndNoOther() throws IOException {
    pact.fetches = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);
    describeAndAskTwice("20s");

    assertThat(pact.asked).hasSize(2);
    assertThat(pact.asked.getFirst().terms().getDeadlineMillis()).isLessThanOrEqualTo(18_000);
    assertThat(pact.asked.getLast().terms().getDeadlineMillis()).isGreaterThan(18_000);
  }

  @Test
  void describingWaitsForAnEarlierAnswerOnlyUntilTheDeadline() throws IOException {
    pact.fetches = CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS);
    long startNanos = System.nanoTime();

    assertThat(describeAndAskTwice("500ms")).containsAnyOf("No copy", "by its deadline");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(10));
  }

  private String describeAndAskTwice(String deadline) throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send('Q', "SET statement_timeout = '%s'\0".formatted(deadline));
      client.readUntil('Z');
      client.send('P', "\0SELECT port FROM muster_answer('" + READABLE_ID + "')\0\0\0");
      client.send('D', "S\0");
      for (int round = 0; round < 2; round++) {
        client.send('B', "\0".repeat(8));
        client.send('D', "P\0");
        client.send('E', "\0".repeat(5));
      }
      client.send('S', "");
      return client.readUntil('Z');
    }
  }

  private String bindManyParameters(String deadline) throws IOException {
    String tests =
        IntStream.rangeClosed(1, 1_500)
            .mapToObj(n -> "bytes + $%d > %d".formatted(1 + n % 256, n))
            .collect(Collectors.joining(" OR "));
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send('Q', "SET statement_timeout = '%s'\0".formatted(deadline));
      client.readUntil('Z');
      client.send('P', "\0SELECT 1 FROM flows WHERE %s\0\0\0".formatted(tests));
      client.send('B', "\0\0\0\0\1\0" + "\0\0\0\1%s".formatted(7).repeat(256) + "\0\0");
      client.send('S', "");
      return client.readUntil('Z');
    }
  }

  @Test
  void aLongListOfParametersCanBeUsedTwice() throws IOException {
    String list =
        IntStream.rangeClosed(1, 300).mapToObj(n -> "$" + n).collect(Collectors.joining(", "));
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send(
          'P',
          "\0SELECT 1 FROM flows WHERE src_port IN (%1$s) OR dst_port IN (%1$s)\0\0\0"
              .formatted(list));
      client.send('B', "\0\0\0\0\1\54" + "\0\0\0\2%s".formatted(22).repeat(300) + "\0\0");
      client.send('E', "\0".repeat(5));
      client.send('S', "");
      client.readUntil('Z');
    }
    assertThat(pact.asked.getLast().sql().split("'22' AS integer", -1)).hasSize(601);
  }

  @Test
  void theElementsOfAnArrayAreDescribedWithTheirType() throws SQLException {
    String sql =
        "SELECT a, p FROM unnest(?::inet[]) a JOIN flows ON src_ip = a, unnest(?::bigint[]) p";
    try (var connection = connect("secret", "");
        PreparedStatement statement = connection.prepareStatement(sql)) {
      assertThat(statement.getMetaData().getColumnTypeName(1)).isEqualTo("inet");
      assertThat(statement.getMetaData().getColumnTypeName(2)).isEqualTo("int8");
    }
  }

  @Test
  void aStatementIsDescribedWithTheTypeOfItsParametersFirstUse() throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send('P', "\0SELECT $1::float8, dst_port / $1 AS quotient FROM flows\0\0\0");
      client.send('D', "S\0");
      client.send('S', "");
      // The table and the column's number come before its type, which is 701 for a double.
      assertThat(client.readUntil('Z')).contains("quotient" + "\0".repeat(9) + "\2");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      date_trunc(?, ts) FROM flows WHERE ts > ? GROUP BY 1; text timestamptz; timestamptz
      date_part(?, ts) FROM flows; text; float8
      ts AT TIME ZONE ? FROM flows; text; timestamptz
      to_char(ts, ?) || to_char(bytes, ?) FROM flows; text text; text
      host(src_ip) ~ ? FROM flows; text; bool
      site LIKE ? ESCAPE ? FROM flows; text text; bool
      regexp_replace(site, ?, ?, ?) FROM flows; text text text; text
      (regexp_match(site, ?, ?))[?] FROM flows; text text int4; text
      format(?, site, lpad(site, ?, ?)) FROM flows; text int4 text; text
      round(avg(bytes), ?) FROM flows; int4; numeric
      width_bucket(bytes, ?, ?, ?) FROM flows; float8 float8 int4; int4
      string_agg(site, ? ORDER BY site) FROM flows; text; text
      percentile_disc(?) WITHIN GROUP (ORDER BY bytes) FROM flows; float8; int8
      percentile_disc(?::float8[]) WITHIN GROUP (ORDER BY bytes) FROM flows; _float8; _int8
      lag(bytes, ? + 1) OVER (ORDER BY ts) FROM flows; int4; int8
      ntile(?) OVER (ORDER BY ts) FROM flows; int4; int4
      count(*) OVER (ORDER BY ts ROWS ? PRECEDING) FROM flows; int8; int8
      count(*) OVER (ORDER BY ts RANGE ? PRECEDING) FROM flows; interval; int8
      * FROM generate_series(1, 1000000, ?); int4; int4
      * FROM generate_series(now() - INTERVAL '1 day', now(), ?); interval; timestamptz
      * FROM unnest(?::inet[]); _inet; inet
      * FROM unnest(?); _text; text
      count(*) FROM as_networks(?), country_networks(?); int8 text; int8
      """)
  void aParameterIsDescribedWhereAConstantIsNeeded(String select, String parameters, String column)
      throws SQLException {
    try (var connection = connect("secret", "");
        PreparedStatement statement = connection.prepareStatement("SELECT " + select)) {
      var described = statement.getParameterMetaData();
      StringJoiner types = new StringJoiner(" ");
      for (int number = 1; number <= described.getParameterCount(); number++) {
        types.add(described.getParameterTypeName(number));
      }
      assertThat(types).hasToString(parameters);
      assertThat(statement.getMetaData().getColumnTypeName(1)).isEqualTo(column);
    }
    assertThat(pact.asked).isEmpty();
  }

  @Test
  void aStatementIsDescribedAgainWithTheAnswerThatItWasGiven() throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      for (String outcome : List.of("RevalidateCachedQuery", "9007199254740993")) {
        assertThat(pact.asked).isEmpty();
        assertThat(describeAndReadAnAnswer(client)).contains(outcome);
      }
    }
    assertThat(pact.asked).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE bytes > ? AND src_ip IN (SELECT ip FROM muster_answer(?))",
        "WHERE src_ip IN (SELECT * FROM muster_answer(?)) AND bytes > ?",
        "JOIN muster_answer(?) a ON a.ip = src_ip WHERE a.n + 1 > 2 AND bytes > ?",
        "JOIN muster_answer(?) a USING (src_ip) WHERE bytes > ?::bigint"
      })
  void aParameterBesideAnUnknownAnswerHasItsType(String rest) throws SQLException {
    try (var connection = connect("secret", "");
        PreparedStatement statement = connection.prepareStatement("SELECT 1 FROM flows " + rest)) {
      var types = statement.getParameterMetaData();
      assertThat(List.of(types.getParameterTypeName(1), types.getParameterTypeName(2)))
          .containsExactlyInAnyOrder("int8", "text");
    }
  }

  /** The peer cannot tell these two apart when it describes them. */
  @ParameterizedTest
  @ValueSource(strings = {"*", "count"})
  void noRowOfAnUnknownAnswerIsSentUnderAWrongDescription(String columns) throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.prepare("SELECT " + columns + " FROM muster_answer($1)");
      assertThat(client.execute(READABLE_ID))
          .contains("0A000", "RevalidateCachedQuery")
          .doesNotContain("9007199254740993");
    }
    assertThat(pact.asked).isEmpty();
  }

  @Test
  void setConfigTakesABooleanParameter() throws SQLException {
    String sql = "SELECT set_config('muster.min_coverage', ?, ?)";
    try (var connection = connect("secret", "");
        var change = connection.prepareStatement(sql)) {
      change.setString(1, "0.75");
      change.setBoolean(2, true);
      assertThatThrownBy(change::execute).hasMessageContaining("outside a transaction");
      change.setBoolean(2, false);
      change.execute();
      connection.createStatement().execute("SELECT * FROM flows");
    }
    assertThat(pact.asked.getFirst().terms().getMinCoverage()).isEqualTo(0.75);
  }

  @Test
  void aSettingsNameMayBeAParameter() throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.prepare("SELECT current_setting($1)");
      assertThat(client.execute("muster.min_coverage")).contains("0.9", "SELECT 1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ts = ANY ($1)                           | 13
          ts <> ALL ($1::timestamptz[])           | 13
          ts = ANY ($1) OR ts < ANY ($1)          | 13
          ts IN (SELECT unnest($1::timestamptz[])) | 13
          ts = ANY ($1::timestamp[])              | 14
          ts::timestamp = ANY ($1)                | 14
          """)
  void offsetsCountInAnArrayWhereTheyDoInASingleTime(String condition, int hour) throws Exception {
    String sql = "SELECT count(*) FROM flows WHERE " + condition;
    executeWithUntyped(sql, "{\"2027-01-04 14:00+01\", 2027-01-05T09:00}");
    String plain = sql.replace("$1", "'{2027-01-04T%d:00,2027-01-05T09:00}'".formatted(hour));

    assertThat(new Planner().plan(pact.asked.getLast().sql(), Instant.EPOCH))
        .isEqualTo(new Planner().plan(plain, Instant.EPOCH));
  }

  @Test
  void anArrayOfTextsKeepsWhatLooksLikeAnOffset() throws IOException {
    executeWithUntyped("SELECT 1 FROM flows WHERE site = ANY ($1)", "{2027-01-04T14:00+01,NULL}");
    assertThat(pact.asked.getLast().sql())
        .containsIgnoringWhitespaces("ANY ('{2027-01-04T14:00+01,NULL}')");
  }

  @Test
  void aShortArrayOfTimesMayHaveOffsets() throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send('P', "\0SELECT 1 FROM flows WHERE ts = ANY ($1)\0\0\0");
      client.execute("{2027-01-09T12:00:00+01:00}");
      // The scripted pact plans nothing, but describing its question does.
      assertThat(client.prepare(pact.asked.getFirst().sql())).isEmpty();
    }
  }

  @Test
  void aParameterOfTheCatalogueHasTheTypeOfItsUse() throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      assertThat(client.prepare("SELECT typname FROM pg_type WHERE oid = $1"))
          .containsAnyOf(Oid.OID, Oid.INT4, Oid.INT8);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT typname FROM pg_type WHERE oid = ANY($1) AND typisdefined = $2 | int4[] bool | {869};t | inet
          SELECT typname FROM pg_type WHERE oid IN ($1, $2) ORDER BY 1 LIMIT $3 | int4 int4 int8 | 869;650;1 | cidr
          SELECT typname FROM pg_type WHERE ($1 IS NULL OR oid = $1) AND typname LIKE $2 | int4 text | 869;i% | inet
          SELECT typname FROM pg_type WHERE oid = CAST($1 AS bigint) | int8 | 869 | inet
          SELECT attname FROM pg_attribute WHERE attrelid = $1::regclass AND attnum = $2::int | text int4 | sites;3 | region
          SELECT $1 AS given, $2, typname FROM pg_type WHERE typname = ANY($3) | text text text[] | a;b;{inet} | inet
          SELECT $1::regtype | text | inet | 869
          SELECT pg_catalog.format_type($1, $2) | oid int4 | 869;-1 | inet
          SELECT current_setting($1, $2) IS NULL, current_setting($3) | text bool text | app.none;t;TimeZone | UTC
          SELECT set_config($1, $2, $3) | text text bool | muster.min_coverage;0.25;f | 0.25
          """)
  void aStatementOnTheCatalogueRunsAsItWasDescribed(
      String sql, String types, String values, String row) throws IOException {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      assertThat(client.prepare(sql))
          .containsExactlyElementsOf(
              Stream.of(types.split(" ", -1)).map(name -> ValueType.named(name).oid()).toList());
      assertThat(client.execute(values.split(";", -1))).contains(row, "SELECT 1");
    }
  }

  /** Without the ID, $2 seems to be an integer, to which a driver would cut its value. */
  @Test
  void aParameterThatWasDescribedWronglyIsDescribedAgain() throws IOException {
    String sql = "SELECT 1 FROM muster_answer($1) WHERE coalesce(mean, 0) > $2";
    try (RawClient client = new RawClient(server.port(), "secret")) {
      assertThat(client.prepare(sql)).containsExactly(Oid.TEXT, Oid.INT4);
      assertThat(client.execute(READABLE_ID, "2")).contains("RevalidateCachedQuery");
      assertThat(pact.asked).isEmpty();

      assertThat(client.prepare(sql)).containsExactly(Oid.TEXT, Oid.FLOAT8);
      client.execute(READABLE_ID, "2.25");
    }
    assertThat(pact.asked).map(Question::sql).singleElement().asString().contains("'2.25'");
  }

  @ParameterizedTest
  @CsvSource({
    "'muster_answer(?) WHERE count', " + READABLE_ID + ", bigint",
    "'muster_answer(?) WHERE mean', " + READABLE_ID + ", double precision",
    "'muster_answer(?) WHERE rule', " + READABLE_ID + ", text",
    "flows WHERE ts > now() - INTERVAL ? AND bytes, 1 hour, bigint",
    "firewall WHERE ts > now() - INTERVAL ? AND rule, 1 hour, text"
  })
  void aLongArrayIsTypedWithTheValuesOfTheOtherParameters(String rest, String value, String type)
      throws IOException {
    List<String> numbers = IntStream.range(0, 1_500).mapToObj("%04d"::formatted).toList();
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send('P', "\0SELECT 1 FROM " + rest.replace("?", "$1") + " = ANY ($2)\0\0\0");
      assertThat(client.execute(value, "{" + String.join(",", numbers) + "}")).contains("SELECT 3");
    }
    assertThat(pact.asked.getFirst().lists()).hasSize(1);
    AttachedList list = pact.asked.getFirst().lists().getFirst();
    assertThat(list.columnTypes()).map(Object::toString).containsExactly(type);
    assertThat(list)
        .isEqualTo(
            AttachedList.of(
                list.reference().getName(),
                List.of(new AttachedList.Column(list.columnNames().getFirst(), type)),
                numbers.stream().map(Collections::<@Nullable String>singletonList).toList()));
  }

  private static String describeAndReadAnAnswer(RawClient client) throws IOException {
    client.prepare("SELECT * FROM muster_answer($1) WHERE yes");
    return client.execute(READABLE_ID);
  }

  @ParameterizedTest
  @CsvSource({
    "COMMIT, ROLLBACK, CLOSE CURSOR",
    "ROLLBACK, COMMIT, 34000",
    "COMMIT, DISCARD ALL, 34000"
  })
  void aHeldCursorEndsWithItsRollbackOrItsSession(String end, String later, String outcome)
      throws IOException {
    assertThat(
            psql("").run("BEGIN", "DECLARE c CURSOR WITH HOLD FOR SELECT 1", end, later, "CLOSE c"))
        .contains(outcome);
  }

  @Test
  void closingACursorThatFailedGivesNoSecondError() throws IOException {
    assertThat(
            psql("")
                .run(
                    "BEGIN",
                    "DECLARE c CURSOR FOR SELECT * FROM muster_answer('x')",
                    "CLOSE c",
                    "COMMIT",
                    "CLOSE c"))
        .containsSubsequence("not an answer's ID", "CLOSE CURSOR", "COMMIT", "ERROR:  34000")
        .containsOnlyOnce("34000");
  }

  /** The driver describes a statement once, and reads all its later results by that. */
  @Test
  void eachStoredAnswerIsReadWithItsOwnColumns() throws SQLException {
    try (var connection = connect("secret", "prepareThreshold=1");
        PreparedStatement fetch = connection.prepareStatement("SELECT * FROM muster_answer(?)")) {
      for (String id :
          List.of("answer-1", "answer-1", "answer-of-text", "answer-of-text", "answer-1")) {
        fetch.setString(1, id);
        ResultSet rows = fetch.executeQuery();
        rows.next();
        Object count = 9007199254740993L;
        assertThat(rows.getObject("count"))
            .isEqualTo(id.equals("answer-1") ? count : count.toString());
      }
    }
  }

  /** This client writes Latin-1. */
  @ParameterizedTest
  @ValueSource(strings = {"query", "statement", "text parameter", "binary parameter"})
  void textThatIsNotUtf8IsRefused(String place) throws IOException {
    String sql =
        "SELECT 1 FROM firewall WHERE rule = " + (place.endsWith("parameter") ? "$1" : "'Büro'");
    try (RawClient client = new RawClient(server.port(), "secret")) {
      if (place.equals("query")) {
        client.send('Q', sql + "\0");
      } else {
        client.send('P', "\0%s\0\0\1\0\0\0\31".formatted(sql));
        client.send(
            'B', "\0\0\0\1\0%c\0\1\0\0\0\4Büro\0\0".formatted(place.startsWith("binary") ? 1 : 0));
        client.send('E', "\0".repeat(5));
        client.send('S', "");
      }
      assertThat(client.readUntil('Z')).contains("22021");
    }
    assertThat(pact.asked).isEmpty();
  }

  @Test
  void clientsListTablesAndColumnsWithoutAskingThePact() throws Exception {
    assertThat(
            psql("")
                .run(
                    "\\dt",
                    "\\d flows",
                    "\\dt+",
                    "\\d+ sites",
                    "\\df",
                    "\\dn",
                    "\\l",
                    "SHOW TABLES",
                    "DESCRIBE sites",
                    "SELECT 1",
                    "SELECT version(), current_user"))
        .doesNotContain("ERROR")
        .contains(
            "public|blocklist|table",
            "src_ip|inet||not null|",
            "src_port|integer|||",
            "region|text|NO",
            "(Muster)|ada");
    try (var connection = connect("secret", "")) {
      DatabaseMetaData catalogue = connection.getMetaData();
      assertThat(
              column(
                  catalogue.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME"))
          .containsExactly("blocklist", "firewall", "flows", "sites");
      assertThat(column(catalogue.getColumns(null, null, "blocklist", "%"), "TYPE_NAME"))
          .containsExactly("text", "cidr", "text", "timestamptz");
      assertThat(column(catalogue.getSchemas(), "TABLE_SCHEM")).contains("public");
      assertThat(column(catalogue.getPrimaryKeys(null, "public", "flows"), "COLUMN_NAME"))
          .isEmpty();
      assertThat(connection.isValid(5)).isTrue();
      assertThat(connection.getSchema()).isEqualTo("public");
      assertThat(connection.getTransactionIsolation()).isPositive();
      assertThat(pact.asked).isEmpty();

      ResultSet rows = connection.createStatement().executeQuery("SELECT * FROM flows");
      rows.next();
      assertThat(rows.getMetaData().getColumnTypeName(10)).isEqualTo("cidr");
      assertThat(rows.getObject("net")).hasToString("203.0.113.0/24");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM pg_class, read_text('/etc/passwd')",
        "SELECT * FROM pg_class, '/etc/passwd.csv'",
        "SELECT repeat('x', 2000000000) FROM pg_class",
        "COPY pg_class TO '/tmp/muster-catalogue'",
        "SELECT 1 FROM pg_class) LIMIT 1 UNION (SELECT getenv('HOME')"
      })
  void theCatalogueReachesNothingElse(String sql) throws IOException {
    assertThat(psql("").run(sql)).startsWith("ERROR:  0A000");
  }

  @Test
  void theCatalogueMatchesLikeInLinearTime() throws SQLException {
    String sql =
        """
        SELECT (t LIKE p ESCAPE '!')::text || (t ILIKE p || '_b')::text AS found
        FROM (SELECT '%s' AS t, '%s' AS p, version()) given
        """
            .formatted("a".repeat(200_000), "%a".repeat(100_000));
    try (var connection = connect("secret", "");
        Statement statement = connection.createStatement()) {
      ResultSet rows = statement.executeQuery(sql);
      assertThat(column(rows, "found")).containsExactly("truefalse");
    }
  }

  /** DuckDB would fill the memory while it parses the first, and while it computes the second. */
  @Test
  void aRuinousCatalogueQueryHarmsNoOther() throws IOException {
    String nested =
        "CASE ".repeat(20) + "oid" + " WHEN 1 THEN 2 WHEN 2 THEN 3 WHEN 3 THEN 4 END".repeat(20);
    String doubled =
        "WITH RECURSIVE r(x) AS (SELECT version() UNION ALL SELECT x || x FROM r) SELECT max(x) FROM r";
    assertThat(psql("").run("SELECT " + nested + " FROM pg_class")).startsWith("ERROR:  0A000");
    assertThat(psql("").run(doubled)).startsWith("ERROR:  0A000");
    assertThat(psql("").run("SHOW TABLES")).contains("flows");
  }

  @Test
  void jdbcLooksUpATypeByItsName() throws SQLException {
    try (var connection = connect("secret", "")) {
      TypeInfo types = connection.unwrap(BaseConnection.class).getTypeInfo();
      assertThat(types.getPGType("inet")).isEqualTo(869);
      assertThat(types.getPGType("pg_catalog.cidr")).isEqualTo(650);
    }
  }

  @Test
  void aSeriesInASelectListGivesRows() throws SQLException {
    String steps = "SELECT oid, generate_series(1, 2) AS n FROM pg_type WHERE typname = 'inet'";
    String keys =
        "SELECT k.conkey[k.n] AS n FROM (SELECT conkey, generate_series(1, array_upper(conkey, 1)) AS n FROM pg_constraint) k";
    try (var connection = connect("secret", "");
        Statement statement = connection.createStatement()) {
      assertThat(column(statement.executeQuery(steps), "n")).containsExactly("1", "2");
      assertThat(column(statement.executeQuery(keys), "n")).isEmpty();
    }
  }

  @Test
  void theCatalogueNamesItsCharacterSet() throws IOException {
    assertThat(psql("").run("SELECT character_set_name FROM information_schema.character_sets"))
        .contains("UTF8");
  }

  @Test
  void typesAreListedThroughTheirReceivingFunctions() throws IOException {
    assertThat(psql("").run("SELECT typname FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive"))
        .contains("inet");
  }

  /** They have the forms that drivers, BI tools and administrators' tools send. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT typinput = 'array_in'::regproc AND typinput = 'pg_catalog.array_in'::regproc FROM pg_type WHERE oid = 1007; t
          SELECT count(set_config('bytea_output', 'hex', false)) FROM pg_show_all_settings() WHERE name = 'bytea_output'; 0
          SELECT count(encrypted) FROM pg_stat_gssapi WHERE pid = pg_backend_pid(); 0
          SELECT usesuper OR pg_is_wal_replay_paused() FROM pg_user WHERE usename = current_role; f
          SELECT rolcanlogin FROM pg_roles WHERE rolname = current_user; t
          SELECT n.xmin + n.tableoid FROM pg_namespace n WHERE nspname = 'public'; 0
          SELECT format('%I.%s', table_schema, table_name) FROM information_schema.tables WHERE table_name ~* 'FLOW'; public.flows
          SELECT relname FROM pg_class WHERE relname SIMILAR TO 'fl%' AND relname NOT SIMILAR TO 'fl' AND relname !~* 'X'; flows
          SELECT numeric_precision FROM information_schema.columns WHERE table_name = 'flows' AND column_name = 'bytes'; 64
          SELECT has_column_privilege('flows', 'ts', 'select') AND NOT has_function_privilege(1, 'execute'); t
          SHOW lc_collate; C
          """)
  void toolsLearnWhatTheyAskOfTheCatalogue(String sql, String value) throws SQLException {
    try (var connection = connect("secret", "");
        ResultSet rows = connection.createStatement().executeQuery(sql)) {
      assertThat(column(rows, rows.getMetaData().getColumnLabel(1))).containsExactly(value);
    }
  }

  @Test
  void aTableMayBeNamedWithItsDatabase() throws SQLException {
    try (var connection = connect("secret", "")) {
      connection.createStatement().execute("SELECT 1 FROM \"muster\".\"public\".\"flows\" f");
    }
    assertThat(pact.asked.getFirst().sql()).doesNotContain("muster", "public");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT system.main.current_setting(lower('secret_directory')) FROM pg_class",
        "SELECT \"SYSTEM\".format('{}', 1) FROM pg_class",
        "SELECT current_setting(lower('secret_directory'))",
        "SELECT relname FROM pg_class WHERE 'flows' SIMILAR TO relname || '%'",
        "SELECT set_config(name, '0', false) FROM pg_settings"
      })
  void theCatalogueRefusesWhatWouldGiveDuckDbsMeaning(String sql) throws IOException {
    assertThat(psql("").run(sql)).startsWith("ERROR:  0A000");
  }

  @Test
  void everyKindOfJdbcMetadataIsAnswered() throws SQLException {
    try (var connection = connect("secret", "")) {
      DatabaseMetaData catalogue = connection.getMetaData();
      assertThat(catalogue.getSQLKeywords().split(",", -1))
          .contains("ilike")
          .doesNotContain("select");
      assertThat(column(catalogue.getCatalogs(), "TABLE_CAT")).containsExactly("muster");
      assertThat(column(catalogue.getTypeInfo(), "TYPE_NAME")).contains("inet", "int8");
      assertThat(column(catalogue.getTablePrivileges(null, "public", "flows"), "PRIVILEGE"))
          .contains("SELECT");
      for (ResultSet none :
          List.of(
              catalogue.getIndexInfo(null, "public", "flows", false, true),
              catalogue.getImportedKeys(null, "public", "flows"),
              catalogue.getExportedKeys(null, "public", "flows"),
              catalogue.getBestRowIdentifier(null, "public", "flows", 0, true),
              catalogue.getFunctions(null, "public", "%"),
              catalogue.getProcedures(null, "public", "%"),
              catalogue.getProcedureColumns(null, "public", "%", "%"),
              catalogue.getUDTs(null, "public", "%", null))) {
        assertThat(none.next()).isFalse();
      }
    }
  }

  /** These have the forms with which DBeaver and its like fill their trees. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT reset_val FROM pg_settings WHERE name = 'search_path' => public
          SELECT count(*), min(enumlabel) FROM pg_catalog.pg_enum => 0|
          SELECT count(*) FROM pg_index i JOIN pg_class c ON c.oid = i.indrelid => 0
          SELECT max(attname) FROM pg_attribute WHERE attrelid = 'public.sites'::pg_catalog.regclass => site
          SELECT a.atttypid::regtype, CAST(attrelid AS regclass) FROM pg_attribute a WHERE attname = 'network' => cidr|blocklist
          SELECT to_regtype('hstore'), to_regtype('integer'), 'int8'::regtype::text => |23|bigint
          SELECT array_agg(relname ORDER BY relname) FROM pg_class WHERE relname = ANY ('{flows,sites}') => {flows,sites}
          SELECT c.reltype, pg_get_partkeydef(c.oid), pg_get_expr(c.relpartbound, c.oid), d.description FROM pg_class c LEFT JOIN pg_description d ON d.objoid = c.oid AND d.classoid = 'pg_class'::regclass WHERE relname = 'flows' => 0|||
          SELECT pg_get_expr(f.adbin, f.adrelid, true), d.objid, a.attnum FROM pg_attribute a LEFT JOIN pg_attrdef f ON f.adrelid = a.attrelid LEFT JOIN pg_depend d ON d.refobjid = a.attrelid WHERE attname = 'region' => ||3
          SELECT r.rolname, d.description FROM pg_roles r LEFT JOIN pg_shdescription d ON d.objoid = r.oid ORDER BY r.oid LIMIT 1 => muster|
          SELECT count(*) FROM pg_type WHERE oid = ANY ('{16,20,23}') AND oid <> ALL ('{20}') AND NOT oid = ANY ('{}') => 2
          SELECT a.typname, p.proname FROM pg_type AS a JOIN pg_proc p ON p.oid = a.typreceive LEFT JOIN pg_type e ON e.oid = a.typelem WHERE e.typname = 'inet' => _inet|array_recv
          SELECT typreceive, typsend FROM pg_catalog.pg_type WHERE (typreceive != 0 OR typsend != 0) AND typreceive::TEXT != 'array_recv' AND oid = 23 => int4recv|int4send
          SELECT t.typinput = 'pg_catalog.array_in'::regproc, typinput::text, typmodin, typmodin::oid FROM pg_type t WHERE oid = 1007 => t|array_in|-|0
          SELECT oid::regproc FROM pg_proc WHERE oid IN (SELECT typoutput::oid FROM pg_type WHERE oid = 869) => inet_out
          SELECT current_setting(name), current_setting('jit'), current_setting('app.none', true) FROM pg_settings WHERE name = 'server_version_num' => 150000|off|
          """)
  void theCatalogueHasPostgresqlsShape(String sql, String row) throws IOException {
    assertThat(psql("target_session_attrs=primary").run(sql)).endsWith("\n" + row + "\n(1 row)\n");
  }

  @Test
  void setConfigSetsTheTermsOfTheNextQuestion() throws IOException {
    assertThat(
            psql("")
                .run(
                    "SELECT set_config('muster.min_coverage', '0.25', false)",
                    "SHOW muster.min_coverage"))
        .isEqualTo("set_config\n0.25\n(1 row)\nmuster.min_coverage\n0.25\n(1 row)\n");
  }

  @Test
  void copyWritesAnAnswerAsCsvOrTextWithItsCoverage() throws IOException {
    assertThat(psql("").run("\\copy (SELECT * FROM flows) TO STDOUT CSV HEADER"))
        .contains(
            "covers 2 of 3 sites",
            "yes,port,count,",
            "\nt,443,",
            ",\"\",1999-",
            "\n,,,10000,,,,,,\n");
    assertThat(psql("").run("COPY flows TO STDOUT (DELIMITER ':')"))
        .contains(":2001\\:db8\\:\\:1:", "\n\\N:\\N:\\N:10000:");
    assertThat(psql("").run("COPY flows FROM STDIN")).startsWith("ERROR:  0A000");
  }

  /** Arrow's ADBC driver reads every result in this way. */
  @Test
  void copyWritesPostgresqlsBinaryFormat() throws SQLException, IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (var connection = connect("secret", "")) {
      connection
          .unwrap(BaseConnection.class)
          .getCopyAPI()
          .copyOut(
              "COPY (SELECT oid, typdefault FROM pg_type WHERE oid = 16) TO STDOUT (FORMAT binary)",
              file);
    }
    assertThat(file.toByteArray())
        .asHexString()
        .isEqualTo(
            "5047434F50590AFF0D0A000000000000000000" + "00020000000400000010FFFFFFFF" + "FFFF");
  }

  @Test
  void theCatalogueListsJustTheOpenCursors() throws IOException {
    String listing = "SELECT name FROM pg_catalog.pg_cursors";
    assertThat(
            psql("").run("BEGIN", listing, "DECLARE mine CURSOR FOR SELECT * FROM flows", listing))
        .containsSubsequence("(0 rows)", "mine\n(1 row)")
        .doesNotContain("ERROR");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "'1'", "'on'", "'TRUE'"})
  void aLocalSetConfigEndsWithItsTransaction(String isLocal) throws IOException {
    assertThat(
            psql("")
                .run(
                    "BEGIN",
                    "SELECT set_config('muster.min_coverage', '0.25', " + isLocal + ")",
                    "COMMIT",
                    "SHOW muster.min_coverage"))
        .endsWith("0.9\n(1 row)\n");
  }

  @Test
  void aCursorStepsThroughOneAnswerAndEndsWithItsTransaction() throws IOException {
    assertThat(
            psql("")
                .run(
                    "BEGIN",
                    "DECLARE c CURSOR FOR SELECT * FROM flows",
                    "FETCH 2 FROM c",
                    "FETCH ALL c",
                    "FETCH c",
                    "MOVE BACKWARD 2 IN c",
                    "FETCH PRIOR FROM c",
                    "COMMIT",
                    "FETCH c"))
        .containsSubsequence(
            "covers 2 of 3",
            "t|443",
            "f|-1",
            "(2 rows)",
            "|10000|",
            "(1 row)",
            "(0 rows)",
            "MOVE 2",
            "t|443",
            "(1 row)",
            "ERROR:  34000");
    assertThat(pact.asked).hasSize(1);
  }

  @Test
  void rowsCanBeFetchedInStepsFromOneAnswer() throws SQLException {
    try (var connection = connect("secret", "");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(1);
      assertThat(column(statement.executeQuery("SELECT * FROM flows"), "count")).hasSize(3);
      connection.commit();
    }
    assertThat(pact.asked).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hangingUpCancelsTheQuestion(boolean saysGoodbye) throws Exception {
    try (RawClient client = new RawClient(server.port(), "secret")) {
      client.send('Q', "SELECT slow\0");
      pact.asked.take();
      if (saysGoodbye) {
        client.send('X', "");
      }
    }

    assertThat(pact.slow.handle((_, _) -> pact.slow.isCancelled()))
        .succeedsWithin(Duration.ofSeconds(10))
        .isEqualTo(true);
  }

  @Test
  void abandonedQueriesOfTheCatalogueHoldUpNobody() throws IOException {
    for (int count = 0; count < 20; count++) {
      try (RawClient client = new RawClient(server.port(), "secret")) {
        client.send('Q', "SELECT max(md5(relname || i)) FROM pg_class, range(10000000000) r(i)\0");
      }
    }

    assertThat(psql("").run("SELECT 1", "SELECT count(*) FROM pg_class")).doesNotContain("ERROR");
  }

  @Test
  void aCancelReachesThePactAndTheConnectionLivesOn() throws Exception {
    try (var connection = connect("secret", "");
        Statement statement = connection.createStatement();
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> asking =
          thread.submit(() -> assertState(() -> statement.execute("SELECT slow"), "57014"));
      pact.asked.take();
      // The question must be awaited, not merely asked, before there is anything to cancel.
      while (pact.slow.getNumberOfDependents() == 0) {
        Thread.onSpinWait();
      }
      statement.cancel();
      asking.get();
      assertThat(pact.slow).isCancelled();
      assertThat(statement.execute("SELECT * FROM flows")).isTrue();
    }
  }

  @Test
  void onlyALiveTokenWithTheRightToAskGetsIn() throws SQLException {
    assertState(() -> connect("guess", ""), "28P01");
    assertState(() -> connect("feeder", ""), "28000");
    try (var connection = connect("secret", "")) {
      callers.remove("secret");
      assertState(() -> connection.createStatement().execute("SELECT * FROM flows"), "28P01");
    }
    assertThat(pact.asked).isEmpty();
  }

  @Test
  void anOversizedMessageEndsOnlyItsOwnConnection() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      new DataOutputStream(socket.getOutputStream()).writeInt(Integer.MAX_VALUE);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("08P01");
    }
    assertThat(psql("").run("SELECT * FROM flows")).contains("(3 rows)");
  }

  @Test
  void unreadResultsTakeNoMoreThanTheirBudget() throws Exception {
    try (var holder = connect("secret", "");
        var other = connect("secret", "");
        Statement cursor = holder.createStatement()) {
      holder.setAutoCommit(false);
      cursor.setFetchSize(1);
      ResultSet rows = cursor.executeQuery("SELECT large");

      assertState(() -> other.createStatement().execute("SELECT large"), "53000");
      assertThat(other.createStatement().execute("SELECT * FROM flows")).isTrue();
      assertThat(column(rows, "rule")).hasSize(3);
      holder.commit();
      assertThat(holder.isValid(60)).isTrue();
      assertThat(other.createStatement().execute("SELECT large")).isTrue();
    }
  }

  @Test
  void theCursorsOfOneConnectionTakeNoMoreThanTheBudgetEither() throws Exception {
    try (var holder = connect("secret", "");
        Statement first = holder.createStatement();
        Statement second = holder.createStatement()) {
      holder.setAutoCommit(false);
      first.setFetchSize(1);
      second.setFetchSize(1);
      ResultSet rows = first.executeQuery("SELECT large");

      assertState(() -> second.execute("SELECT large"), "53000");
      assertThat(column(rows, "rule")).hasSize(3);
    }
  }

  @Test
  void strangersCannotTakeEveryConnection() throws Exception {
    try (var early = connect("secret", "");
        Closer strangers = Closer.create()) {
      for (int count = 0; count < 300; count++) {
        strangers.register(new Socket(InetAddress.getLoopbackAddress(), server.port()));
      }
      assertThat(psql("").run("SELECT * FROM flows")).contains("(3 rows)");
      assertThat(early.isValid(60)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rsa:2048", "ec -pkeyopt ec_paramgen_curve:P-256", "ed25519"})
  void withACertificateNoTokenIsTakenInTheClear(String kind, @TempDir Path folder)
      throws Exception {
    Path certificate = folder.resolve("certificate.pem");
    Path key = folder.resolve("key.pem");
    String openssl =
        "openssl req -x509 -newkey %s -nodes -subj /CN=peer -addext subjectAltName=IP:127.0.0.1 -out %s -keyout %s"
            .formatted(kind, certificate, key);
    assertThat(new ProcessBuilder("sh", "-c", openssl).start().waitFor()).isZero();
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", 0);
    server.close();
    server =
        listen(
            ClientTls.forServer(
                    address, new SiteConfiguration.Api(address, "", certificate, key, null, null))
                .map(ClientTls::forPlainSockets));

    assertThat(psql("sslmode=verify-full&sslrootcert=" + certificate).run("SELECT * FROM flows"))
        .contains("(3 rows)");
    assertState(() -> connect("secret", "sslmode=disable"), "28000");
    connect("secret", "sslmode=require").close();

    // A cancel request. Like libpq, this fails if the connection ends without TLS's closing alert.
    String cancel =
        "printf '\\0\\0\\0\\20\\4\\322\\26\\56some key' | openssl s_client -quiet -starttls postgres -connect 127.0.0.1:";
    assertThat(new ProcessBuilder("sh", "-c", cancel + server.port()).start().waitFor()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"ed448, Ed448", "rsa-pss, RSASSA-PSS"})
  void aCertificateWithAnotherKindOfKeyIsRejectedByName(
      String kind, String name, @TempDir Path folder) throws Exception {
    Path both = folder.resolve("both.pem");
    String openssl =
        "openssl req -x509 -newkey %s -nodes -subj /CN=peer -keyout - > %s".formatted(kind, both);
    assertThat(new ProcessBuilder("sh", "-c", openssl).start().waitFor()).isZero();
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", 0);
    var api = new SiteConfiguration.Api(address, "", both, both, null, null);

    assertThatThrownBy(() -> ClientTls.forServer(address, api))
        .hasMessageContainingAll(name, "RSA, ECDSA or Ed25519")
        .hasMessageNotContaining("PKCS");
  }

  private PostgresServer listen(Optional<SSLContext> tls) throws IOException {
    return PostgresServer.listen(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        new PostgresServer.Services(
            pact,
            site.engine(0)::computeAlone,
            _ -> new CompletableFuture<>(),
            token -> Optional.ofNullable(callers.get(token)),
            tls.map(context -> () -> context),
            memory));
  }

  private Connection connect(String token, String options) throws SQLException {
    return DriverManager.getConnection("jdbc:" + url(options), "anyone", token);
  }

  private Psql psql(String options) {
    return new Psql(url(options), "secret");
  }

  private String url(String options) {
    return "postgresql://127.0.0.1:" + server.port() + "/muster?" + options;
  }

  private static List<String> column(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }

  private static void assertState(ThrowingCallable call, String state) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(state));
  }
}
