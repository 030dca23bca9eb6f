package org.muster.peer.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.muster.lab.testpact.Launcher.muster;

import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

class TokenLimitsIT {
  private static final String PANEL = "SELECT src_ip, dst_ip FROM flows ORDER BY 1 LIMIT 500";

  @RegisterExtension
  static final RunningPact pact = new RunningPact(PactDesign.of(3).withDefaultPolicy(true));

  @Test
  void aDashboardLeavesTheRestOfTheBudgetToAnalysts() throws Exception {
    PactSite home = pact.site(0);
    String flows =
        IntStream.range(0, 600)
            .mapToObj(
                n ->
                    "%s,198.18.%d.%d,203.0.113.9,6,1,60".formatted(Instant.now(), n / 200, n % 200))
            .collect(joining("\n", "ts,src_ip,dst_ip,proto,packets,bytes\n", "\n"));
    pact.site(1).client().ingest("flows", BodyPublishers.ofString(flows), "flows");
    String token = add("grafana", "--share=25%");
    int answered = 0;
    try (Connection connection = RunningPact.connect(home, token);
        Statement statement = connection.createStatement()) {
      for (int refresh = 0; refresh < 60; refresh++) {
        answered += catchThrowable(() -> statement.execute(PANEL)) == null ? 1 : 0;
      }
    }

    Answer analysts = home.client().ask(Question.of(PANEL));
    assertThat(analysts.rows()).hasSize(500);
    assertThat(analysts.manifest().missing()).isEmpty();
    assertThat(answered).isBetween(2, 8);
    MusterClient dashboard = new MusterClient(home.url(), token);
    assertThatThrownBy(() -> dashboard.ask(Question.of(PANEL))).hasMessageContaining("its share");
    assertThat(dashboard.ask(Question.of(PANEL).addressedTo(new Addressees.Local())).rows())
        .isEmpty();
  }

  @Test
  void whoeverSavedAQuestionCannotChangeAnothersWatchOfIt() throws Exception {
    PactSite home = pact.site(0);
    MusterClient author = new MusterClient(home.url(), add("author", "--share=1%"));
    String watch = "/v1/standing-questions/hers";
    BodyPublisher daily = BodyPublishers.ofString("{\"every_ms\": 86400000}");
    author.save("hers", "", Question.of("SELECT 1"));
    home.client().call("PUT", watch, daily);

    for (ThrowingCallable change :
        List.<ThrowingCallable>of(
            () -> author.save("hers", "", Question.of("SELECT 2")),
            () -> author.call("PUT", watch, daily),
            () -> author.call("DELETE", "/v1/saved-questions/hers", BodyPublishers.noBody()))) {
      assertThatThrownBy(change).hasMessageContaining("Only operator");
    }
    home.client().call("DELETE", watch, BodyPublishers.noBody());
    author.save("hers", "", Question.of("SELECT 2"));
  }

  @Test
  void anExpiryEndsOpenSessionsAndPausesStandingQuestions() throws Exception {
    PactSite home = pact.site(0);
    String token = add("visitor", "--expires-in=15s");
    MusterClient visitor = new MusterClient(home.url(), token);
    visitor.save("mine", "", Question.of("SELECT 1"));
    visitor.call(
        "PUT", "/v1/standing-questions/mine", BodyPublishers.ofString("{\"every_ms\": 1000}"));
    try (Connection connection = RunningPact.connect(home, token);
        Statement statement = connection.createStatement()) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> home.client().get("/v1/standing-questions/mine").path("state").asText(),
              "paused"::equals);

      assertThatThrownBy(() -> statement.execute("SELECT 1")).hasMessageContaining("token");
    }
    assertThatThrownBy(() -> visitor.get("/v1/status")).hasMessageContaining("expired");
    assertThat(muster("token", "list", "--config", RunningPact.configurationOf(home)).out())
        .contains("(expired)");
  }

  private static String add(String name, String limit) throws Exception {
    Object configuration = RunningPact.configurationOf(pact.site(0));
    return muster("token", "add", "--config", configuration, name, "--rights=ask,local", limit)
        .out()
        .strip();
  }
}
