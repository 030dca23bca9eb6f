package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.TestPact;
import org.muster.testkit.synthetic.LogDesign;

/** A flooded site on a thin link, on real processes under the default policy. */
class GiantIT {
  private static final String VICTIM = "site-0001";
  private static final String KILLED = "site-0002";

  @Test
  void itAsksToBeSparedAndThenGivesTheSameAnswerFromFewRows(@TempDir Path folder) throws Exception {
    PactDesign design =
        PactDesign.of(3)
            .withDefaultPolicy(true)
            .withLogs(0.2, new LogDesign.TwoWay(1, 600_000))
            .withNetwork(PactDesign.Network.WIDE_AREA.withThinVictim());
    try (TestPact pact = TestPact.up(folder.resolve("pact"), design)) {
      String past =
          "ts < '%s'".formatted(Instant.now().minusSeconds(120).truncatedTo(ChronoUnit.SECONDS));
      String ranking =
          """
          SELECT src_ip, count(DISTINCT dst_port) AS ports, count(*) FROM flows WHERE %s
          GROUP BY 1 ORDER BY ports DESC, 1 LIMIT 10"""
              .formatted(past);
      Answer plain = ask(pact, ranking);
      long plainBytes = replay(pact, plain).path("bytes").asLong();
      Answer plainOfTwo =
          ask(pact, ranking.replace("WHERE", "WHERE site <> '%s' AND".formatted(KILLED)));

      Callable<Answer> large = () -> ask(pact, "SELECT count(DISTINCT src_ip) FROM flows");
      Awaitility.await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                try (ExecutorService analysts = Executors.newVirtualThreadPerTaskExecutor()) {
                  var _ = analysts.invokeAll(Collections.nCopies(12, large));
                }
                return ask(pact, "EXPLAIN " + ranking)
                    .rows()
                    .toString()
                    .contains("spares the link of " + VICTIM);
              });

      Answer spared = ask(pact, ranking);
      assertThat(spared.rows()).isEqualTo(plain.rows());
      JsonNode replayed = replay(pact, spared);
      assertThat(replayed.path("matches").asBoolean()).isTrue();
      assertThat(replayed.path("bytes").asLong()).isLessThan(plainBytes / 10);

      List<Answer> struck = askAcrossACrash(pact, ranking);
      for (Answer answer : struck) {
        List<String> missing =
            answer.manifest().missing().stream().map(Answer.Missing::site).toList();
        assertThat(missing).isSubsetOf(KILLED);
        assertThat(answer.rows()).isEqualTo((missing.isEmpty() ? plain : plainOfTwo).rows());
      }
      assertThat(struck.getLast().manifest().missing()).isNotEmpty();
      assertThat(replay(pact, struck.getLast()).path("bytes").asLong()).isLessThan(plainBytes / 10);
    }
  }

  /** The site is killed as the first question ends, amid the next ones, and before the last. */
  private static List<Answer> askAcrossACrash(TestPact pact, String sql) throws Exception {
    Callable<Answer> asking =
        () ->
            pact.site(0)
                .client()
                .ask(Question.of(sql).withMinCoverage(0.6).withDeadline(Duration.ofMinutes(1)));
    List<Future<Answer>> asked = new ArrayList<>();
    try (ExecutorService analysts = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int number = 0; number < 4; number++) {
        asked.add(analysts.submit(asking));
        Thread.sleep(400);
      }
      asked.getFirst().get();
      pact.site(2).process().kill();
      asked.add(analysts.submit(asking));
    }
    return asked.stream().map(Futures::getUnchecked).toList();
  }

  private static Answer ask(TestPact pact, String sql) throws IOException {
    return pact.site(0).client().ask(Question.of(sql).withMinCoverage(1));
  }

  private static JsonNode replay(TestPact pact, Answer answer) throws IOException {
    return pact.site(1).client().get("/v1/contributions/" + answer.id());
  }
}
