package org.muster.peer.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.lab.testpact.Launcher.muster;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;

/**
 * An empty answer under the default policy says why it may not mean "no". Only the last site has
 * logs.
 */
class WarningsIT {
  private static final int SOURCES = 30_000;
  private static final String COUNT = "SELECT count(*) FROM ";
  private static final String FLOOD =
      "SELECT DISTINCT site, src_ip FROM flows WHERE src_port = 11211";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(2).withDefaultPolicy(true)).owning("10.0.0.0/8");

  @BeforeAll
  static void flood() throws IOException {
    Instant now = Instant.now();
    String flows =
        IntStream.range(0, SOURCES)
            .mapToObj(
                source ->
                    "%s,198.18.%d.%d,10.0.0.1,11211,17,1,1400"
                        .formatted(now.minusMillis(80L * source), source / 256, source % 256))
            .collect(joining("\n", "ts,src_ip,dst_ip,src_port,proto,packets,bytes\n", "\n"));
    pact.site(1).client().ingest("flows", BodyPublishers.ofString(flows), "flood");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      true                                                             | withheld       | lack those of site-0001
      direction = 'in'                                                 | never_matches  | external, inbound
      coalesce(direction, 'inbound') = 'incoming'                      | never_matches  | external, inbound
      ts BETWEEN now() - INTERVAL '90 days' AND now() - INTERVAL '30 days' | partial_window | those of 2 none
      proto = 6 AND ts > now() - INTERVAL '1 day'                      | partial_window | those of 1 a part
      proto = 6 AND ts > now() - INTERVAL '30 minutes'                 | partial_window | logs of 1 of 2
      proto = 6 AND ts > now() - INTERVAL '1 month'                    | partial_window | no plain bound
      ts::date = '2001-01-01'                                          | partial_window | no plain bound
      proto = 6 AND ts > (SELECT now() - INTERVAL '30 days')           | partial_window | those of 1 a part
      ts > now() - INTERVAL '30 days' AND dst_port IN (SELECT dst_port FROM firewall) AND proto = 6 | partial_window | those of 1 a part
      dst_ip <<= '10.0.0.0/8'                                          | masked         | private address
      """)
  void anEmptyAnswerHasJustTheWarningThatExplainsIt(String test, String code, String words)
      throws IOException {
    Answer answer =
        pact.site(0).client().ask(Question.of(FLOOD + " AND " + test).withMinCoverage(0.5));
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.warnings()).extracting(Answer.Warning::code).containsExactly(code);
    assertThat(answer.warnings().getFirst().message()).contains(words);
  }

  @Test
  void aQuestionAboutAnEmptyLogWarnsOfItsWindow() throws IOException {
    String sql = "SELECT count(*) FROM firewall WHERE ts > now() - INTERVAL '30 minutes'";
    assertThat(pact.site(0).client().ask(Question.of(sql)).warnings())
        .anyMatch(warning -> warning.message().contains("those of 2 none"));
  }

  @Test
  void anEverydayQuestionHasNone() throws IOException {
    assertThat(
            pact.site(0)
                .client()
                .ask(Question.of("SELECT site, dst_ip, count(*) FROM flows GROUP BY 1, 2"))
                .warnings())
        .isEmpty();
  }

  @Test
  void aQuestionsTermsHoldForEveryAnswerThatItIsBuiltOn() throws Exception {
    MusterClient client = pact.site(0).client();
    Answer half = client.ask(lenient(COUNT + "flows", List.of(), Optional.of(Duration.ofHours(1))));
    assertThat(half.manifest().missing()).hasSize(1);

    Answer earlier = half;
    for (int link = 0; link < 3; link++) {
      Question next = Question.of(COUNT + "muster_answer('" + earlier.id() + "')");
      for (Question strict :
          List.of(
              next,
              next.addressedTo(new Addressees.Local()),
              lenient(next.sql(), List.of("site-0000"), Optional.empty()))) {
        assertThatThrownBy(() -> client.ask(strict))
            .hasMessageContaining(half.id())
            .isInstanceOfSatisfying(
                PeerException.class,
                error ->
                    assertThat(error.refusal().orElseThrow().missing())
                        .containsExactly(new Answer.Missing("site-0000", "stale")));
      }
      Answer answer = client.ask(next.withMinCoverage(0.5));
      assertThat(answer.warnings())
          .extracting(Answer.Warning::code)
          .containsExactly("earlier_answer");
      assertThat(answer.warnings().getFirst().message()).contains("site-0000");
      earlier = answer;
    }
    Map<String, String> peer =
        Map.of("MUSTER_URL", pact.site(0).url().toString(), "MUSTER_TOKEN", pact.site(0).token());
    assertThat(muster(peer, "verify", "--min-coverage=1", earlier.id()).err()).contains(half.id());
    assertThat(muster(peer, "verify", "--min-coverage=0.5", earlier.id()).out())
        .contains("is sound", "without site-0000");
  }

  @Test
  void soDoTheyWhereNoSiteIsMissing() throws IOException {
    MusterClient client = pact.site(1).client();
    Addressees own = Addressees.Sites.named(List.of("site-0001"));
    Answer scoped = client.ask(Question.of(COUNT + "flows").addressedTo(own));
    Question requiring =
        lenient(
            COUNT + "muster_answer('" + scoped.id() + "')", List.of("site-0000"), Optional.empty());
    assertThatThrownBy(() -> client.ask(requiring.addressedTo(new Addressees.Local())))
        .hasMessageContainingAll(scoped.id(), "site-0000");

    Answer lagging = client.ask(Question.of(COUNT + "flows"));
    Answer wrapped =
        client.ask(Question.of(COUNT + "muster_answer('" + lagging.id() + "')").addressedTo(own));
    Question fresh =
        lenient(
            COUNT + "muster_answer('" + wrapped.id() + "')",
            List.of(),
            Optional.of(Duration.ofHours(1)));
    assertThatThrownBy(() -> client.ask(fresh.addressedTo(own)))
        .hasMessageContainingAll(lagging.id(), "stale");
  }

  @Test
  void anEarlierAnswerThatIsOutOfReachIsUnavailable() throws IOException {
    MusterClient client = pact.site(0).client();
    String id = client.ask(Question.of(COUNT + "flows")).id();
    String unknown = id.substring(0, id.length() - 1) + (id.endsWith("0") ? "1" : "0");
    Question question =
        Question.of(COUNT + "muster_answer('" + unknown + "')").withDeadline(Duration.ofSeconds(1));

    assertThatThrownBy(() -> client.ask(question))
        .isInstanceOfSatisfying(
            PeerException.class, error -> assertThat(error.code()).isEqualTo("unavailable"));
  }

  private static Question lenient(String sql, List<String> required, Optional<Duration> maxLag) {
    return new Question(sql, 0.5, Duration.ofSeconds(20), Optional.empty(), required, maxLag);
  }

  @Test
  void aDashboardSeesThatTheSiteItNamedIsMissing() throws SQLException {
    try (Connection connection = RunningPact.connect(pact.site(0), pact.site(0).token());
        Statement statement = connection.createStatement()) {
      statement.execute("SET muster.min_coverage = 0.5; SET muster.max_lag = '1h'");
      ResultSet rows =
          statement.executeQuery(
              "SELECT count(*), muster_warnings() FROM flows WHERE site = 'site-0000'");
      assertThat(rows.next()).isTrue();
      assertThat(rows.getString(2)).isEqualTo("named_site_missing");
    }
  }
}
