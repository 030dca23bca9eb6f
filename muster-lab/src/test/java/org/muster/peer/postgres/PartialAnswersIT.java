package org.muster.peer.postgres;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.core.testing.ExpectedFailure;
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
  @ExpectedFailure(value = "empty-answer-hides-its-coverage", showing = "a row or an error")
  void anEmptyAnswerDoesNotHideTheCoverageThatWasAskedFor() throws SQLException {
    String sql = "SELECT src_ip, muster_missing() FROM flows WHERE proto = ";
    assertThat(lastColumn(FRESH, sql + 6)).containsExactly("site-0001,site-0002");

    assertThat(rowsOrState(FRESH, sql + 17)).as("a row or an error").isNotEmpty();
  }

  @Test
  @ExpectedFailure(value = "earlier-answer-shows-full-coverage", showing = "the missing sites")
  void aQuestionOverAnEarlierAnswerNamesTheSitesThatItLacked() throws SQLException {
    String sql = "SELECT *, muster_missing() FROM muster_answer('%s')".formatted(partialAnswer());

    assertThat(lastColumn("SET muster.min_coverage = 0.3", sql))
        .as("the missing sites")
        .containsExactly("site-0001,site-0002");
  }

  @Test
  @ExpectedFailure(value = "bare-answer-ignores-the-minimum", showing = "the bare form")
  void anEarlierAnswerBelowTheMinimumIsRefusedInEitherForm() throws SQLException {
    String all = "SET muster.min_coverage = 1";
    String from = " FROM muster_answer('%s')".formatted(partialAnswer());
    assertThat(rowsOrState(all, "SELECT n" + from)).containsExactly("MU001");

    assertThat(rowsOrState(all, "SELECT *" + from)).as("the bare form").containsExactly("MU001");
  }

  @Test
  @ExpectedFailure(value = "earlier-intervals-compare-as-text", showing = "spans over five minutes")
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
