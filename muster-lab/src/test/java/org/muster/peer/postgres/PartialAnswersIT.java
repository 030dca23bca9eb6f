package org.muster.peer.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

/** Only the first of three sites has logs, so the others are stale for any bound on the lag. */
class PartialAnswersIT {
  private static final String FRESH = "SET muster.max_lag = '1h'; SET muster.min_coverage = 0.3";

  @RegisterExtension
  static final RunningPact pact = new RunningPact(PactDesign.of(3).withSitesPerProcess(3));

  @BeforeAll
  static void storeAFlow() throws IOException {
    String csv =
        "ts,duration_ms,src_ip,dst_ip,proto,packets,bytes\n%s,600000,192.0.2.1,203.0.113.7,6,1,60\n"
            .formatted(Instant.now().minusSeconds(600));
    pact.site(0).client().ingest("flows", BodyPublishers.ofString(csv), "first");
  }

  @Test
  void anEmptyAnswerDoesNotHideTheCoverageThatWasAskedFor() throws SQLException {
    String sql = "SELECT src_ip, muster_missing() FROM flows WHERE proto = ";
    assertThat(lastColumn(FRESH, sql + 6)).containsExactly("site-0001,site-0002");

    assertThat(rowsOrState(FRESH, sql + 17)).containsExactly("MU005");
    assertThat(rowsOrState(FRESH, sql + "6 LIMIT 0")).isEmpty();
    assertThat(rowsOrState("RESET ALL", sql + 17)).isEmpty();
  }

  @Test
  void aQuestionOverAnEarlierAnswerNamesTheSitesThatItLacked() throws SQLException {
    String sql = "SELECT *, muster_missing() FROM muster_answer('%s')".formatted(partialAnswer());

    assertThat(lastColumn("SET muster.min_coverage = 0.3", sql))
        .as("the missing sites")
        .containsExactly("site-0001,site-0002");
  }

  @Test
  void theCoverageAndTheMinimumHoldThroughAChainOfAnswers() throws SQLException {
    String lenient = "SET muster.min_coverage = 0.3";
    String over = "SELECT count(*) AS n, %s FROM flows, muster_answer('%s')";
    String second =
        lastColumn(lenient, over.formatted("muster_answer_id()", partialAnswer())).getFirst();

    assertThat(lastColumn(lenient, over.formatted("muster_coverage()", second)))
        .containsExactly(Double.toString(1.0 / 3));
    String bare = "SELECT * FROM muster_answer('" + second + "')";
    assertThat(rowsOrState("RESET ALL", bare)).containsExactly("1");
    for (String term :
        List.of("min_coverage = 0.9", "require_sites = 'site-0001'", "max_lag = '1s'")) {
      assertThat(rowsOrState("SET muster." + term, bare)).as(term).containsExactly("MU001");
    }
  }

  @Test
  void pythonsDriversAreToldWhatAnAnswerLacks() throws Exception {
    Launcher.Result run =
        Launcher.run(
            Map.of(),
            List.of(
                PostgresClientsIT.PYTHON,
                "muster-peer/src/test/resources/org/muster/peer/postgres/partial.py",
                "postgresql://any:%s@%s/muster"
                    .formatted(pact.site(0).token(), pact.site(0).sqlAddress())));
    assertThat(run.exit()).as(run.err()).isZero();
  }

  /** A stored answer must give what its question gives as a subquery. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
          n * INTERVAL '25 hours'                   | extract(hour FROM x) + extract(day FROM x)
          n * INTERVAL '25 hours'                   | rank() OVER (ORDER BY x) * n
          ts + n * INTERVAL '25 hours' - ts         | x::text
          nullif(n, 1) * INTERVAL '-1 day 1.5 s'    | x > INTERVAL '-30 hours'
          ts::timestamptz                           | x AT TIME ZONE 'Asia/Tokyo'
          to_timestamp(extract(epoch FROM ts))      | x::text
          ts                                        | x AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo'
          array_agg(nullif(n, 1))                   | x
          array_agg(n * 1.50)                       | x @> ARRAY[1.5]
          array_agg(n > 0)                          | x @> ARRAY[true]
          array_agg(n * 1e15::float8)               | x @> ARRAY[1e15::float8]
          array_agg(n * 1e-5::float8)               | x @> ARRAY[1e-5::float8]
          array_agg(n * 1.25e20::float8)            | x @> ARRAY[-1.25e20::float8]
          array_agg('a,%2C"' || n)                  | x[1]
          array_agg(src_ip + n)                     | x[1] << '192.0.2.0/31'
          array_agg(subnet(src_ip, 24))             | x
          array_agg(ts::date + n)                   | x[1] + 1
          array_agg(ts::timestamptz)                | x[1] AT TIME ZONE 'Asia/Tokyo'
          array_agg(n * INTERVAL '25 hours')        | x[1] > '1 day'
          array_agg(n) FILTER (WHERE n > 0)         | coalesce(x, '{}')
          """)
  void anEarlierAnswerKeepsItsTypes(String value, String use) throws SQLException {
    String first =
        "SELECT n, %s AS x %%s FROM flows, (VALUES (-1), (0), (1), (4)) v(n) GROUP BY n, ts, src_ip"
            .formatted(value.replace("%", "%%"));
    String id = lastColumn("RESET ALL", first.formatted(", muster_answer_id()")).getFirst();
    String second = "SELECT " + use + " FROM %s e ORDER BY n";

    assertThat(lastColumn("RESET ALL", second.formatted("muster_answer('" + id + "')")))
        .hasSize(4)
        .isEqualTo(lastColumn("RESET ALL", second.formatted("(" + first.formatted("") + ")")));
  }

  @Test
  void aTimeIsConvertedAsInItsQuestionOrNotAtAll() throws SQLException {
    String time = "SELECT ts::timestamptz AS t, muster_answer_id() FROM flows";
    String first = lastColumn("RESET ALL", time).getFirst();
    String beside = time + " WHERE ts IN (SELECT t FROM muster_answer('" + first + "'))";
    String copy = "SELECT t, muster_answer_id() FROM muster_answer('" + first + "')";
    String local = "SELECT t AT TIME ZONE 'Asia/Tokyo' FROM muster_answer('%s')";

    assertThat(lastColumn("RESET ALL", local.formatted(lastColumn("RESET ALL", beside).getFirst())))
        .isEqualTo(lastColumn("RESET ALL", local.formatted(first)));
    String unsure = lastColumn("RESET ALL", copy).getFirst();
    assertThatThrownBy(() -> lastColumn("RESET ALL", local.formatted(unsure)))
        .hasMessageContaining("say which way to convert");
  }

  /** It is shown with a day for each 24 hours, which is not how PostgreSQL would divide it. */
  @Test
  void anIntervalWhoseDaysWereNotKnownHasNoneInAnAnswerEither() {
    assertThatThrownBy(
            () ->
                lastColumn(
                    "SELECT INTERVAL '1 day 30 hours' * proto AS span FROM flows",
                    "SELECT extract(day FROM span) FROM muster_answer()"))
        .hasMessageContaining("justify_hours");
  }

  @Test
  void theLastAnswerCanBeBuiltOnThoughItsColumnsShareAName() throws SQLException {
    assertThat(
            lastColumn(
                "SELECT count(*), count(DISTINCT site) + 1 AS count FROM flows",
                "SELECT a + b FROM muster_answer() e(a, b)"))
        .containsExactly("3");
  }

  @Test
  void anEarlierAnswerBelowTheMinimumIsRefusedInEitherForm() throws SQLException {
    String all = "SET muster.min_coverage = 1";
    String from = " FROM muster_answer('%s')".formatted(partialAnswer());
    assertThat(rowsOrState(all, "SELECT n" + from)).containsExactly("MU001");

    assertThat(rowsOrState(all, "SELECT *" + from)).as("the bare form").containsExactly("MU001");
  }

  @Test
  void anEarlierAnswersIntervalsCompareByTheirLength() throws SQLException {
    String spans =
        "SELECT duration_ms * INTERVAL '1 millisecond' AS span, muster_answer_id() FROM flows";
    String count = "SELECT count(*) FROM %s WHERE span > '5 minutes'";
    String id = lastColumn(FRESH, spans).getFirst();
    assertThat(
            lastColumn(
                FRESH,
                count.formatted(
                    "(SELECT duration_ms * INTERVAL '1 millisecond' AS span FROM flows) f")))
        .containsExactly("1");

    assertThat(
            lastColumn(
                "SET muster.min_coverage = 0.3", count.formatted("muster_answer('" + id + "')")))
        .as("spans over five minutes")
        .containsExactly("1");
  }

  @Test
  void theMissingAreAskedWithTheSameNamedListOrNotAtAll() throws Exception {
    PactSite home = pact.site(0);
    putList("203.0.113.7\n");
    String sql =
        "SELECT count(*), muster_answer_id() FROM flows WHERE dst_ip IN (SELECT ip FROM intel)";
    String id = lastColumn(FRESH, sql).getFirst();
    putList("203.0.113.8\n");

    Launcher.Result rest =
        Launcher.muster(
            "query",
            "--url",
            home.url(),
            "--token",
            home.token(),
            "--format=json",
            "--missing-from",
            id);

    if (rest.exit() == 0) {
      assertThat(listsOf(rest.out()))
          .as("the lists that were read")
          .isEqualTo(listsOf(home.client().fetch(id).json()));
    } else {
      assertThat(rest.err()).contains("another list");
    }
  }

  private static void putList(String text) throws IOException {
    Path feeds = RunningPact.configurationOf(pact.site(0)).getParent();
    Path file = Files.writeString(Files.createTempFile(feeds, "intel", ".txt"), text);
    pact.site(0)
        .client()
        .call(
            "PUT",
            "/v1/named-lists/intel",
            BodyPublishers.ofString("{\"file\": \"%s\"}".formatted(file)));
  }

  private static JsonNode listsOf(String answer) throws IOException {
    return new ObjectMapper().readTree(answer).path("lists");
  }

  private static String partialAnswer() throws SQLException {
    return lastColumn(FRESH, "SELECT count(*) AS n, muster_answer_id() FROM flows").getFirst();
  }

  /** Returns the last column, or the code of an error that only Muster has. */
  private static List<String> rowsOrState(String settings, String sql) throws SQLException {
    try {
      return lastColumn(settings, sql);
    } catch (SQLException error) {
      assertThat(error.getSQLState()).startsWith("MU");
      return List.of(error.getSQLState());
    }
  }

  private static List<String> lastColumn(String settings, String sql) throws SQLException {
    try (Connection connection = RunningPact.connect(pact.site(0), pact.site(0).token());
        Statement statement = connection.createStatement()) {
      statement.execute(settings);
      try (ResultSet rows = statement.executeQuery(sql)) {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
          values.add(rows.getString(rows.getMetaData().getColumnCount()));
        }
        return values;
      }
    }
  }
}
