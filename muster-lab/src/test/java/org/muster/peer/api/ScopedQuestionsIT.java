package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

/**
 * Questions for some of six sites. The hospitals are site-0001 and site-0004, and the last three
 * sites share a process.
 */
class ScopedQuestionsIT {
  private static final String WHO = "SELECT site FROM sites ORDER BY 1";
  private static final Addressees.Sites HOSPITALS =
      new Addressees.Sites(List.of(), List.of("hospital"), List.of());

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(6).withSitesPerProcess(3).withDefaultPolicy(true));

  private final MusterClient client = pact.site(0).client();

  @Test
  void theOthersGetNeitherTheTextNorTheListAndTheAnswerVerifies() throws Exception {
    String body =
        """
        {"sql": "SELECT site FROM sites WHERE site IN (SELECT word FROM secret)", "sites": {"kinds": ["hospital"]},
         "tables": {"secret": {"columns": [{"name": "word", "type": "text"}], "rows": [["site-0004"]]}}}""";
    Answer answer = Answer.parse(post(body).toString());
    assertThat(answer.rows()).hasToString("[[\"site-0004\"]]");
    assertThat(answer.manifest().members()).isEqualTo(2);
    assertThat(answer.sites()).isEqualTo(HOSPITALS);
    String query = new ObjectMapper().readTree(answer.json()).path("query").asText();
    for (PactSite site : pact.sites()) {
      boolean isAsked = site.kind().equals("hospital");
      assertThat(LocalQuestionsIT.audited(site, query).isEmpty())
          .as(site.site())
          .isNotEqualTo(isAsked);
      assertThat(RunningPact.total(List.of(site), "lists_fetched")).isEqualTo(isAsked ? 1 : 0);
    }
    Launcher.Result verified = muster("verify", "--all-members", answer.id());
    assertThat(verified.out())
        .as(verified.err())
        .contains("is sound", "kinds hospital")
        .doesNotContain("does not name");
  }

  @Test
  void theMissingCanBeAskedLaterAsOfTheSameInstant() throws Exception {
    Answer lacking =
        client.ask(
            new Question(
                    WHO,
                    0,
                    Duration.ofSeconds(20),
                    Optional.empty(),
                    List.of(),
                    Optional.of(Duration.ZERO))
                .addressedTo(HOSPITALS));
    assertThat(lacking.rows()).isEmpty();
    Answer rest =
        Answer.parse(muster("query", "--format=json", "--missing-from=" + lacking.id()).out());
    assertThat(rest.rows()).hasToString("[[\"site-0001\"], [\"site-0004\"]]");
    assertThat(rest.asOf()).isEqualTo(lacking.asOf());
  }

  @Test
  void theMissingAreAskedWithTheSameListOrNotAtAll(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("iocs.txt"), "192.0.2.1\n");
    String table = "--table=iocs=" + file;
    String sql = "SELECT count(*) FROM flows WHERE src_ip IN (SELECT ip FROM iocs)";
    String lacking =
        Answer.parse(
                Launcher.muster(
                        "query",
                        "--url=" + pact.site(0).url(),
                        "--token=" + pact.site(0).token(),
                        "--format=json",
                        "--min-coverage=0",
                        "--max-lag=0s",
                        table,
                        sql)
                    .out())
            .id();
    assertThat(muster("query", table, "--missing-from=" + lacking).exit()).isZero();

    Files.writeString(file, "192.0.2.2\n");

    assertThat(muster("query", table, "--missing-from=" + lacking).err())
        .contains("read another list as iocs");
  }

  @Test
  void aSiteThatIsDownGivesARefusalAndNotAnEmptyAnswer() throws IOException {
    pact.site(4).process().pause();
    Question question =
        Question.of(WHO)
            .withDeadline(Duration.ofSeconds(1))
            .addressedTo(Addressees.Sites.named(List.of("site-0004")));
    assertThatThrownBy(() -> client.ask(question))
        .isInstanceOfSatisfying(
            PeerException.class,
            error ->
                assertThat(error.refusal().orElseThrow().missing())
                    .extracting(Answer.Missing::site)
                    .containsExactly("site-0004"));
  }

  @Test
  void theSqlPortAsksNoOtherSitesAfterARollback() throws SQLException {
    try (Connection connection = RunningPact.connect(pact.site(0), pact.site(0).token());
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      assertThatThrownBy(() -> statement.execute("SET muster.sites = ','"))
          .hasMessageContaining("lists nothing");
      statement.execute("SET muster.kinds = 'hospital, isp'; SET muster.regions = na");
      connection.rollback();
      assertThatThrownBy(() -> statement.executeQuery("SELECT * FROM sites"))
          .hasMessageContaining("muster.kinds, muster.regions, muster.sites");
      statement.execute(
          "RESET muster.sites; SET muster.kinds = 'hospital, isp'; SET muster.regions = na");
      ResultSet rows =
          statement.executeQuery("SELECT string_agg(site, ',' ORDER BY site) FROM sites");
      assertThat(rows.next()).isTrue();
      assertThat(rows.getString(1)).isEqualTo("site-0001");
      assertThat(statement.getWarnings().getMessage()).contains("1 of 1 sites", "regions na");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"names": ["site-0001", "site-004"]}                    | No member has the name
      {"kinds": ["hospitals"]}                                | No member has the kind
      {"kinds": ["hospital"], "regions": ["eu"]}              | No member matches
      {"names": []}                                           | at least one
      {"kind": ["hospital"]}                                  | any of names
      ["site-0001"]                                           | any of names
      {"kinds": ["isp"]}, "local": true                       | this site alone
      {"kinds": ["isp"]}, "require_sites": ["site-0001"]      | is required
      """)
  void aMistakeAsksNobody(String sites, String message) {
    assertThatThrownBy(() -> post("{\"sql\": \"SELECT 1\", \"sites\": " + sites + "}"))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            PeerException.class, error -> assertThat(error.code()).isEqualTo("invalid_query"));
  }

  @Test
  void anAnswerIsATableOnEveryPortButOnlyForTheSitesThatItWasFor() throws Exception {
    Question question =
        Question.of(
                "SELECT site, now() AS seen, avg(length(site)) / 7 AS mean, array_agg(region) AS regions, NULL::inet AS ip FROM sites GROUP BY 1")
            .addressedTo(HOSPITALS);
    String sql =
        "SELECT s.region FROM muster_answer('"
            + client.ask(question).id()
            + "') a JOIN sites s USING (site) WHERE a.ip IS NULL AND a.site <> ";
    assertThat(client.ask(question.withSql(sql + "'site-0001'")).rows()).hasToString("[[\"af\"]]");
    assertThatThrownBy(() -> client.ask(Question.of(sql + "''")))
        .hasMessageContaining("would show it to others");
    assertThatThrownBy(
            () -> client.ask(Question.of("SELECT 1 FROM muster_answer('" + "0".repeat(40) + "')")))
        .hasMessageContaining("No copy");
    try (Connection connection = RunningPact.connect(pact.site(0), pact.site(0).token());
        Statement settings = connection.createStatement();
        PreparedStatement statement = connection.prepareStatement(sql + "?")) {
      settings.execute("SET muster.kinds = hospital");
      statement.setString(1, "site-0004");
      assertThat(statement.getMetaData().getColumnName(1)).isEqualTo("region");
      ResultSet rows = statement.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat(rows.getString(1)).isEqualTo("na");
    }
  }

  @Test
  void aSavedQuestionKeepsItsSitesAndTakesValuesAsText() throws Exception {
    client.save(
        "echo",
        "",
        Question.of("SELECT $1 AS word, '$1' AS kept, count(*) + $2 AS n FROM sites")
            .addressedTo(HOSPITALS));
    Launcher.Result result =
        Launcher.muster(
            "saved",
            "ask",
            "--url",
            pact.site(0).url(),
            "--token",
            pact.site(0).token(),
            "--format=csv",
            "echo",
            "it's \\' $2 --",
            "40");
    assertThat(result.out()).as(result.err()).isEqualTo("word,kept,n\nit's \\' $2 --,$1,42\n");
  }

  @Test
  void anAskerThatAddressesItselfAndOneOtherOnlyChecksAndIsLogged() throws IOException {
    for (PactSite other : pact.sites().subList(1, 6)) {
      Answer answer =
          client.ask(
              Question.of(WHO)
                  .addressedTo(Addressees.Sites.named(List.of("site-0000", other.site()))));
      assertThat(answer.rows()).hasSize(2);
      JsonNode steps = new ObjectMapper().readTree(answer.json()).at("/manifest/steps");
      assertThat(steps).isNotEmpty();
      for (JsonNode step : steps) {
        assertThat(step.path("site").asText()).isEqualTo(other.site());
        assertThat(step.path("checks").findValuesAsText("site")).containsExactly("site-0000");
      }
      assertThat(other.client().get("/v1/audit").findValues("recipients").toString())
          .contains(other.site(), "site-0000");
    }
  }

  private JsonNode post(String body) throws IOException {
    return client.call("POST", "/v1/queries", BodyPublishers.ofString(body));
  }

  private static Launcher.Result muster(String command, String option, String argument)
      throws Exception {
    return Launcher.muster(
        command, "--url", pact.site(0).url(), "--token", pact.site(0).token(), option, argument);
  }
}
