package org.muster.peer.policy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.lab.testpact.TestPact;

/**
 * What questions take from other sites' budgets. The first site has no limits and no logs, and the
 * other two have the default policy. No two tests draw on one budget.
 */
class OthersBudgetsIT {
  private static final String STOPPED = "the token's last reply";

  @TempDir static Path folder;
  private static TestPact pact;

  @BeforeAll
  static void start() throws IOException {
    pact = TestPact.found(folder.resolve("pact"), PactDesign.of(3));
    for (PactSite site : pact.sites().subList(1, 3)) {
      Path file = RunningPact.configurationOf(site);
      Files.writeString(file, Files.readString(file).replace("unlimited = true", ""));
    }
    pact.start();
    store(pact.site(1), 800, "203.0.113.1");
    store(pact.site(2), 8_000, "203.0.113.2");
  }

  @AfterAll
  static void stop() throws IOException {
    pact.close();
  }

  @Test
  void aSiteWithoutLimitsGetsAShortAnswerFromTheOthers() throws IOException {
    String sql =
        "SELECT src_ip, count(DISTINCT dst_port) FROM flows WHERE ts >= now() - INTERVAL '15 minutes' GROUP BY 1 HAVING count(DISTINCT dst_port) > 50";

    Answer answer = pact.site(0).client().ask(Question.of(sql).withMinCoverage(0));

    assertThat(answer.manifest().missing()).isEmpty();
  }

  @Test
  void aTokenIsHeldToItsShareThoughItsOwnSiteIsNotAsked() throws Exception {
    String sql =
        "SELECT src_ip, dst_ip, count(*) FROM flows GROUP BY 1, 2 HAVING count(*) > 5 ORDER BY 3 DESC LIMIT 1000";
    List<String> others = List.of(pact.site(0).site(), pact.site(2).site());

    assertATenthRunsOut(pact.site(1), Question.of(sql).addressedTo(Addressees.Sites.named(others)));
  }

  @Test
  void aTokenIsHeldToItsShareThoughItsQuestionsAreRefused() throws Exception {
    String sql = "SELECT src_ip, count(*) FROM flows WHERE dst_ip = '203.0.113.1' GROUP BY 1";
    Question needingTheStaleSite =
        new Question(
            sql,
            1,
            Duration.ofSeconds(20),
            Optional.empty(),
            List.of(),
            Optional.of(Duration.ofHours(1)));

    assertATenthRunsOut(pact.site(2), needingTheStaleSite);
  }

  /** Each question takes 3.4% of the rows at the second site. */
  @Test
  void aTokenAtASiteWithoutLimitsIsHeldToItsShareInAFirstBurstAndAfterARestart() throws Exception {
    Question question =
        Question.of("SELECT src_ip, count(*) FROM flows WHERE dst_ip = '203.0.113.1' GROUP BY 1");
    MusterClient dashboard = withATenth(pact.site(0));
    Executor threads = Thread::startVirtualThread;

    List<CompletableFuture<String>> burst =
        Stream.generate(
                () -> CompletableFuture.supplyAsync(() -> replyTo(dashboard, question), threads))
            .limit(12)
            .toList();
    assertThat(
            burst.stream()
                .map(CompletableFuture::join)
                .filter(reply -> reply.contains("answered by")))
        .hasSizeLessThanOrEqualTo(3);
    for (int refresh = 0; refresh < 3; refresh++) {
      replyTo(dashboard, question);
    }
    assertThat(replyTo(dashboard, question)).contains("has used its share", pact.site(1).site());

    pact.site(0).process().stop();
    pact.start(List.of(pact.site(0)));
    assertThat(replyTo(dashboard, question)).contains("has used its share");
  }

  @Test
  @ExpectedFailure(value = "statistic-shows-single-flows", showing = "flows that are shown singly")
  void groupsOfOneFlowAreHeldToTheLimitForRecords() throws IOException {
    String sql = "SELECT dst_port, sum(bytes), count(*) FROM flows GROUP BY 1 LIMIT 10000";

    Answer answer = pact.site(0).client().ask(Question.of(sql).withMinCoverage(0));

    assertThat(answer.rows().stream().filter(row -> row.getLast().asInt() == 1).count())
        .as("flows that are shown singly")
        .isLessThanOrEqualTo(2 * Policy.STANDARD.allowance(Resource.DISCLOSED_ROWS).perQuery());
  }

  /** Eight such questions take over a quarter of the hour's rows at the site that has them. */
  private static void assertATenthRunsOut(PactSite home, Question question) throws Exception {
    MusterClient dashboard = withATenth(home);
    String reply = "";
    for (int refresh = 0; refresh < 8; refresh++) {
      reply = replyTo(dashboard, question);
    }
    assertThat(reply).as(STOPPED).contains("has used its share");
  }

  private static MusterClient withATenth(PactSite home) throws Exception {
    Path configuration = RunningPact.configurationOf(home);
    String token =
        Launcher.muster("token", "add", "--config", configuration, "dashboard", "--share=10%")
            .out()
            .strip();
    MusterClient dashboard = new MusterClient(home.url(), token);
    await().ignoreExceptions().until(() -> dashboard.get("/v1/status").isObject());
    return dashboard;
  }

  private static String replyTo(MusterClient client, Question question) {
    try {
      return "answered by " + client.ask(question).manifest().covered().size();
    } catch (IOException refused) {
      return String.valueOf(refused.getMessage());
    }
  }

  private static void store(PactSite site, int sources, String destination) throws IOException {
    String flows =
        IntStream.range(0, sources)
            .mapToObj(
                n ->
                    "%s,198.18.%d.%d,%s,6,1,60,%d"
                        .formatted(Instant.now(), n / 200, n % 200, destination, 1 + n))
            .collect(joining("\n", "ts,src_ip,dst_ip,proto,packets,bytes,dst_port\n", "\n"));
    site.client().ingest("flows", BodyPublishers.ofString(flows), "flows");
  }
}
